# A scaled sign flip passed as rare data

Status: fixed

**Found by** a model-run tester of the audit.

**Symptom.** On uneven data, labs that flip their signs and scale by 4 were accepted in 2 of 28 updates.

**Cause.** An excluded lab repeats itself more and more, until the exemption for rare data applied. After one accepted update the momentum followed it.

**Fix.** The exemption ends for a lab whose last three updates were excluded as `opposed` and whose norm is over 3 times the typical one. Without the second condition an honest
lab with its own language could stay excluded.
Over 32 seeds of that setting, release 0.3.0 paid 30 of 896 such updates, the code before the fix 32, and the fix 14. The rest is [still open](bug-subtle-poison-paid.md).

**Test.** The case `scaled sign flip` of `TestAttacksThatVersion4RefusedAreNotPaid`.
