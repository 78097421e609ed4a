# Each step is published, carried or reported

## Problem

Testers found five ways in which the client lost steps: a validation across the deadline, a rejected delivery, rounds that did not move the
model before `close()`, a `close()` after the deadline, and a NaN step with fragments. Each had its own rule, and the warnings counted only the
steps since the last snapshot, so one `close()` reported 9 of 186 lost steps and returned `True`.

## Design

- Each fragment counts the steps that its weights have and its base lacks. A step leaves that count in two places only: a publication, or a drop, which warns.
- Only the round's certified entry decides. The upload's response cannot, because a stored update counts even if its node dies. Without the entry, the steps are dropped: counting twice is worse.
- A missed or rejected update is rebased like a short one, with the source that already existed for those. Only an invalid or almost entirely clipped update is a divergence.
- Steps are carried onto two bases at most. Otherwise a lab whose uploads always fail would drift without bound, and so would one whose updates the audit refuses. The number was not tuned.

## Does carrying help?

Four labs trained the tests' regression task on real nodes, for 24 rounds of 3 s at a rate of 1e-4. In each round, one random lab's upload was refused. The loss starts at 0.214.

| Client | Loss after 12 rounds | After 24 | Rounds that moved the model |
|---|---|---|---|
| Drops those steps | 0.148, 0.147, 0.145 | 0.0657, 0.0660, 0.0657 | 21 |
| Carries them | 0.139, 0.140, 0.143 | 0.0627, 0.0636, 0.0640 | 22 |

So stale steps do no harm here. The gain is small, and the one further round may explain it. A third set of runs without losses was no
control, because its rounds closed early and so had fewer steps. With `steps_per_round`, carrying saves steps and does not enlarge the update; that was not measured.

## What `close()` returns

| Option | Why not |
|---|---|
| An object with the counts | Programs compare or print the result |
| `False` only if a publish fails | The rounds that did not move the model had no failed publish |
| `False` if any fragment drops a step | That is every `close()` with fragments |
| Publish the other fragments in the following rounds | It holds the GPUs for F more periods, and SIGTERM does not allow it |
| **`False` if it drops a step from all fragments,** and the count in `dropped_step_count` | It is also `False` after `while lab.round <= N` with overlap, which does drop steps |

`close_timeout` used to start again with each upload. With a second attempt after a loss that could triple it, so it now covers all rounds.

## Test

`test_steps_are_published_once_or_reported` models the weights as sets of steps, over 200 seeds for 1 and for 8 fragments, with lost, rejected, unmoved and paused rounds,
rollbacks, missing entries and NaN steps. It found one mistake of the first version: an update that had moved the model counted as dropped if a rollback came before the next load.
