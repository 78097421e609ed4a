# One new protocol version

**Problem.** Sealing, the seed, escalating bans and the new aggregate all change signed or hashed bytes, and a running network of 0.2.0 must keep its history.

| Option | Verdict |
|---|---|
| Raise the version byte of every signed message | Old certificates and evidence would need a second set of all layouts |
| Switch when the binary changes | Nodes that restart in different rounds would disagree on the first new round |
| **A setting that an amendment raises** | The chain certifies the first new round, and 0.2.0 cannot apply that amendment |

Under version 1 the new binary behaves as a paused network. It keeps the old decision statement, ban length and outer step, but no old data plane.
Stricter rules for TOML, names and addresses apply only to text that gives a config of version 2, and only to the entries that it introduces.
Otherwise a certified amendment could become invalid, or an old flaw could block the upgrade itself.

**Telling an old node.** Release 0.2.0 logs dial errors only at debug level, so a refused handshake says nothing. The only warning that a peer can cause there is
that of an invalid message. A new node therefore accepts the old handshake, sends 16 fixed bytes with a decision of format version 2, and closes. With two old
nodes beside four upgraded ones, both logged `unsupported format version 2, expected 1` and finalized nothing. That check was manual, because it needs the old binary.

**The fixture** is a network that the old binary ran: two roster changes, a ban, a pin, a node killed before the pause, and a stalled round with signed events in the WALs.
A first version of its test compared evidence documents byte for byte, and failed: a document carries every transition under which it still verifies, so it gains the upgrade.

## Damage to the archive

Checking the whole archive at each start would read 1.6 GB after a month, so a background scan does it. A start checks only that the last decision confirms the stored
transitions and bans. Dropping a damaged segment would lose 128 rounds that may exist nowhere else. The log's markers let a scan resume after a damaged record
instead: a flipped bit at any offset of the test's segment loses at most one round.

## Version 3

Version 3 is raised in the same way. Decision statements and checkpoints keep the layouts of version 2, so only the config says which rules a round had. A second fixture is a network
that 0.3.0 ran, with two roster changes, a ban, a pin and a rollback.

An early upgrade from 0.2.0 could not be undone, because 0.3.0 rewrote the signer's record at its start. That record is now unchanged, and a node signs nothing before a quorum of the
new version has answered it. With the real 0.3.0 binary, two of five full nodes ran the new one for 14 s, one of them after a SIGKILL, and went back: no update was lost. When all five then
upgraded without a pause, the open round's four updates were rejected, and training resumed after the vote. That check is manual, because it needs the old binary.

The decided ticket is still in no document. With it a reader could recompute `next_seed`, but not tell that the ticket was the smallest, and a quorum's signatures already cover the seed.
