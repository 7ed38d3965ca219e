#![no_main]

ruvo_fuzz::define_target!(ruvo_fuzz::node::check_peer_frames);
