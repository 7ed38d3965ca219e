# Bugs for which no device has the evidence

Models found each by reading or with the device simulator. Each argument gives two runs, one of them honest, in which the deciding device or relay gets the
same input. Any rule that is right in one is wrong in the other. The expected failures stay as tests.

## A restore in place during a new epoch

In both runs, the device's files and the relay return to the same moment. In one, the device had sent a note to its own account in between; in the other, nothing.
No byte differs afterwards. The only rule that shows a gap in the first run shows one in every conversation without a second device after every restore of a relay,
and nothing could ever close it. Any surviving witness, such as a recipient, another device or the relay's send count, is already used.

Comparing the times of the files was considered. It would pass the test, which overwrites them, but a snapshot of the file system restores those too.

## A conversation that is lost everywhere

In one run, an account writes to another for the first time, and then the relay and both devices return to earlier backups. In the other, it writes nothing before the same restores.
No byte differs afterwards, so the conversation's next opening looks like its first. A gap in the first run would be a permanent one in every new conversation after a relay restore.
Both runs show that whole conversations may be missing.

## A revoked device after a relay restore

The relay has the backup's state, and the stolen device logs in first. That is the same whether or not it was revoked after the backup. To refuse it, the relay must
refuse every device until all others of its account have connected, which locks out for good each account that has lost one.

Key cutoffs narrow the effect. A revocation now reaches the correspondents at once, and not only with their next send, so those that have synced before the
restore [give that device no key](../docs/encryption.md#forked-device-lists).

## Backdated operations

| Modified client | The honest run with the same operations |
|---|---|
| A creator that left removes a member | Its second device, which did not know of the leaving, removed that member, and an expiry delayed the operation |
| A removed member inserts a message | It sent the message before its removal, into the admin's gap. Hiding it loses an acknowledged message |
| A deleted admin promotes a member | It did so before its deletion, and the successor lacked the promotion |

The header's time and view are the author's claims. The order of arrival differs between devices, so a rule that uses it makes them diverge. A key cutoff does
not apply: its signer is the author's account, which is the attacker here. Only a third party that saw the upload could tell the runs apart. The relay would have to
sign a time for each operation, and it sees only ciphertext, which sync does not forward. No stored operation and none of an earlier version has such a signature,
so an attacker would omit it.

## An admin's bad signature

An admin supplies a control operation of its own account, which no known key verifies. It may have [planted it](unsigned-control-operations.md). Or it has version
0.1.0, which sends no abandoned lists, and a device that a relay restore lost has signed it. Refusing it was tried: a new member of such an admin then never showed the
group's acknowledged messages, as a tester measured. A modified client can imitate that version in every field.

I also built a narrower refusal, of only those operations that were addressed to the device as a member. The planted change was then refused, but so was the honest admin's write in
`admin_supplies_the_control_operations_of_its_abandoned_list`. Both tests give the device the same kind of input. Version 0.1.0 can send no further record, and evidence of a relay
restore would only confine the attack to clusters that have had one.

Later members could instead accept a bad signature on which their adder has built. Any member could then show a new one a forged admin without having any key. The bug
can be fixed once version 0.1.0 is no longer supported.

## A retry to a removed member

A send that was transmitted and not acknowledged may have been accepted, and its header is signed for the earlier audience. A retry without the removed member would
hide nothing: every member's sync answer supplies an operation to its audience. A second header for the same dot is an equivocation if the first was delivered.
For a send that provably was not accepted, a reissue works: [it was built, and left out](removed-recipients.md#an-attempt-for-unaccepted-sends). The message was written before its sender knew of the removal.
