# A chunk beyond its mailbox caused endless resyncs

- **Found by** fuzzing the stored values. It needs a wrong value with a valid checksum.
- **Cause:** a marker after `last_sequence` gave a resync whose cursor was ahead of the mailbox. That cursor's resync led back to the marker.
- **Fix:** a read reports such a chunk as corruption, like a missing one, so the replica is rebuilt from its peers.
- **Test:** `marker_beyond_the_mailbox_is_an_error`.
- **Cost:** one comparison per chunk.
