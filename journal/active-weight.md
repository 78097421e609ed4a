# Thresholds that follow the labs

**Problem.** A step needed half of the roster's weight. A vote that added 50 labs to four stopped the model ("accepted 4 of the 27 updates required"), and so did five of nine labs leaving.
The same total W also sets F, the weight above which some lab is honest, so any lower threshold is also a lower fault bound.

## Joining

| Option | Why not |
|---|---|
| Count each lab from its first accept | Faulty labs start first. Two of them outweigh the bound of four founders, although they are far below a third of 54 |
| `scaled_step` | Still needs 18 of 54 |
| Admit batches by vote | Needs a quorum of operators for every few labs |
| **All enter in the first round that could step with all counted** | Chosen. Every threshold is then that of some whole roster, which a seeded test asserts |

A vote that changes an earlier lab's weight admits all at once. Otherwise "remove three of four, add 50" would leave one lab training alone. Keeping the old
total as a floor would avoid that stop, but a raised weight then has no bound that follows from the assumption. The proposal warns when the labs that publish would no longer suffice.

Admission is final. Faulty labs can start early to bring it forward, and then stop: the model then waits for half of the new roster, as it did before this rule.
Falling back to the earlier labs would avoid that wait. But it could end only once five sixths have started, which may be never, and until then two of four
founders could move the model in every round that lacks half of the roster. Release 0.4.0 takes no step there.

Joining labs earn credit without being scored, as in any round without a step. Withholding it would make starting early a loss, and then nobody would.

## Inactivity

Only `missing` counts. Faulty holders can influence `rejected`, but a header reaches honest nodes past them: with all three neighbours of a light node faulty, five kinds of
adversary caused no `missing` entry in 32 simulated rounds each. The default of `min_active_weight` is 1, because any lower value lowers F.

Inactivity starts in the round after the 30th. The aggregate starts before the decision and is kept if the accepts agree, so it must not depend on whether an entry is `missing` or `rejected`.

A lab's own notice needs agreement too:

| Option | Why not |
|---|---|
| A flag in its last header | A lab whose trainer has stopped has no update to carry it |
| A change that the lab approves alone | One per round, each a transition in every later document, and it could displace real votes |
| **A registration without a session** | Chosen. The session slot already agrees on one signed record per lab and round |

A stopping node sends none by itself, because every restart would then raise the faulty labs' share.

A round still waits until its deadline for an inactive lab. Closing without it would lock it out whenever the others publish early.

## Where the state is

| Option | Cost |
|---|---|
| A digest in the statement and a cache file, as for bans | A write in most rounds, and the ledger could not tell from one document whether the model moved |
| **The bytes in the statement** | At most one per member, and none while every lab publishes |

## Results

Real nodes, one run each. The models of the last three rows equal the naive implementation's.

| Run | Before | After |
|---|---|---|
| 50 labs are added to four and start one by one (virtual time) | No step below 27 labs | Every round steps: with 4 updates up to 26 labs, then with all |
| The same with 54 processes under `localnet` | | 56 of 56 rounds step |
| `short/joining` | | 7 of 7 rounds step |
| `operations/departures`: 14 of 20 leave, `min_active_weight = 0.3` | No further step | 30 rounds without a step, then every round |

## Version 6: admission is provisional until the new labs have started

One round with all founders [admitted as many labs that had never started](bugs/bug-absent-added-labs-stop-the-model.md).

| Option | Why not |
|---|---|
| Admit only the labs that have published | Two faulty ones of four added labs are then a third of six |
| Admit only once half of the new weight publishes | With three labs added to 600, the one that starts would wait for another |
| Admit with two thirds of the enlarged roster | Ten founders and five absent labs still need 8 in place of 5 |
| **Count them as before, but fall back until half of the new weight has published** | Chosen. It costs one bit per lab |

After a final admission, half of the earlier labs and the labs that have started are half of the roster. The earlier labs must stay within their own fault bound for as long as the fallback lasts, as they must while labs are joining.
Faulty labs can still bring the final admission forward and then stop, but only if they and the honest starters are half of the new weight.
