# An expired conversation of a lost device left no gap

| | |
|---|---|
| Found by | An independent model tester |
| Symptom | A device missed its account's notes to self by expiry, and revoked their lost author. It then showed no gap at all |
| Cause | The `lost_store` gap was recorded only after a link, a recovery or a restore, although the relay's counts showed missing operations after the expiry too |
| Fix | It is recorded whenever the own account's gap closes while the counts do not match |
| Test | `expired_conversation_of_a_lost_device_with_its_own_account_stays_a_gap` |
| Cost | `lost_store` stays for good in these cases too |
