# Signature checks in vector lanes

**Problem.** With tiny updates, signature checks are a fifth of a node's CPU time at 600 full nodes.

**Option that lost.** The commit "Verify batches of signatures in eight AVX-512 lanes" checks eight signatures at once with the IFMA instructions, in about 500 lines of our own Go and assembly.
It accepts only what `crypto/ed25519` accepts, and leaves every other signature to the library. `BenchmarkBatch` of that commit, on one shared core of an AMD EPYC (Zen 5), two runs:

| Signatures per batch | Library, µs each | Lanes, µs each |
|---|---|---|
| 2 | 29, 31 | 25, 25 |
| 8 | 18.5, 18.7 | 7.1, 7.3 |
| 128 | 15.2, 15.2 | 7.3, 7.4 |

**Wrong guess:** 3 µs, from counting instructions. The selection from tables and the inversion cost half as much as the multiplications.

**Decision.** The library stays the only verifier. A difference between two verifiers would split the network, signatures are 3% of a real node's profile at true size, and some of the test machines lack the instructions.
