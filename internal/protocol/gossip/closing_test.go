package gossip

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// signClosingProof returns the notes of signers in round 1 of a network with 7 full nodes and the light node 7.
func signClosingProof(network testnetwork.Network, kind NoteKind, signers ...genesis.Participant) (proof ClosingProof) {
	for _, signer := range signers {
		note := Note{Kind: kind, Creator: signer}
		note.Signature = network.Keys[signer].Sign(buildNoteMessage(network.Config, 1, note, 1))
		proof = proof.Append(note)
	}
	return proof
}

func TestClosingProofNeedsTheClosedNoteOfAnHonestNode(t *testing.T) {
	network := testnetwork.New(8, 7)
	round := certificate.NewFirstRoundContext(network.Config)
	valid := signClosingProof(network, NoteClosed, 6, 5, 0)
	if err := valid.Verify(round, nil); err != nil {
		t.Fatal(err)
	}
	for name, proof := range map[string]ClosingProof{
		"f signers":         signClosingProof(network, NoteClosed, 5, 6),
		"a repeated signer": signClosingProof(network, NoteClosed, 5, 6, 5),
		"a light node":      signClosingProof(network, NoteClosed, 5, 6, 7),
		"an online note":    slices.Concat(signClosingProof(network, NoteClosed, 5, 6), signClosingProof(network, NoteOnline, 0)),
	} {
		if proof.Verify(round, nil) == nil {
			t.Errorf("a proof with %s is valid", name)
		}
	}
	if round.Round++; valid.Verify(round, nil) == nil {
		t.Error("the proof of round 1 is valid in round 2")
	}
}

func FuzzClosingProof(f *testing.F) {
	network := testnetwork.New(8, 7)
	valid := signClosingProof(network, NoteClosed, 0, 5, 6)
	f.Add([]byte(valid))
	f.Add([]byte(valid[1:]))
	f.Fuzz(func(t *testing.T, data []byte) {
		proof := ClosingProof(data)
		if proof.Verify(certificate.NewFirstRoundContext(network.Config), nil) == nil && !(proof.HasSigner(0) && proof.HasSigner(5) && proof.HasSigner(6)) {
			t.Errorf("proof %x is valid", data)
		}
	})
}
