package adversary

import "github.com/jinhollow/jinhollow/internal/codec"

// FindMalformedBlock returns the block to which the adversary malformed gives the largest scale: the unused last block
// of one piece. If no piece has such a block, every bit pattern is valid, and the first block exceeds the norm instead.
func FindMalformedBlock(layout codec.Layout) (stripe, block int) {
	for index := range layout.StripeCount {
		if count := layout.GetBlockCount(index); count%codec.GroupBlocks != 0 {
			stripe, block = index, count
		}
	}
	return stripe, block
}
