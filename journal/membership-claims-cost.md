# A megabyte of membership operations hung a device

**Found by** an independent model tester, with a modified client.

**How it showed.** A stranger sent 1,000 adds of one account, 10,000 removal entries and 2,000 invalid claims. Each `sync` then ran at 100% CPU
beyond its timeout, and was killed after 40 s.

**Cause.** Each claim evaluates its ancestors, and that first compared every removal with every grant of its account again: 4 × 10^10 steps.
`removes_senior_admin` and `list_named_grants` searched in the same way.

**Fix.** Removals and authorizations find their grants by index, from the IDs that they list, and the links are rebuilt only after a new grant or
removal. The result of the evaluation is unchanged, which the reference model's tests check.

**Test.** `invalid_claims_beside_thousands_of_grants_and_removals_are_evaluated`.

**What remains.** Each claim still costs an evaluation of its ancestors, so the cost is not linear in what a modified client sends. A limit by
order of arrival would make devices diverge, and one by ancestors does not bound siblings.

**An attempt.** I remembered each claim's successor by the set of its valid ancestors. For the tester's script, that reduced the evaluated operations from 3,006 to 1,007.
For a chain of 400 operations that alternates valid adds with invalid claims, they stayed at 20,501, since every claim has other ancestors. I discarded it.
`chain_of_adds_and_invalid_claims_is_evaluated_with_linear_work` counts them, and is expected to fail. An incremental evaluation is left to try; a final removal can change the result for any ancestor.
