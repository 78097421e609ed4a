package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// generateVersion2Piece returns random levels and averaged values. A piece of a later lab has larger scales and norms.
func generateVersion2Piece(random *rand.Rand, size, lab int) []byte {
	const groupBytes = 200
	piece := make([]byte, size)
	for index := range piece {
		if piece[index] = byte(random.Uint32()); index%groupBytes < codec.GroupBlocks {
			piece[index] = byte(100 + lab*lab/2 + random.IntN(8))
		}
	}
	binary.LittleEndian.PutUint16(piece[size-4:], uint16(2900+random.IntN(64)))
	binary.LittleEndian.PutUint16(piece[size-2:], uint16(3400+8*lab*lab+random.IntN(16)))
	return piece
}

// A round that an upgrade interrupts has attestations and model signatures of release 0.3.0 (5a2b924), which computed expectedDigest.
func TestVersion2ResultsEqualThoseOfItsRelease(t *testing.T) {
	const expectedDigest = "55098e653818c1161bd594fbe2a1664d17b47007d85cf7aed8cbd14488b59177"
	tensors := []genesis.Tensor{{Shape: []int{5000}}, {Shape: []int{40}, Kind: genesis.Averaged}}
	rules := newEqualRules(codec.NewLayout(tensors, 2), 2, 10)
	rules.Layout.HasStepCount = false
	random, digest := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for updateCount := range 11 {
		for stripe := range rules.Layout.StripeCount {
			var pieces []Piece
			for lab := range updateCount {
				piece := generateVersion2Piece(random, rules.Layout.GetPieceSize(stripe), lab)
				pieces = append(pieces, Piece{genesis.Participant(lab), bytes.NewReader(piece)})
			}
			digest.Write(must(rules.AggregateStripe(stripe, pieces)))
		}
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != expectedDigest {
		t.Errorf("the results have digest %s, expected %s", actual, expectedDigest)
	}
}
