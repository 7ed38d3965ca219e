# No event named the messages that a read marker covers

**Found.** An independent model tester followed the manual's table of events, and kept showing a read message as unread.

**Cause.** A marker causes only `ConversationChanged`, and the table did not list `is_unread` for that event.

**Fix.** The table and the event's documentation now do. Naming the messages was rejected on paper: one marker can cover a
whole history, which would overflow subscriptions, make `watch` print old messages and schedule delivery receipts.

**Test.** None in the repository, because the behavior is unchanged.

**Cost and limits.** Apps must reload `is_unread` at `ConversationChanged`.
