# Labs that share an uplink lose updates that they publish as advised

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** Three light labs with 10M or 20M parameters shared a TCP relay of 12 Mbit/s. In three runs, 10 of their 69 updates were `rejected`, at least 6 after a 202.
On kernel TCP with a short queue none of 66 was, because the three uploads always overlapped.

**Cause.** The advice followed the last upload alone. An upload that overlapped no other measured the whole uplink, which shortened the lead from 12 or 16 s to 5 s.
Labs with equal leads then published together, at a third of that rate.

**Partial fix.** The rate on which the advice counts falls at once, and rises by a seventh per upload. It is at least a quarter of the last rate. `links.json` stores it in a field that older releases ignore.
The same runs lose 0 of 138 updates. In 60 simulated networks with 2 to 6 labs on one uplink, which published at random times in some rounds, the losses fell from 30 to 8 of 1,832.
Using that rate for the second attempt too changed nothing.

**Cost.** After one slow upload or outage, a lab is told to publish as if it had a quarter of its rate, which wears off over 10 rounds. At 40M parameters that adds up to 45 s to the lead at 20 Mbit/s, 4.5 s at 100 Mbit/s, and nothing from 250 Mbit/s.

**Fix.** A round waits for an update while it arrives, so a wrong prediction costs time and no update. The rate and the partial fix are deleted: the lead follows the longest of the last 8 uploads.

In the simulator, 2 to 8 labs on one uplink of 2 to 100 Mbit/s lose no update and get no backoff when they first publish in turn and then together as advised.

**Tests.** `TestAdvisedLabsOnASharedUplinkLoseNoUpdate`, `TestFirstSlowUploadLosesNoUpdate` and `TestLeadFollowsTheLongestOfTheLastEightUploads`.
