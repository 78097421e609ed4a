package laterrosters

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// buildTransitions returns those of rounds 1 to 3, each of which has an amendment.
func buildTransitions(network testnetwork.Network) (transitions []certificate.Transition) {
	context := certificate.NewFirstRoundContext(network.Config)
	for index := range 3 {
		decision := context.NewDecision(make(certificate.Table, len(network.Config.Members)), fmt.Sprintf("[settings]\nban_rounds = %d\n", index+1), signing.Hash{})
		decision.Certificate = network.Certify(decision.Statement.Message())
		transitions, context = append(transitions, decision.Transition()), context.Advance(decision)
	}
	return transitions
}

// newReceiver also returns the first round of the last config that the Receiver has set.
func newReceiver(disk store.FS, config *genesis.Config) (*Receiver, *uint64) {
	firstRound := new(uint64)
	return &Receiver{
		FS: disk, GetChainConfig: func() *genesis.Config { return config },
		SetConfig: func(later *genesis.Config) { *firstRound = later.FirstRound },
	}, firstRound
}

func TestReceiverKeepsExactlyTheCertifiedTransitions(t *testing.T) {
	network := testnetwork.New(4, 4)
	valid := buildTransitions(network)
	edited, uncertified := slices.Clone(valid), slices.Clone(valid)
	edited[1].Amendment += "\n"
	uncertified[2].Certificate.Signatures = valid[2].Certificate.Signatures[:2]
	for name, test := range map[string]struct {
		transitions   []certificate.Transition
		expectedRound uint64
	}{"valid": {valid, 4}, "gap": {valid[1:], 0}, "edited": {edited, 2}, "uncertified": {uncertified, 3}} {
		disk := memoryfs.New()
		receiver, firstRound := newReceiver(disk, network.Config)
		for range 2 {
			senderEnd, receiverEnd := net.Pipe()
			go func() {
				_ = receiver.Receive(receiverEnd) // It always ends with an error.
				receiverEnd.Close()
			}()
			err := Send(senderEnd, test.transitions)
			if senderEnd.Close(); (err == nil) != (name == "valid") || *firstRound != test.expectedRound {
				t.Errorf("%s: the error is %v and the first round %d, expected round %d", name, err, *firstRound, test.expectedRound)
			}
		}
		restarted, firstRound := newReceiver(disk.CrashClone(nil), network.Config)
		if err := restarted.Load(); err != nil || *firstRound != test.expectedRound {
			t.Errorf("%s: after a restart the error is %v and the first round %d, expected round %d", name, err, *firstRound, test.expectedRound)
		}
	}
}

func FuzzReceive(f *testing.F) {
	network := testnetwork.New(4, 4)
	valid := buildTransitions(network)[0].Append(nil)
	f.Add(append(binary.BigEndian.AppendUint32(nil, uint32(len(valid))), valid...))
	f.Fuzz(func(t *testing.T, data []byte) {
		receiver, firstRound := newReceiver(memoryfs.New(), network.Config)
		err := receiver.Receive(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard})
		if err == nil || *firstRound > 2 {
			t.Errorf("the error is %v and the first round %d", err, *firstRound)
		}
	})
}
