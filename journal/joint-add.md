# One add gave an account the overwritten state of another

**Found by** an independent model tester, on real processes and without a fault.

**Symptom.** An admin added a former member and a new account in one call. The new account's files held a title that the former member had overwritten.

**Cause.** The control operations were selected for the first added account, which may read all of its own, and encrypted for all of them.

**Fix.** They include only the state that every added account may read. The add lists the rest as overwritten, so it leaves no hole.

**Test.** `joint_add_gives_no_account_the_overwritten_state_of_another`.

**Cost.** None.
