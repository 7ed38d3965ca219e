# Invented authors used up the recipient's request limit

**Found by** an independent model tester. A stranger sent 80,000 operations of authors that do not exist. The recipient asked the relay for
each one's device list, met its rate limit, and every `sync` timed out.

**Cause.** Nothing bounded the lookups that one supplier could cause.

**Fix.** A supplier has at most 256 named accounts without a list. Each list that arrives frees one, so a large group still verifies. Once
all 256 have proved not to exist, its operations of other unknown accounts are refused for the session, and its answer is void. Dropping all of
a supplier's operations at the first failure was rejected: an honest one may hold operations of an account that the relay has lost.

**Test.** `device::tests::admission::supplier_causes_few_requests_for_authors_that_do_not_exist`.

**Cost.** One more round trip per 256 unknown authors.
