# Over 1,024 light nodes on few full nodes evict each other

Status: fixed

**Found by** a model-run tester, whose simulation lost 60 of 1,100 updates. Its scenario was not kept.

**Symptom.** With 4 full nodes every light node links to each for its upload. From 1,025 on, a full node evicted a link every 5 s to admit another, also in mid-upload.
None of 15 new scenarios with 1,100 to 2,000 labs lost an update by that, but the rounds were slower. One with 3,007 labs lost one update, which may also have been a simulated mistake of the audit.

| Labs; full nodes; parameters | Sync time before, s | After, s |
|---|---|---|
| 1,104; 4; 30,000 | 13.1, 10.5 | 9.0, 8.6 |
| 1,504; 4; 30,000 | 19.2, 18.3 | 14.7, 15.4 |
| 2,004; 4; 1M | 44.1, 42.9 | 44.2, 41.6 |
| 3,007; 7; 1M | 64.0, 60.4 | 55.0, 44.4 |

Each row has two simulated rounds of one seed, on links of 1 Gbit/s.

**Cause.** `MaxLightClients` was below the roster's limit of 4,096.

**Fix.** The limit is deleted. The roster already bounds the links, and each has its own limits.

**Cost.** A full node can have up to 4,092 light links, with up to three connections each. The systemd unit now allows 65,536 open files.

**Test.** `TestFullNodeServesEveryLightNodeOfALargeRoster`.
