# Requests walked whole mailboxes on the event loop

Found by an independent model tester.

## How it showed

An account with 90,000 envelopes in each of 16 mailboxes sent 256 `ListMailboxSenders` in one frame. The leader spun for 9 to 10 s, and then the next one.

## Cause

Each request walked all envelopes in memory before the node checked whether it could start the scan. The budget of queries counted only answers.
A peek walks back from the end of its mailbox in the same way.

## Fix

The node checks the limit first, and the scan's job walks a snapshot of the envelope log. A scan counts 256 KiB toward its account's budget of
1 MiB per tick, and a peek 8 bytes for each envelope that it skips.

## Tests

`scan_of_senders_walks_the_envelope_log_in_its_job_and_outlasts_a_checkpoint` and `peeks_that_skip_many_envelopes_are_refused_beyond_the_budget`.

## Cost

A scan copies up to 256 KiB, and keeps the log's blocks until it has read them. A single peek still walks its mailbox on the event loop.
