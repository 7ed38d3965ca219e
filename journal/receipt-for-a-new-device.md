# A linked device missed the next delivery receipt

**Found.** An independent model tester linked a tablet, which showed `Acknowledged` where the phone showed `Delivered`.

**Cause.** A receipt goes to the devices of the cached list, and the relay reports a newer list only in answer to that send.

**Fix.** A change of an account's list makes the receipts that it was sent since the device was opened due again.

**Test.** `linked_device_gets_the_next_receipt`.

**Cost and limits.** One more receipt per conversation and change of the list. The record is in memory: if the client closes
between the send and the new list, the next receipt covers the message.
