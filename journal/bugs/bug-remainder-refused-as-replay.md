# The audit refused the first update with a remainder as `replay`

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** One of four labs trained alone for 56 rounds, with AdamW at a rate of 1e-4. The round after the others' return rejected its update, at a cosine of 0.98 to its previous one.
- **Cause:** The [remainder](bug-remainder-accumulates.md) had up to 4 clip norms, so the update was mostly a copy of the carried one, which is a source once the model has moved.
- **Fix:** The remainder of an update with n rounds of work is at most 1/n of it, so at most the lab's mean work of one round. That bound also holds for a lab whose updates are far below the clip norm.
  On real nodes, 0 of 15 episodes had a refusal, 4 of them in the case above, which had one in 6 of 6 before.
- **Cost:** Less of the carried work enters the model. In the table, one of four labs trains a small GPT alone from round 1, on real nodes at a rate of 3e-3. Cells give the loss 12 rounds after the others' start, one per seed.

  | Rounds carried | Up to 4 clip norms | Up to one round's work | No remainder |
  |---|---|---|---|
  | 4 | 2.555, 2.617 | 2.643, 2.624 | 2.583, 2.629 |
  | 16 | 2.454, 2.415 | 2.514, 2.479 | 2.529, 2.506 |

- **Test:** None, because the client no longer [keeps a remainder](../client-schedule.md).
