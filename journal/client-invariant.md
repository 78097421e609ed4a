# The client checks what the optimizer trains

[Declared tensors](declared-tensors.md) has since replaced the sampling and the rules for overwrites below.

## Problem

The 0.3.0 client checked the module once, and knew a list of bad cases. Outside that list it went wrong without a message:

| Case | Result with 0.3.0 |
|---|---|
| An optimizer with master weights in its state | It undid every certified model, with all updates accepted |
| A parameter unfrozen after `Lab()` | It stayed local |
| `torch.distributed.checkpoint.load`, `parameter.data.copy_` | The old checkpoint was published as an update |
| A framework's evaluation | The loss of local weights was shown as the certified model's: 2.8 for 5.5 |
| A job shorter than the period | It saved the initial weights |

## One invariant

The parameters that the optimizer trains are the network's tensors. They change only in steps, and each step starts from what they hold.

**Structure** is compared by identity after each load and before each publish. A parameter outside the module is refused too, because a partial set of master
weights looks the same. A local parameter needs an optimizer of its own, which cost no new argument.

**Changes between steps.** Options:

| Option | Result |
|---|---|
| `load_state_dict` hooks (0.3.0) | Misses every load in place |
| `Tensor._version` | Misses `.data`, fires on clamping, and does not have the earlier values. Not built |
| A checksum of every tensor at every step | Reads the whole model twice per step, and waits for the GPU. Not built |
| 256 contiguous values per tensor, in one `torch.cat`, compared on the device | Chosen. The hook costs 0.2 to 0.3 ms per step on a CPU, against 0.01 to 0.02 ms |

Loops change weights on purpose, so a change is an overwrite only if it covers 90% as many values as a step, and exceeds both 3 steps and twice the
loop's regular changes. After a restore the next change is accepted, so a projection at every step costs one step, once. These factors are by reasoning and
were not tuned. The tests cover three ways to load, and clamping, normalizing and pruning. A partial copy in place passes.

**Weights inside the optimizer.** A state key whose values differ from the parameters by less than half of their norm holds weights, and moves with each load.
The decision is per key over all parameters: per tensor, a scalar parameter of 1 would match a moment by chance. In the test task an Adam with master weights then
reaches the loss of plain Adam, 0.0294. Copies elsewhere cannot be corrected. They show when the first step after a load returns to the earlier values: the load
must exceed 4 times both the recent steps and the remaining distance. PyTorch's own optimizers are exempt, because L-BFGS may return to a local optimum in one step.

## Work that did not reach the model

Loss above a run without faults, for seven labs of which every other round does not move the model: dropping the work +0.193, adding the old update to the
next +1.67, continuing from the own weights +0.030. If the model moved without the update, dropping is best (+0.025, against +0.036). So the client compares
the new base with the old one, and keeps its weights if they are equal. That one test covers too few labs, a skipped aggregate and a pause.
Consecutive updates then resemble each other, which the audit might take for replays. In one run with three of seven labs present for 30 rounds, all 90 were accepted, and
the first round with all labs lowered the loss from 5.53 to 2.52 with 10 steps of the newcomers.

`close()` publishes the last steps. Waiting for their round without a limit would hold the GPUs for up to a period, and a single trial lab for nothing, so it waits
for a near deadline and otherwise for 15 s. For the same reason a restarted trainer with overlap no longer blocks in a round that has its update. If the model
never moved, the certified weights are the ones the job began with. The lab's own then stay, because `model export` can always supply the others.

## Ranks

`new_group(use_local_synchronization=True)` names a group by the number of groups that the rank has created, so it hung beside a partial group. The client now
opens its own Gloo connections under a prefix of the lab's store. Supporting `join()` would need rank 0 to load and publish weights that it no longer trains, so it is refused.
A failure on rank 0 is kept until the next control message, and the collectives in between still run.

## Wrong guesses

- Timing a publish by when its body was sent changed the signature of `Client.publish_update`, which subclasses override. The node reports `held_seconds` instead.
- A first model from 50 local steps had a higher loss than one from 20, which looked like a defect of `close()`. Without the network, an outer step of 1.5 gives the same (0.206 against 0.139), and one of 1 gives 0.068: it overshoots on that tiny task.
