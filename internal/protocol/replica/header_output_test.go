package replica

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/signing"
)

// headerSigner signs the fixture's header of round 2.
type headerSigner struct {
	signer.Machine
	f *fixture
}

func (headerSigner) GetRefusal() signer.Refusal { return signer.Refusal{} }

func (s headerSigner) SignHeader(signing.Hash, certificate.Claims) (certificate.Header, bool) {
	s.f.ownHeader = new(certificate.Header{Round: 2}.Sign(s.f.Config.NetworkID, s.f.Keys[0]))
	return *s.f.ownHeader, true
}

// stallDuration is the duration of the Ready that returns the header, which includes its fsync.
func TestHeaderIsConfirmedOnlyAtATimeAfterItIsSent(t *testing.T) {
	for stallDuration, expected := range map[time.Duration]bool{time.Millisecond: true, 4 * time.Second: false} {
		f, deadline := openSecondRound(t, 2*time.Second)
		f.signer = headerSigner{f.signer, f}
		f.runUntil(deadline-3*time.Second, deadline)
		if _, err := f.Publish(f.now, 2, dispersal.Key{}, certificate.Claims{}); err != nil {
			t.Fatal(err)
		}
		if f.run(); f.isConfirmed() {
			t.Error("the update is confirmed before gossip has flushed its event")
		}
		f.gossipOutput.Send(1, machine.ChannelGossip, []byte("event"))
		f.Ready(f.now)
		f.now += stallDuration
		if f.run(); f.isConfirmed() != expected {
			t.Errorf("stallDuration %v: isConfirmed is %t, expected %t", stallDuration, !expected, expected)
		}
	}
}
