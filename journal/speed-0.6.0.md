# Where the time goes in version 6

[The runs of 0.5.0](where-the-time-goes.md) have the method and the limits.

## Before the changes

**Question for separate machines.** Version 6 adds key shares and changes the waiting rule, and no run of 600 real nodes has had them. Where does its round spend the time, and which functions take a real node's CPU time?
One machine cannot answer that: 600 nodes saturate its 32 cores with updates of 4 kB. The smallest cluster has eight nodes on each of 75 hosts of 8 cores, with sizes and links divided by 16.

**A second question for the same cluster size.** That run received 1.8 times the planned bytes, and its vote took 2.4 s, but its records show neither why. Which requests fetch the further bytes, which layer of the vote is slow,
and how much CPU time is in the kernel? A build with a trace of the transfer, the nodes' debug logs and `perf` record that.
