#![no_main]

ruvo_fuzz::define_target!(ruvo_fuzz::device::check_signals);
