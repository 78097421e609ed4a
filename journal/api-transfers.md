# Moving a fragment through the HTTP API

## Problem

A fragment of a billion parameters is a request body of 4.3 GB, and a download of the same size. One goroutine read, decoded and encoded an update, at 3 to 4 times the
time of only reading it. The fragment that a round has just stepped is served from its file, which one goroutine read, hashed and sent.

## What was tried

`go test ./internal/api -run XXX -bench 'Publish|Download'` runs client and server on loopback. Its roofline is the same transfer without any work.
All figures are multiples of that time, on 3 cores of a virtual machine that lost 17 to 60% of its CPU time to its host. So they are rough.

| Change | Case | Before | After |
|---|---|---|---|
| Encoders take turns to read 384 KB each | 41M parameters of float32, with sealing | 4.2 | 1.7, in a run whose roofline was 2.4 times slower |
| Unrolled decoding into 12 KB at a time | The same | 2.2 s of 13.8 s of CPU time were decoding | 2.0; decoding is about half of what it was |
| Both | 1.07 billion parameters | 2.9 | 1.6, 1.8 and 1.9; 2.4 at 60% steal |
| Reads of 4 MiB, whose chunks are verified on all cores | A download from the file, 164 MB | 3.3 | 2.2 and 3.2; 2.2 at 537 MB |
| | A download from memory | 1.5 | 1.3 to 1.4 |

The upload allocates 315 MB for 1.07 billion parameters at 1 bit: the pieces and their sealed frames.

## Decisions

- **No queue between a reader and the encoders.** A goroutine that reads its own range has it in its cache, and needs no channel or buffer pool.
- **Sealing follows the read.** Blocks are dealt to the stripes in turn, so no piece is complete before the last byte. Sealing handles a 28th of the bytes.
- **`http.ServeContent` serves ranges.** It copies several ranges of one request in steps of 32 KB, so those are verified on one core, at 3.6 to 4.2 times the roofline.
