package adversary

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

var noteMessage = gossip.EncodeBatch(7, &gossip.Batch{Notes: []*gossip.SignedNote{{Stream: 9, Sequence: 1, Body: []byte{0xff}, Signature: []byte{0xff}}}})

func TestMutationReachesEachNestedField(t *testing.T) {
	random, isChanged := rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for range 200 {
		if round, batch, err := gossip.DecodeBatch(mutateMessage(random, noteMessage)); err == nil && len(batch.Notes) == 1 {
			note := batch.Notes[0]
			for name, differs := range map[string]bool{
				"round": round == 8, "stream": note.Stream == 10, "sequence": note.Sequence == 2,
				"body": !bytes.Equal(note.Body, []byte{0xff}), "signature": !bytes.Equal(note.Signature, []byte{0xff}),
			} {
				isChanged[name] = isChanged[name] || differs
			}
		}
	}
	for _, name := range []string{"round", "stream", "sequence", "body", "signature"} {
		if !isChanged[name] {
			t.Errorf("none of 200 mutations changes the %s", name)
		}
	}
}

// Other nodes of a simulation share the bytes of a message.
func FuzzMutateMessage(f *testing.F) {
	f.Add(noteMessage, uint64(1))
	f.Add([]byte{0x88, 0x00, 0x01, 0x0d, 1, 2, 3, 4}, uint64(2))
	f.Fuzz(func(t *testing.T, data []byte, seed uint64) {
		original := bytes.Clone(data)
		if mutateMessage(rand.New(rand.NewPCG(seed, 0)), data); !bytes.Equal(data, original) {
			t.Errorf("the input %x has changed to %x", original, data)
		}
	})
}
