#![no_main]

ruvo_fuzz::define_target!(ruvo_fuzz::shard::check_stored_values);
