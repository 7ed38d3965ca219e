# Logins and requests held far more memory than was counted

Found by independent model testers.

## How it showed

16 takeover logins of 4 MB each, with 2,000,000 empty `later_entries`, grew a node by 2.1 GiB. 250 small requests to an unavailable shard,
each in a frame with an unknown field of 4 MB, grew it by 1 GiB.

## Cause

The count of a frame's nested messages omitted `later_entries`, and the transport's limit of 4 KiB does not apply to a takeover. A decoded field
of bytes refers to its whole frame, while the budget of unanswered requests counts their encoded size.

## Fix

The entries are counted, and any `Login` above 4 KiB is refused. The three messages that outlive their frame are copied: requests, logins and
`Subscribe`. A send is already encoded into its log command at once.

## Tests

`device_list_entries_of_a_login_are_counted` and `unanswered_request_does_not_retain_its_frame`.

## Cost

One copy of each of those messages.
