# Under overload the light nodes avoid half of the sources of the aggregate

Status: fixed

**Symptom.** Four full nodes have 3.2 Mbit/s. The number of accepted updates was chaotic, down to 4 of 30, and one of four seeds gave an honest lab a backoff before the period had doubled.

**Cause.** The uplinks need 96 s for the light nodes' aggregates, and took 105 to 204 s. Under overload the labs find the same two full nodes slow, and asked only the other two. They then missed the next round.

**Fix.** A download that has run for 10 s uses the slow sources too. It takes 105 to 122 s on 12 seeds, whose rounds 5 to 7 accept at least 18 updates. The round after an overloaded one starts no backoff either.

**What remains is the capacity.** A period of 240 s leaves 133 s for the updates, or 20 of them, and the round that follows the doubling can still fall to 14.

**Test.** `TestOverloadedNetworkServesTheAggregateThroughAllUplinks`.
