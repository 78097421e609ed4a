package adversary

import (
	"math"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	repeatInterval = time.Second / 16
	// firstRepeatedCallID is above those of every machine, which therefore ignores the results.
	firstRepeatedCallID = 1 << 62
)

// repeater is the part of repeat_messages outside gossip: valid messages and calls on every other channel, which ask for
// as much work as they can. Odd-numbered neighbours get only the calls, because a neighbour that throttles the
// connection also throttles the repeated gossip.
type repeater struct {
	replica.CatchUp
	factory   *Factory
	peers     []genesis.Participant
	header    []byte
	nextAt    time.Duration
	callCount machine.CallID
	output    machine.Output
}

func (r *repeater) AddPeer(now time.Duration, peer genesis.Participant, purpose machine.Purpose) {
	r.peers = append(r.peers, peer)
	r.CatchUp.AddPeer(now, peer, purpose)
}

func (r *repeater) RemovePeer(now time.Duration, peer genesis.Participant) {
	r.peers = slices.DeleteFunc(r.peers, func(other genesis.Participant) bool { return other == peer })
	r.CatchUp.RemovePeer(now, peer)
}

func (r *repeater) AddRoundHeaders(now time.Duration, headers []certificate.Header) {
	if len(headers) > 0 {
		r.header = headers[0].Append(nil)
	}
	r.CatchUp.AddRoundHeaders(now, headers)
}

func (r *repeater) GetNextTick() (time.Duration, bool) {
	next := machine.At(r.nextAt)
	next.Merge(r.CatchUp.GetNextTick())
	return next.Get()
}

func (r *repeater) Tick(now time.Duration) {
	if r.CatchUp.Tick(now); now < r.nextAt {
		return
	}
	r.nextAt = now + repeatInterval
	round := r.factory.getCurrentRound()
	if r.factory.StartAttack(round, scenario.AdversaryRepeatMessages) == nil {
		return
	}
	for _, peer := range r.peers {
		if r.addCalls(peer, round); peer%2 == 0 {
			r.addMessages(peer, round)
		}
	}
}

func (r *repeater) addMessages(peer genesis.Participant, round uint64) {
	message := &nodepb.Message{Header: r.header, RequestCertificates: true}
	if decision, err := r.factory.store.GetDecision(1); err == nil {
		message.Certificates = []*nodepb.RoundCertificates{{Decision: decision.Append(nil)}}
	}
	hello := dispersal.Message{Round: round, IsHello: true}
	r.output.Send(peer, machine.ChannelNode, nodepb.Encode(message))
	r.output.Send(peer, machine.ChannelSigner, nodepb.Encode(&nodepb.SignerMessage{ChallengeNonce: make([]byte, len(signing.Hash{}))}))
	r.output.Send(peer, machine.ChannelPayloadControl, hello.Encode())
}

func (r *repeater) addCalls(peer genesis.Participant, round uint64) {
	certificates := &nodepb.Request_Certificates{Certificates: &nodepb.CertificateRequest{MaxRounds: math.MaxUint32}}
	keyCheck := &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: make([]byte, len(signing.Hash{}))}
	initialModel := aggregation.NewModel(0, r.factory.store.GetConfig(1).InitialFragmentHashes()).GetCheckpoint(0)
	for channel, request := range [machine.ChannelCount][]byte{
		machine.ChannelSync:    nodepb.Encode(&nodepb.Request{Kind: certificates}),
		machine.ChannelSigner:  nodepb.Encode(&nodepb.SignerRequest{Kind: keyCheck}),
		machine.ChannelBlob:    blob.EncodeRequest(initialModel, 0),
		machine.ChannelExplain: signing.Message{1}.Uint64(round).Uint32(0),
		machine.ChannelShares:  keyshare.Request{Round: round}.Encode(),
	} {
		if request != nil {
			r.callCount++
			r.output.Calls = append(r.output.Calls, machine.Call{
				ID: firstRepeatedCallID + r.callCount, Peer: peer, Channel: machine.Channel(channel), Request: request, Timeout: time.Second,
			})
		}
	}
}

func (r *repeater) Ready() catchup.Ready {
	ready, repeated := r.CatchUp.Ready(), machine.Take(&r.output)
	ready.Messages, ready.Calls = append(ready.Messages, repeated.Messages...), append(ready.Calls, repeated.Calls...)
	return ready
}
