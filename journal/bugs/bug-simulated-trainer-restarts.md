# Three scenario seeds fail because of the harness

Status: fixed

- **How it showed:** Seeds 5294, 20498 and 30495 of `TestScenarioSeeds` failed in release 0.4.0. The node was right in all three.
- **5294, "accepted, but told that it was late":** The node was stopped at the instant of its publish, so the record lacked that. After the restart the simulated trainer published again, past the deadline, and was told `late`. A real node first looks for its own header and for its entry in the table, and the simulated one now does too. The first guess was the lookup in the table alone, which left the seed failing.
- **20498, "loses the timely update":** The node restarted 9 s into a round of 20 s. The simulated trainer began its training time again and missed the deadline, while the checker counted from the first opening. Like a real trainer, it now outlives its node. The checker is unchanged.
- **30495, "frame never acted":** The drawn victims included no other full node, and `frame` forges only events. The draw now includes one.
- **Tests:** `TestSimulatedTrainerOutlivesARestartOfItsNode` and `TestDrawnFaultsAndAdversariesAct`.
