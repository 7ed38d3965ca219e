# A subscription ended when its client was garbage collected

**Found by** a model tester, as a lead. A Kotlin app that kept only a subscription stopped receiving at some later collection, without an error.

**Cause.** Dropping a client closes it, and a subscription did not refer to it.

**Fix.** It does. **Cost:** an app that relies on dropping its client must drop its subscriptions too. `close` is unchanged.

**Test.** `test_subscription_keeps_its_client_open`, in Python, whose reference counts make the collection deterministic.
