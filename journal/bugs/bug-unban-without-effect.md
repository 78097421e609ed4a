# An unban of a lab that was never banned passes

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** `roster propose --unban` with a mistyped number exited with 0, and once agreed it only expired the other proposals. `--capacity-mbit 2=0`
was dropped without a word.

**Cause.** A config does not know the bans, so `Amend` counts every unban as an effect.

**Fix.** A node refuses to approve it, and the command refuses a rate that is not positive. The rule for certified amendments is unchanged.

**Test.** `TestUnbanOfALabThatWasNeverBannedIsRefused`.
