# A node trusts the files of its data directory too far

Status: open

**Found by** a model-run tester, with two fuzz targets and with oversized files. There are three cases.

## An undecodable VRF proof in the WAL panics

**Symptom.** `Round.Restore` panics with "output of unverified VRF proof" on an event record whose ticket has an undecodable proof. The record stays, so each start that replays it panics again.

**Cause.** `Graph.AddTrusted` skips verification, and `checkNovelty` calls `Ticket.Output`, which requires a verified proof.

**In practice.** The record needs a valid CRC-32C. That takes an edited WAL, memory corruption before the checksum is computed, or damage that the checksum misses.

No peer can cause it. A peer's event, pushed or fetched, reaches `Graph.admit` only through `Buffer.insert`, after `verifyCandidates` has verified its ticket.
Verification decodes the proof with the same function as `Output`, and its cache key covers the whole proof. The WAL holds only admitted events. The one other caller of `Output` in a node passes the node's own ticket.

**Fix, not built.** `AddTrusted` returns an error for a proof that does not decode, as it does for other malformed records.

## A stored lead below the margin is used

**Symptom.** With a lead of 1 s in `links.json` and a `PublishMargin` of 2 s, `GetPublishLead` returns 1 s. The trainer is advised to publish later than the margin allows, so its update can be late.

**Cause.** `computeLead` assumes that each measured lead includes the present margin. Its other term, the margin plus the transfer's lead, is below the margin if the transfer fits well into the grace period.

**In practice.** The file has no checksum, so an edit or a damaged digit suffices. By the code, an intact file does too: the margin is an eighth of the period, up to 2 s, so a lead from a period under 16 s
can be below the margin of a longer period. That also holds for the leads in memory, without a restart. The next timed upload ends it. No such change of the period was run.

**Fix.** `computeLead` returns at least `PublishMargin`.

## An oversized file is read whole

**Symptom.** A huge `FORMAT`, `signer.json`, `delegation` or `history.json` exhausts the node's memory at its start. The tester reported a crash with 20 GB.
A file of 64 MiB allocates 64 MiB, and 128 MiB as `FORMAT`, which is copied into a string.

**Cause.** `store.ReadFile` and `store.ReadWholeFile` allocate the file's size before any check. Their other callers, such as those for `links.json` and `timer`, have no limit either, and were not tested.

**In practice.** The node keeps these four files small. It takes a damaged size in the file system, or a command or restore that writes to the wrong path.

**Fix, not built.** Both functions take a size limit, as `input.ReadFile` does, and each caller treats a larger file as a damaged one.

## Tests

| Case | Expected to fail | Package |
|---|---|---|
| VRF proof | `TestRestoreRejectsUndecodableProof` | `internal/protocol/consensus` |
| Lead | `TestStoredLeadIsRaisedToTheMargin` | `internal/protocol/dispersal` |
| Size | `TestOversizedFileIsNotReadWhole`: each of the four as a sparse file of 64 MiB, with a bound of 16 MiB on the allocated bytes | `internal/api` |

`TestPeerEventWithUndecodableProofIsInvalid` passes: the event that panics in `Restore` counts as invalid when a peer sends it.

`FuzzRestore` and `FuzzStoredMeasurements` can find the first two cases again under `-fuzz`. Their failing inputs are not in the corpora, because `go test` would fail.
