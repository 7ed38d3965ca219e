# A confirmation in a full group held its members

**Found by** an independent model tester, with 5,000 real accounts.

**How it showed.** A second admin confirmed a removal again in a group of 5,000. The members' messages were then held until that admin returned.

**Cause.** A confirmation also goes to the removed account, which made 5,001 recipients. The relay refused it, and the no-op after it named an operation
that nobody else had.

**Fix.** The readers of a control operation beyond the limit get it in a send of their own. That also covers the removal that shrinks a group which
concurrent adds have taken above the limit.

**Test.** `confirmation_in_a_full_group_fits_the_relays_limit_of_recipients`.
