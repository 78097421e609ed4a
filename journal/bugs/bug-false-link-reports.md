# Faulty nodes could decide what a node believes about its links

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In unit tests, three faulty nodes that linked to a lab declared its slow uplink fast, or set the lead of its advice to the
  maximum of 60 s.
- **Cause:** Both medians counted every connected full node, and any faulty one can connect. Three reports of the transfer time sufficed.
- **Fix:** Both count only the base neighbours, which the node chooses. The transfer time is adopted once most of them have reported. A node whose
  base neighbours are mostly faulty can still be misled, and one with half of them down keeps its previous value.
- **Test:** `TestUnrequestedPeersCannotDeclareAnUplinkFast`, `TestFalseTransferTimesOfAMinorityMoveNoAdvice`.
