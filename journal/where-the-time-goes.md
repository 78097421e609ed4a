# Where the time goes

**Question for separate machines.** 600 full nodes have never run at true size: all real runs divided updates and links by 16, and one machine cannot move
600 times 1 Gbit/s. Does the real data path keep its links full, or do its CPU time and fsyncs, which the simulator only models, set the sync time?
A node needs about two cores at its peak, and the hosts' network costs some more, so the smallest cluster has three nodes on each of 200 hosts of 8 cores.
