//! How the relay sends frames to a browser, which sees neither a part of a WebSocket message nor a pong, and so could not tell
//! a slow link from a dead one.
//!
//! A connection that has selected [`FRAGMENT_SUBPROTOCOL`] gets each frame as binary messages that are at most
//! [`MAX_FRAGMENT_BYTES`] long. A message's first byte is 1 if it ends its frame, and otherwise 0.

use bytes::Bytes;

use crate::limits::MAX_FRAME_BYTES;

/// The WebSocket subprotocol that selects fragments. The device still sends whole frames.
pub const FRAGMENT_SUBPROTOCOL: &str = "ruvo-fragments";
/// One takes 500 ms at 64 kbit/s, which is below the SDK's `pong_timeout`.
pub const MAX_FRAGMENT_BYTES: usize = 4_000;
/// A fragment that only shows that the relay is receiving a frame.
pub const HEARTBEAT_FRAGMENT: &[u8] = &[0];

/// Returns the fragments of `frame`, which is not empty.
pub fn split_frame(frame: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let parts = frame.chunks(MAX_FRAGMENT_BYTES - 1);
    let remaining_counts = (0..parts.len()).rev();
    parts.zip(remaining_counts).map(|(part, remaining_count)| [&[u8::from(remaining_count == 0)], part].concat())
}

/// Joins the fragments of one connection.
#[derive(Default)]
pub struct FragmentAssembler {
    frame: Vec<u8>,
}

/// The relay has sent something else than fragments.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a fragment does not start with 0 or 1, or its frame exceeds {MAX_FRAME_BYTES} bytes")]
pub struct InvalidFragment;

impl FragmentAssembler {
    /// Returns the frame that `fragment` ends.
    pub fn add_fragment(&mut self, fragment: &[u8]) -> Result<Option<Bytes>, InvalidFragment> {
        let (&is_last, part) = fragment.split_first().ok_or(InvalidFragment)?;
        if is_last > 1 || self.frame.len() + part.len() > MAX_FRAME_BYTES {
            return Err(InvalidFragment);
        }
        self.frame.extend_from_slice(part);
        Ok((is_last == 1).then(|| std::mem::take(&mut self.frame).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_splitting_and_heartbeats() {
        let mut assembler = FragmentAssembler::default();
        for length in [1, MAX_FRAGMENT_BYTES - 1, MAX_FRAGMENT_BYTES, 2 * MAX_FRAGMENT_BYTES - 2, MAX_FRAME_BYTES] {
            let frame: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let fragments = split_frame(&frame).flat_map(|fragment| [HEARTBEAT_FRAGMENT.to_vec(), fragment]);
            let fragments = fragments.inspect(|fragment| assert!(fragment.len() <= MAX_FRAGMENT_BYTES));
            let frames: Vec<_> = fragments.filter_map(|fragment| assembler.add_fragment(&fragment).unwrap()).collect();
            assert_eq!(frames, [frame]);
        }
    }

    #[test]
    fn invalid_and_endless_fragments_are_refused() {
        let mut assembler = FragmentAssembler::default();
        assert_eq!(assembler.add_fragment(&[]), Err(InvalidFragment));
        assert_eq!(assembler.add_fragment(&[2, 0]), Err(InvalidFragment));
        assert_eq!(assembler.add_fragment(&vec![0; 1 + MAX_FRAME_BYTES]), Ok(None));
        assert_eq!(assembler.add_fragment(&[1, 0]), Err(InvalidFragment));
    }
}
