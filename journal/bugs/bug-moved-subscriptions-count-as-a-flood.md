# Moved subscriptions count as a flood

Status: fixed

**Found** by a model that read the charges for hedged requests. No run has shown a suspension.

**Symptom.** A correct node that moves one subscription in every tick was charged by its neighbour for redundant gossip. Faulty relays can cause that, by withholding one item and delivering the next first.
By arithmetic, 600 full nodes with a period of 10 minutes could reach the 16 MiB that suspend a peer.

**Cause.** A subscription bitmap cost nine times its length, however few creators it added. One item refunds about 100 bytes, and a bitmap cost 675.

**Fix.** A bitmap costs its length and 2 bytes per added creator. A peer that toggles all of them pays as much as before.

**Test.** `TestMovedSubscriptionsAreChargedByTheirNumber`.

**Cost.** None.
