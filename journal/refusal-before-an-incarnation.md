# A refused operation left a permanent hole

**Found by** a model's reading of the code, while it diagnosed [a similar hole](sync-gaps.md#a-reissue-before-an-acknowledged-operation).

**Symptom.** The relay refused an operation and acknowledged a later one. A new incarnation started before the no-op of the refused one
was sealed, and the conversation kept a gap that no device could fill.

**Cause.** A reissue keeps the first copy of an operation only if it is sealed.

**Fix.** The no-op of a refusal is sealed at its old dot before the reissue, unless a restored backup's original may have sealed it too.

**Test.** `refused_operation_leaves_no_hole_if_a_new_incarnation_precedes_its_no_op`.

**Cost.** None.
