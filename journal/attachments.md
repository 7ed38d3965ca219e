# Attachments on devices

## Problem

A video of 100 MB, sent as messages, put 620 MB on the relay and blocked every other conversation of its sender.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where an upload waits | A queue of its own. The message gets its ID at once, and its dot only after the last chunk. Queries append the uploads as pending messages | A pending operation has a counter, so each text that overtook it would show its recipients a gap |
| The description of the file | A second reading of `Content`, beside the text `[file: NAME]`. If it is invalid, the text stays valid | With a content type of its own, 0.2.0 prints the key as garbage. A field of `Content` that prost decodes would make new devices refuse an operation that old ones accept, and a field in the Rust struct breaks the documented literals |
| The message's text | The whole of that, with the caption as a field of the attachment | The caption alone, which the first commit had. An app that predates attachments then showed an empty message |
| The cipher | ChaCha20-Poly1305 per chunk of 1 MiB, and the chunks' hashes in the signed message | STREAM segments add nothing once the hashes fix the order and the count. WebAssembly has no AES instructions |
| Copying and uploading | They overlap. The relay needs only the size for its URLs, and the uploader follows a counter of copied chunks | Encrypting first would add its whole time to a fast upload |
| The uploader | A second future on the connection's task, with HTTP on one shared thread | A thread per client would need its own start, end and fork rules |
| Local chunks | A file per message, verified when it is read | In the database or the payload file, they would be written twice or need compaction |
| Complete copies | None by default, and a cache that the app sizes | Keeping all doubles the disk space of an app that saves its files |
| The output file | `atomic-write-file` with `O_TMPFILE` | A named temporary file leaves plaintext behind after a kill |
| Certificate authorities | Mozilla's and the cluster's | The platform's verifier needs JNI on Android |
| A restored upload | In a direct conversation it is sent: the salt derives from the key, so it is the same operation. In a group it fails, and the failure is withdrawn if the original's message arrives | Sending it could reach a member who was added after the original had sent it. A hold would need an operation |
| `send` beside `send-file` | The transfer closes the device for other commands, and resumes | A lock for the whole transfer is the original complaint again |

## What failed, and wrong guesses

- **Chunks took their turns in the order in which their local reads ended.** With two permits and a stalled store, chunks 1 and 2 held both, and chunk 0 never started. The reads
  now complete in order before a chunk asks for a permit.
- **The futures were not `Send`,** although all of their parts were: the compiler could not prove it for `try_unfold` over a borrowing type. Only the bindings' build showed it, so a test now spawns them.
- **Half of the command's extra memory was the allocator's huge pages,** which are set for nodes. In a debug build a transfer took 23 to 30 MiB more than `send` with them, and 14 to 19 MiB without.
- `promise-check` with SDK devices failed before any file was sent: it did not expect the gap that a block shows.

## What remains

[feature-targets](feature-targets.md) has the later measurements.

- The fuzz target `attachments` has not run under libFuzzer. Its checks passed 5,000,000 random mutations, of which 2,350,000 had a valid attachment. Nor was a transfer timed in a browser, or tested from one against S3.
- A message that waits in the outbox beyond an eighth of the chunks' lifetime is not held while they are uploaded again. No test covers that second upload.
- The chunks of a cancelled upload that were in flight, and those of a file that an edit has replaced, only expire.
- A device cannot ask another to upload an expired file again.
- A request has no timeout for a stall, only one for its whole chunk: 30 s, doubling. Below 560 kbit/s, the first attempts are wasted.
- On a link with a deep queue, an upload delays texts like any TCP flow. A delay-based window would need finer progress than `fetch` reports.
- The bindings other than JavaScript take only paths, so an Android app first copies a `content:` URI.
