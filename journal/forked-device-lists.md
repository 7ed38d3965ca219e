# Forked device lists, lost prekeys and the device limit

## Forks

After a relay restore, a recovery reused device index 2. A correspondent that had cached the lost entry compared lists by
version only, so the two could never decrypt each other again.

| Option | Verdict |
|---|---|
| Correspondents give lost entries back to the relay | Helps only if one connects before the account changes its list |
| Make indexes unique across branches | Released devices verify that an index equals its entry's version |
| The relay compares head hashes on each send | More bytes per recipient on the hot path, for a rare event |
| Adopt the relay's branch whenever it is validly signed | A thief with a revoked device and a restored or hostile relay would undo the revocation |
| Refuse a branch that a revoked key signed | The account's honest devices could then never change the list again |
| Adopt it, and keep the abandoned branch's revocations, transitively | Chosen |

A pre-key message has its identity key in the clear, so the mailbox notices a fork before it decrypts, waits for the list as
for a new sender's, and loses nothing. One account's list is compared at most every 10 s, since a sender can cause that.

The first draft forgot operations that the lost device had signed: a recovered device cannot verify them with the relay's
list. A responder now sends the abandoned list first. It is a field of `OperationBatch`, because a released device treats an
unknown kind of message as undecryptable and would repeat its request for ever.

## Lost prekeys

A copy that was restored before the other had sent or acknowledged anything was not noticed, and the relay kept handing out
one-time keys that it lacked. `Welcome` now has the last publication's sequence. Publishing a hash of the keys would prove
no more.

## The device limit

A recovery with 16 active devices revokes one in the same entry, which released devices already accept. The relay records no
last login. The oldest device was the first idea, but with repeated reinstallations of a phone that is the desktop with the only
whole history, so the oldest recovered device goes first.

## Damaged contents

Headers already have a salted SHA-256 of their content, so verifying on read needs no migration and covers released stores. A
damaged content becomes one that is awaited, for which a gap and its repair existed. Headers got a CRC-32.
