# One protocol version at a time

**Problem.** Release 0.4.0 trained under versions 3 and 4, linked with the previous release, and read four generations of local files. That kept three
[bugs](bugs/bug-protocol-version-3.md) open in every network that had not voted. It also doubled the skip protocol, and no directory said which release had written it.
Version 5 replaces the audit, the aggregate and the payload's layout, so training under version 4 would have meant keeping both of each.

## Upgrading

| Option | Cost |
|---|---|
| Rolling upgrade, as from 3 to 4 | Two audits, two aggregates and two payload layouts in one binary. Not built |
| **Pause, replace, vote** | A few empty rounds. On five local nodes with a period of 4 s there were three or four |
| Found a new network from a checkpoint | Loses the ledger, the bans and the network id |

Operators can forget the pause, so the open round must finish anyway. Discarding its WAL would let a node sign twice. The old voting rule therefore stays, and
the round is decided from the WAL. No node can aggregate its updates, so it takes the aggregate that enough nodes had signed, or is skipped.

That skip uses the agreement of version 4 under every version. The skip notices of version 3 are no longer read. A notice promised to sign nothing but
the skip, and only `model recompute` could break that promise, so a node refuses that command in a round of an earlier version.

Release 0.4.0 was killed on four full nodes and one light node at these points, and the new binary started on its directories:

| Point | The interrupted round |
|---|---|
| Before the audit | Rejects the updates |
| During the vote | Accepts them, and is skipped |
| Decided; no node or one node has signed the model | Is skipped |
| Decided; two nodes have signed the model | Takes their aggregate |

## The header

Version 4 packed the value digest and the repeat flag into the base model hash, to keep one layout. That left 15 bytes of the hash, and made every reader pass a config.
Explicit fields cost 18 bytes, 158 against 140. Evidence and WALs hold headers without their config, so the encoding must say which layout it has. The old one starts
with the high byte of a participant, which is 0, and the new one with 2. Both are valid in every round: refusing one would need the config of the evidence's round, and gains nothing,
because two signed headers of one round are an equivocation in any layout.

## The period in the decision

The plan had one byte, the exponent. But the rule counts rounds, and a node that joins from one statement has no earlier tables. So the statement also has the counter.

## Aliases and local tensors

They are entries of `model.tensors` with no elements, so that layouts and hashes need no new case. An update that holds one is refused: a trainer that
does not tie the two names would otherwise lose its work silently. `config.json` says that embeddings are tied, but not the name of a copy that the file omits.
`genesis create` adds that name only for the causal models whose output layer it knows, and the client accepts any further name of a listed tensor.

## The data directory

`FORMAT` has a checksum, because a flipped bit would otherwise look like a later format and stop the node for good. A damaged file counts as format 0, so every
migration must be harmless on a present directory. At first the migrations left a directory that 0.4.0 could still open, so that a lab that upgraded before the pause could go back.
The certified handover then needed a new version of the signer's record, so [going back needs a copy](bugs/bug-return-to-previous-release.md).

## `verify --config-digest`

Requiring that a document has exactly the given config would refuse all later rounds after each vote. The check instead requires that the document's transitions pass
through it: only that config's quorum, or a later one, can have signed the rest.
