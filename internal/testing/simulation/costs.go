package simulation

import "time"

// The machine of every node, and the speed of one of its cores. The event loop takes no time, except for its fsyncs.
const (
	coreCount          = 8
	diskBytesPerSecond = 1e9
	fsyncDelay         = 2 * time.Millisecond

	verifyBytesPerSecond    = 1e9 // TLS and SHA-256 of a chunk
	auditBytesPerSecond     = 2e9 // decryption and sampling
	aggregateBytesPerSecond = 8e8 // of pieces
	stepParametersPerSecond = 110e6
)

func getWorkTime(amount int, amountPerSecond float64) time.Duration {
	return time.Duration(float64(amount) / amountPerSecond * float64(time.Second))
}
