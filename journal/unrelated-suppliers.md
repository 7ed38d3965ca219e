# Any account could deliver a revoked key's forgeries

**Found by** independent model testers with a second client. A stranger delivered an edit that a revoked device had signed, and "pay to
account 1111" became "9999" on both sides. A replaced recovery key did the same through a forked device list. A blocked account wrote to its
direct conversation through a second account.

**Cause.** A valid signature was enough, from any supplier, and every key that an account ever had still verifies.

**Fix.** The supplier must be able to have received the operation. A private operation comes only from the own account, and a direct one
from its two accounts. In a group, a revoked or abandoned key counts only from a present or former member, unless the device may lack that
member's add. That refusal voids the answer, so a wrong one costs another exchange and loses nothing.

| Rejected | Why |
|---|---|
| Refuse revoked keys | A recovered account would lose all that its lost phone wrote |
| Compare the operation's time with the revocation's | The signer chooses that time |
| Accept only requested operations | Any request causes a request in reply |
| Check members for active keys too | It stops no forgery, and voids honest answers while a group's members are still arriving |

**Tests.** In `device::tests::admission`: `third_account_cannot_write_to_a_direct_conversation`,
`only_a_member_supplies_the_group_operations_of_a_revoked_device` and `only_a_member_supplies_the_group_operations_of_an_abandoned_list`.
`group_that_a_revoked_device_created_is_fetched_from_any_supplier` guards the valid history.

**Cost.** No format changes. Forgeries that a device has already stored stay.
