package simulation

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// The machine of every node, and the speed of one of its cores.
const (
	coreCount          = 8
	diskBytesPerSecond = 1e9
	fsyncDelay         = 2 * time.Millisecond
	// diskSliceBytes of a large file may be queued before another write.
	diskSliceBytes              = 32 << 20
	checkpointBytesPerParameter = 8

	verifyBytesPerSecond    = 1e9 // TLS and SHA-256 of a chunk
	auditBytesPerSecond     = 2e9 // decryption and sampling
	stepParametersPerSecond = 110e6
)

// aggregateBytesPerSecond is the speed of one core on pieces, by update_bits. Most of the time is per block, not per byte.
// BenchmarkFragmentRound and BenchmarkComputePrimaryStripes of package modelstore give the first and the last.
var aggregateBytesPerSecond = [...]float64{1: 3.6e8, 2: 6e8, 3: 8e8}

// The CPU time of the event loop, from the profiles in journal/resource-layer.md.
const (
	inputTime        = 10 * time.Microsecond
	inputTimePerByte = 4 * time.Nanosecond
	readyTime        = 25 * time.Microsecond
	sentMessageTime  = 3 * time.Microsecond
	signatureTime    = 25 * time.Microsecond
	eventTime        = 3 * time.Microsecond
	eventTimePerNode = 60 * time.Nanosecond
)

// chargeInput charges the event loop for a message or call that it has processed.
func (n *node) chargeInput(byteCount int) {
	n.chargeWork(inputTime + time.Duration(byteCount)*inputTimePerByte)
}

func (n *node) chargeOutput(ready *replica.Ready) {
	n.chargeWork(readyTime + time.Duration(len(ready.Messages))*sentMessageTime)
}

// chargeWork adds the signature checks and event admissions since the previous call to fixedTime.
func (n *node) chargeWork(fixedTime time.Duration) {
	work := machine.Take(&n.cache.Signatures.Work)
	admissionTime := eventTime + time.Duration(len(n.genesis.FullNodes))*eventTimePerNode
	n.host.ChargeLoop(fixedTime + time.Duration(work.SignatureCount)*signatureTime + time.Duration(work.EventCount)*admissionTime)
}

func getWorkTime(amount int, amountPerSecond float64) time.Duration {
	return time.Duration(float64(amount) / amountPerSecond * float64(time.Second))
}
