package simulation

import "sync"

// ballastBytes makes the garbage collector take the heap for this much larger, so that it runs less often: a small
// simulation allocates a hundred times what it keeps, and takes 15% less time. The pages are never touched.
const ballastBytes = 192 << 20

// allocateBallast keeps its result for the life of the process.
var allocateBallast = sync.OnceValue(func() []byte { return make([]byte, ballastBytes) })

// The heap of a scenario grows with its labs, and with the pairs of a lab and a full node.
const heapBytesPerLab, heapBytesPerPair = 4 << 20, 24 << 10
