# Damage to a plain database hid a message

**Found by** the device simulator. One flipped bit in a row's status hid its message, without a gap or an error. SQLite has no checksums.

**Fix.** A VFS around the system's one keeps a CRC-32 in 4 reserved bytes of each page, and a mismatch is `corrupt_store`.

An independent model tester found two mistakes in the first version. It gave SQLite's own errors of corruption that code too, but those include a transient `EIO`, for which
an app would have abandoned an intact store. And only the open that changed the format added the checksums, so a kill in between left them out for good.

| Rejected | Why |
|---|---|
| A checksum per row | Damage to an index hides the row, which is then never read. Ratchets, the outbox and the cursor need the same |
| A daily comparison of the rows with the conversation's digest | It covers only messages, and a day late |
| SQLCipher with a public key | No other program could read a plain store, and each page would cost AES and SHA-512 |
| Checksums in the log too | SQLite sums a frame before the VFS gets it |
| A checksum in every page, without exception | Any other program that opens a killed app's database checkpoints its log, and would destroy the store. Zero therefore means no checksum |

**Tests.** `flipped_bit_in_any_page_of_a_plain_database_fails_its_read`, `other_program_may_checkpoint_the_log_of_a_killed_process`, and
`damage_to_an_unencrypted_database_is_detected`, which expected a gap and now expects the error, as an encrypted store gives.

**Cost.** One more read of the header for each page that is read or written. The migration rewrites the database once. A flipped bit in unused space now fails
calls too. It is the SDK's only module with `unsafe`.
