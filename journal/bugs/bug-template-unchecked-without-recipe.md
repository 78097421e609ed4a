# `--template` was not checked while the node lacked the recipe

Status: fixed

**Found by** the operator's tools, by reading.

**Symptom.** By the code, an export then took any directory's configuration and tokenizer.

**Cause.** A recipe that was still being fetched counted as none.

**Fix.** The directory's own recipe must then have the genesis file's hash. Cost: with an edited recipe, such an export fails until the node has
fetched it.

**Test.** `TestTemplateIsCheckedWhileNodeLacksRecipe`.
