package certificate_test

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// fuzzDecoder checks that the seeds decode, and that any input that decodes is the canonical encoding of its value.
func fuzzDecoder[T interface{ Append([]byte) []byte }](f *testing.F, read func(*wire.Reader) T, seeds ...T) {
	for _, seed := range seeds {
		data := seed.Append(nil)
		if _, err := certificate.Decode(data, read); err != nil {
			f.Fatal(err)
		}
		for length := range data {
			if _, err := certificate.Decode(data[:length], read); err == nil {
				f.Fatalf("the first %d of %d bytes decode", length, len(data))
			}
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := certificate.Decode(data, read); err == nil && !bytes.Equal(value.Append(nil), data) {
			t.Fatalf("%x decodes to %+v, which encodes differently", data, value)
		}
	})
}

func FuzzDecision(f *testing.F) {
	decision, _ := certifyRound(testnetwork.New(6, 4), 1, newTable(6), "remove = [5]")
	table := newTable(6)
	table[0] = certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
	table[0].Report = certificate.Report{TokenCount: 1, TrainingLoss: 2}
	reported, _ := certifyRound(testnetwork.New(6, 4), 1, table, "")
	fuzzDecoder(f, certificate.ReadDecision, decision, reported)
}

func FuzzModel(f *testing.F) {
	_, model := certifyRound(testnetwork.New(4, 4), 1, newTable(4), "")
	fuzzDecoder(f, certificate.ReadModel, model)
}

func FuzzEvidence(f *testing.F) {
	network := testnetwork.New(4, 4)
	fuzzDecoder(f, certificate.ReadEvidence,
		certificate.NewHeaderEvidence(signHeader(network, 1, 1, 1), signHeader(network, 1, 1, 2)),
		certificate.NewHeaderEvidence(signHeader(network, 1, 1, 1), certificate.Header{Participant: 1, Round: 1, IsLegacy: true}),
		certificate.NewEventEvidence(signEvent(network, 0, 1), signEvent(network, 0, 2)))
}

func FuzzBans(f *testing.F) {
	fuzzDecoder(f, certificate.ReadBans, certificate.Bans{1: {PunishedRound: 2, LastRound: 3}, 7: {PunishedRound: 4, LastRound: 5}})
}

func FuzzChange(f *testing.F) {
	fuzzDecoder(f, certificate.ReadChange, certificate.Change{Amendment: "remove = [5]", Approvals: testnetwork.New(4, 4).Certify(nil)})
}

func FuzzTransition(f *testing.F) {
	decision, _ := certifyRound(testnetwork.New(6, 4), 1, newTable(6), "remove = [5]")
	fuzzDecoder(f, certificate.ReadTransition, decision.Transition())
}
