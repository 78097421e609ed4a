# A lab with Transformers 4 trained with another `rope_theta`

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** Transformers 5 saved `rope_parameters.rope_theta = 500000`. Transformers 4.57.6 ignored that key and used 10000, and the recipe check passed.

**Cause.** The check builds the expected configuration with the lab's own class, so both sides got the same default.

**Fix.** `Lab` raises `ModelMismatchError` if the recipe's `transformers_version` has a later major version than the installed one, as it now does in the tester's run.
Cost: such a lab must upgrade even if its defaults are right. A key that a later minor version adds is still not detected.

**Test.** `test_only_recipe_of_later_major_transformers_version_is_refused` in `python/tests/test_directories.py`.
