# Flips are paid beside a heavy lab if they have most of the remaining weight

Status: open

**Found by** the developer of [the fix for honest light labs](bug-heavy-lab-costs-light-labs-credit.md), in the attack matrix's harness.

**Symptom.** With the weights 20 and five times 1, three flippers that give each other the best scores were unpaid in 16 of 360 rounds, and in 100 before that fix. Four were unpaid in 0 of 480, and in 24 before.

**Cause.** The heavy lab's one measurement is too noisy to take a lab's credit alone, and the other scorers are mostly colluders. In the scores, this is an honest lab that the heavy one misjudges.

**Test.** `TestFlipsThatVouchForEachOtherAreHarmfulBesideAHeavyLab`, which is expected to fail.
