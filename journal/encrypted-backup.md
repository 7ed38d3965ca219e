# The encrypted backup

## Problem

A user who lost their only device got back what their correspondents still had, once those were online, and nothing of their notes, read markers and
private state. The options below were compared on paper.

| Decision | Chosen | Rejected |
|---|---|---|
| Keys | A random key per revision, encrypted with HPKE to the recovery key and to each active device | A secret that devices share: it needs a rotation protocol for each revocation, and version 0.2.0 would neither pass it on nor rotate it. Only the recovery key: devices do not have it, so a linked device could not import, and no device could remove deleted text |
| The recovery key's public key | The X25519 form of the Ed25519 key in the device list | A second key: no existing account has one, so enabling the backup would need the recovery key |
| A manifest of a revoked device | Valid if the revocation names its hash | Always valid: a stolen phone and the relay could forge history. Never valid: revoking the lost phone is the first thing that a user does |
| Several writers | One backup, with compare-and-set. A device imports before it writes | One backup per device: it stores each operation once per device, and a delete would not reach the backup of a lost one |
| Deleted text | The 2 MiB segment is downloaded and written again without it | Writing it again from local history: a device that prunes would remove texts. A periodic full backup: it costs the whole history, and keeps the text until then |
| A restored relay | The manifest has the IDs of its last 128 revisions, so a device notices a fork | A counter: a restored relay reaches the same number with other contents |
| Contents | The pages of a sync answer, imported by the same code | A copy of the store: it has keys and ratchets, cannot be merged, and ties the backup to the store's format |
| Group logs and key cutoffs | Read from the relay, as after a link | Stored in the backup: a second source, which may be out of date |
| Finding a damaged segment | A `HEAD` per chunk in each `back_up`, and a download if the `ETag` differs from the upload's | No check, as at first: `back_up` succeeded and the recovery failed. A sample per call: the same, for most calls. The relay's sweep: it runs every 6 hours, and sees no changed byte in a directory. Computing the `ETag` on the device: it is no MD5 with server-side encryption |
| When to write | The app calls `back_up` | A timer in the SDK: only the app knows the network's cost and the battery |

## Measurements

One run of `cargo bench -p ruvo --bench device -- --only catch-up,backup --operations 3000 --senders-per-group 1`, without LTO, on an overloaded
machine. Only the bytes are reliable. The messages have 200 bytes of text.

| Step | Operations | Uploaded bytes | Time | CPU |
|---|---:|---:|---:|---:|
| Catch-up | 3,064 | | 1.07 s | 437 ms |
| First backup | 3,064 | 1,362,667 | 0.33 s | 89 ms |
| No change | 0 | 0 | 0.18 s | 36 ms |
| New messages | 1 | 447 | 0.54 s | 50 ms |
| | 100 | 43,020 | 0.27 s | 49 ms |
| | 10,000 | 4,320,131 | 0.77 s | 149 ms |
| A delete | 1 | 2,052,898 | 0.49 s | 114 ms |
| Import | 13,166 | | 1.51 s | 412 ms |

## What stands in the way

[feature-targets](feature-targets.md) has the later measurements.

- The device simulator calls `back_up` only with `--settings`, where other devices answer too. It needs new recovery keys, and a check that a later device shows what the writer showed.
- A recovered device shows a gap until another device answers, because it cannot know that the backup is the latest. An account without correspondents keeps it.
- If version 0.2.0 revokes the last writer, or a writer races its revocation, only devices that have seen that manifest can read the backup.
- A repair downloads the intact segments again, because the tables do not say which segment had which header.
- A backup has no files. They would need objects that do not expire, within the backup's quota.
- `connect` asks other devices while it imports, and reports no import error as an event.
- The relay simulator and `promise-check` make no backup requests.
