# One account's send results broke its login, backups and snapshots

Found by independent model testers.

## How it showed

After a backlog of 4,000 group messages had drained, the sender's `Welcome` had 4.4 MB, and the SDK refused it at every login.
With 8 MB of results in one account, `admin backup` failed for the whole cluster. With 76 MB, an empty replica could not be rebuilt.

## Cause

The limit of unconfirmed results applies when a send is accepted. Pending sends add theirs later, and 16 devices share one
stored value. Three readers assumed a bound that the log does not have.

## Fix

The limits are replicated and results carry refusals and key backfills, so the state is unchanged and the readers accept it.

- A `SendAck`, also that of `Welcome`, ends its results at 256 KiB. It lists the other complete sends as pending, and the next page
  follows at the next tick. Both released SDKs ignore a pending send that they know as complete. A page per round was rejected
  on paper: the transport reports a blocked socket too late for its output limit of 16 MiB.
- The backup's reader takes a frame of any length, and grows its buffer with the input. The format is unchanged.
- A snapshot sends a value above 6 MiB in parts of 1 MiB, if the receiver sets `value_offset`. Admitting one oversized frame to the
  peer queue was rejected on paper, since it would delay the heartbeats of all shards on that link.

## Tests

`results_beyond_a_page_are_pending_in_welcome_and_follow_once`, `each_send_completes_once_with_its_result_while_results_are_deferred`,
`snapshot_sends_a_large_value_in_parts` and `backup_with_a_large_value_is_restored`.

## Cost

Results drain at 256 KiB per tick, and again after each login until a send confirms them. Both ends of a snapshot hold the whole value
in memory, and both need this build. A value above 4 GiB cannot be backed up.

## Results above 4 GiB

A model's review noted that each of 16 devices can fill the account's share of a backlog in turn, with recipients that all become results.
A node now limits an account's backlog to 1 GiB, less 32 bytes per unconfirmed result, so the record stays near 2 GiB at most. It is a
refusal before the log, and needs no feature version. Only the arithmetic is tested, in
`results_of_all_devices_after_repeated_outages_fit_into_a_backup`. With default settings the share is below 1 GiB anyway, unless results exist.
