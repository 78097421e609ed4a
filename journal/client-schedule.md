# The client's schedule and weight state

## Problem

One class of 618 lines decided when to publish, tracked what the module held, and copied tensors. It shared a record of 21 mostly mutable fields
with the background thread. Its rules could be tested only on real nodes, by overwriting its private clocks.

## Design

| Part | Job | Reads |
|---|---|---|
| `schedule.py` | When to publish, wait, load and close, with the states `Phase` and `Update` | The time, as an argument, and a `NodeView` |
| `weightstate.py` | What the tensors hold, and the `Source` of each load | A base's hash and the `Ending` of the update; no round number and no time |
| `synchronizer.py` | The transfers, in its own thread | A `Submission` |
| `leader.py` | Connects those to the clock and the buffers | |

[Fragments](client-fragments.md) made the weight state a list, and moved the buffers to the ranks.

**One view instead of a queue of events.** A queue would keep every downloaded model alive while a loop takes no step. The synchronizer
instead replaces one frozen `NodeView`.

## Short updates

Earlier attempts at a minimum of a third of a period [lost updates on slow links](bugs/bug-upload-margin-shortens-training.md): only a job's first update
kept its steps when it was deferred or late. Now every update does, which deletes that distinction, and the special trust in a first late upload.
The training time is the sum of the steps' durations, so a wait does not count, and carried work does.

The cost: without overlap, a lab that has under a third of a period between a model's arrival and the advised time publishes in every second round.

## The remainder

The client used to publish again what the aggregate had clipped from carried work. Unbounded, that gained 0.01 to 0.2 nats in a
[small experiment](bugs/bug-carried-work-clipped.md), but the audit refused it. Bounded to one round's work it kept little of that, and was still refused as `replay` in 4 of
12 runs after a decay of the learning rate. It is deleted, and the clipping is a stated limit.
