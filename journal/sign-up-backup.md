# A backup of an incomplete sign-up was unusable

**Found.** An independent model tester restored a backup from between a timed-out `create-account` and its repetition. Every
command failed.

**Cause.** The sign-up's login treated the detection of a clone as an incompatible relay.

**Fix.** A detected clone or a superseded device proves that the account exists, so the sign-up completes. The next login
handles the restore as usual.

**Test.** `backup_of_an_incomplete_sign_up_becomes_a_restored_copy`.

**Cost and limits.** The returned recovery key is the first one, even if the original has replaced it.
