# A refused sign-up spent its token

An independent model tester sent a sign-up with an invalid login signature and one item in `later_entries`. It was refused, but the account
existed and its single-use token was spent.

- **Cause:** with any later entry, the signature was checked only after the account's creation, even for the first device.
- **Fix:** the first device is always verified first. A later device still cannot be, since its entry may come in a later login. So a token's
  holder can still register a public device list, as `docs/security.md` states.
- **Test:** `sign_up_with_later_entries_and_a_wrong_signature_creates_no_account`. No cost.
