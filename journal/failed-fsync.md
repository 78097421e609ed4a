# Chunks after a failed fsync

**Problem.** When an fsync fails, Linux keeps the pages readable and marks them clean. A restarted node verified such chunks from the cache, synced without an error, and endorsed
pieces that a power loss would destroy. 0.3.0 wrote them again only if the same process reopened the round. `memoryfs.FS` now loses such sectors too, which reproduced it.

| Option | Why not |
|---|---|
| Write every recovered chunk again | Up to 4 GB before the first verdict: 20 s at 200 MB/s, on every restart |
| Evict the file from the cache before recovery | Reads 4 GB from the disk while the round opens |
| Record the failure in a file | The disk has just failed, and the process may die first |
| **Record each success: the number of leading slots that an fsync covered** | Chosen. One unsynced write of 16 bytes per fsync. A lost or old record only causes more rewriting |

These were reasoned, not measured.

**Reserving space.** Zeros reserve nothing on ZFS, btrfs or bcachefs, where every write gets new blocks. No promise rests on the reservation, which only saves CPU time, so it is skipped there.

**The lock.** NFS keeps an `flock` on a directory local to the client. The node now also locks a regular file. That was not run on a real NFS mount, and the detection of copy-on-write only on btrfs and ext4.
