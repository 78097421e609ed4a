# Attestations before the cut

**Problem.** On 600 real nodes, 3 to 6 s lay between the cut and the model. Nobody attested before the cut, so a holder that had had its stripes for seconds,
and stalled now, blocked them. A stripe has exactly the threshold of holders, and substitutes started one `HolderTimeout` later.

**Change.** A holder guesses the table, and computes and attests each stripe as soon as it has all its pieces. The attestation travels with its last endorsements.
An attestation states only that a set of updates gives a root, so a wrong guess costs CPU time and nothing else. Three guesses are allowed.

Simulated, with `scenarios/scale/201-stalling-hosts.toml`. Cells are seconds from the median cut to the median model, for seeds 1 to 3. The vote takes 1.15 to 1.3 s of them.

| Code | Cut to model | Received, MB |
|---|---|---|
| Before | 3.95, 4.20, 3.97 | 258, 239, 280 |
| Early attestations | 1.68, 1.33, 1.33 | 241, 229, 248 |

**Failed: announcing the early results at every size.** A full node with an uplink of 20 Mbit/s then served results while it still uploaded its own update, which was lost
(`TestFullNodeWithTheSlowestSupportedUplinkCountsFromItsFirstRound`). Small results travel during the vote anyway.
