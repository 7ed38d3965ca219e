#![no_main]

ruvo_fuzz::define_target!(ruvo_fuzz::disk::check_backups);
