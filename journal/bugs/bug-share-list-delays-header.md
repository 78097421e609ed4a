# A signed header waits for the lab's key shares

Status: fixed

**Found by** a model-run review of the runs on 600 real nodes. Most runs of protocol version 6 lost an update on the hosts that lost 70% of their CPU time, and 0.5.0 lost none there.

**Symptom.** From the signature to the answer 202 the median node took 90 ms instead of 15. One lab that signed about 0.5 s before its deadline needed 0.5 s until its next step, and its update was `missing`.

**Cause.** `Replica.Publish` computed the share list before its driver could send any output. That takes 120,000 scalar additions with 600 full nodes, and at a process's first publish 600 key agreements: 48 ms in the profiles.

**Fix.** `Replica.DepositKey` is a step of its own, which the node takes after it has sent the output of the publish. The event loop is blocked for as long as before, but the header is already on its way.

**Test.** None shows the order, because neither virtual time nor the simulator charges that computation. The tests of key shares and of stopping nodes cover the deposit. The gain on separate machines was not measured.
