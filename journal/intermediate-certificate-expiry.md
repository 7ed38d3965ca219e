# No warning preceded the expiry of an intermediate certificate

**Found by** an independent model tester.

**How it showed.** With the operator's own authority, `status` was healthy until an intermediate certificate expired, and then every handshake failed.

**Cause and fix.** The status read only the first certificate of the chain. It now has the earliest expiry.

**Test.** `status_has_the_earliest_expiry_of_the_chain`.
