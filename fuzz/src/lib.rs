//! The bodies of the fuzz targets. Every input is an encoded [`Script`].

pub mod cluster;
pub mod device;
pub mod disk;
pub mod group;
pub mod mutator;
pub mod node;
pub mod shard;

use bytes::Bytes;

/// A sequence of inputs to one stateful system.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Script {
    #[prost(message, repeated, tag = "1")]
    pub steps: Vec<Step>,
}

/// One input.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Step {
    /// Selects the connection or decoder that receives `data`. Each target documents its values.
    #[prost(uint32, tag = "1")]
    pub channel: u32,
    #[prost(bytes = "bytes", tag = "2")]
    pub data: Bytes,
}

impl Step {
    pub fn new(channel: u32, data: impl Into<Bytes>) -> Self {
        Self { channel, data: data.into() }
    }
}

/// Defines a fuzz target that passes each input's steps to `$check`.
#[macro_export]
macro_rules! define_target {
    ($check:path) => {
        libfuzzer_sys::fuzz_target!(|input: &[u8]| {
            if let Ok(script) = <$crate::Script as prost::Message>::decode(input) {
                $check(&script.steps);
            }
        });
        libfuzzer_sys::fuzz_mutator!(|buffer: &mut [u8], size: usize, max_size: usize, seed: u32| {
            let mut input = buffer[..size].to_vec();
            $crate::mutator::mutate_input(&mut input, seed, libfuzzer_sys::fuzzer_mutate);
            if input.len() > max_size {
                return libfuzzer_sys::fuzzer_mutate(buffer, size, max_size);
            }
            buffer[..input.len()].copy_from_slice(&input);
            input.len()
        });
    };
}
