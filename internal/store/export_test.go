package store

// The tests that use memoryfs are in package store_test, because memoryfs imports this package.
const (
	SegmentRounds  = segmentRounds
	ScanBufferSize = scanBufferSize
)

var (
	AppendDurably     = appendDurably
	ScanIntactRecords = scanIntactRecords
	MakeFrameHeader   = makeFrameHeader
)
