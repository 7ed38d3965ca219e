#![no_main]

ruvo_fuzz::define_target!(ruvo_fuzz::group::check_group_log);
