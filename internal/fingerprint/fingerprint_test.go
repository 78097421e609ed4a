package fingerprint

import (
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/signing"
)

func generateValues(count int) []float32 {
	random, values := rand.New(rand.NewPCG(1, 1)), make([]float32, count)
	for index := range values {
		values[index] = float32(random.NormFloat64()) / 100
	}
	return values
}

func computeUpdate(t *testing.T, values []float32, stripeCount int) Fingerprint {
	t.Helper()
	layout := codec.NewVectorLayout(len(values), stripeCount)
	pieces, err := layout.Encode(values)
	if err != nil {
		t.Fatal(err)
	}
	var terms []Fingerprint
	for stripe, piece := range pieces {
		terms = append(terms, ComputeSums(layout, stripe, piece).GetTerm())
	}
	return Sum(terms)
}

func TestStripeCountDoesNotChangeTheFingerprint(t *testing.T) {
	values := generateValues(10_001)
	expected := computeUpdate(t, values, 1)
	for _, stripeCount := range []int{2, 30, 64} {
		if actual := computeUpdate(t, values, stripeCount); actual != expected {
			t.Errorf("fingerprint is %x with %d stripes and %x with 1", actual, stripeCount, expected)
		}
	}
	hash := signing.Sum(nil)
	if embedded := expected.Embed(hash); FromPayloadHash(embedded) != expected || [26]byte(embedded[:]) != [26]byte(hash[:]) {
		t.Errorf("embedding %x in %v gave %v", expected, hash, embedded)
	}
}

func TestWidthDoesNotChangeTheFingerprint(t *testing.T) {
	values := generateValues(10_001)
	wide := codec.NewVectorLayout(len(values), 1)
	for narrow := wide; narrow.Width > 1; {
		narrow.Width--
		pieces, _ := narrow.Encode(values)
		replayed := make([]byte, wide.GetPieceSize(0))
		for index := range wide.GetBlockCount(0) {
			wide.SetBlock(replayed, index, narrow.GetBlock(pieces[0], index))
		}
		if actual, expected := ComputeSums(wide, 0, replayed).GetTerm(), ComputeSums(narrow, 0, pieces[0]).GetTerm(); actual != expected || actual == (Fingerprint{}) {
			t.Errorf("fingerprint is %x at width %d, and %x for the same values at width 3", expected, narrow.Width, actual)
		}
	}
}

func TestEveryBlockAndItsPositionChangeTheFingerprint(t *testing.T) {
	const blockCount = 200
	block := generateValues(codec.BlockSize)
	isSeen := map[Fingerprint]bool{{}: true}
	for index := range blockCount {
		for _, factor := range []float32{1, 2, -1} {
			values := make([]float32, blockCount*codec.BlockSize)
			for offset, value := range block {
				values[index*codec.BlockSize+offset] = factor * value
			}
			actual := computeUpdate(t, values, 3)
			if isSeen[actual] {
				t.Fatalf("block %d with factor %v repeats the fingerprint %x", index, factor, actual)
			}
			isSeen[actual] = true
		}
	}
}

func BenchmarkComputeSums(b *testing.B) {
	layout := codec.NewVectorLayout(625_000, 1)
	pieces, _ := layout.Encode(generateValues(layout.GetParameterCount()))
	b.SetBytes(int64(len(pieces[0])))
	for b.Loop() {
		ComputeSums(layout, 0, pieces[0]).GetTerm()
	}
}
