# Two handovers could make the recipe unreachable

Status: fixed

**Found by** a model-run reviewer of the fix for [two handovers](bug-two-handovers-lose-checkpoints.md).

**Symptom.** The founders' successors lack the recipe when a second vote removes them, and restart. The new full nodes never get it, although the founders run. Seen in a test with virtual time only.

**Cause.** Only members fetched the recipe, and the founders refuse the keys that the second vote adds.

**Fix.** A removed full node fetches a missing recipe too, as it does checkpoints.

**Test.** `TestRemovedFullNodesFetchAMissingRecipe` fails without the fix.
