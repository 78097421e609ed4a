package byzantine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// RepeatMessages sends messages with as many items as a receiver decodes, 16 times per second.
const (
	repeatCount    = gossip.MaxMessageFields - 8
	repeatInterval = time.Second / 16
)

// startRepeatMessages sends only valid messages, because an invalid one ends the attack for the round.
func (r *round) startRepeatMessages() {
	var nextAt time.Duration
	// messages holds the encoding of each kind, and eventCount the size of the DAG when the last one was built.
	var messages [8][]byte
	var eventCount int
	r.act = func(ready *gossip.Ready) time.Duration {
		if len(r.peers) == 0 || r.GetConsensus().GetDecision() != nil {
			return 0
		}
		if r.now >= nextAt {
			r.reportAction()
			nextAt = r.now + repeatInterval
			kind := r.random.IntN(len(messages))
			if messages[kind] == nil || kind == 0 && len(r.graph.GetEvents()) > eventCount {
				messages[kind], eventCount = gossip.EncodeBatch(r.options.Round, r.buildRepetition(kind)), len(r.graph.GetEvents())
			}
			for _, p := range r.peers {
				ready.Send(p.id, machine.ChannelGossip, messages[kind])
			}
		}
		return nextAt
	}
}

func (r *round) buildRepetition(kind int) *gossip.Batch {
	config := r.options.Config
	repeat := func(item []byte) [][]byte {
		return slices.Repeat([][]byte{item}, min(repeatCount, gossip.MaxMessageBytes/(len(item)+16)))
	}
	events := r.graph.GetEvents()
	switch {
	case kind == 0 && len(events) > 0:
		return &gossip.Batch{Events: repeat(r.graph.GetEnvelope(events[len(events)-1]))}
	case kind == 1 && r.graph.GetForkerCount() > 0:
		forker := 0
		for !r.graph.IsForker(genesis.Creator(forker)) {
			forker++
		}
		return &gossip.Batch{ForkProofs: repeat(r.graph.GetForkProof(genesis.Creator(forker)).Append(nil))}
	case kind == 2: // A request for every event.
		requests := slices.Repeat([]uint32{1, 0}, len(config.FullNodes))
		requests[0] = 0
		return &gossip.Batch{Requests: requests}
	case kind == 3: // Fetches of the first 64 events of creator 0.
		return &gossip.Batch{FetchRequests: repeat(slices.Repeat([]byte{1, 0, 0, 0, 0, 0, 1, 64}, 32))}
	case kind == 4: // Parent hashes that nobody requested.
		return &gossip.Batch{FetchReplies: repeat(signing.Message{2}.Hash(signing.Hash{}).Bytes(nil))}
	case kind == 5: // A key that opens no payload.
		return &gossip.Batch{Keys: repeat(append(binary.BigEndian.AppendUint16(nil, uint16(r.findEligibleLab())), r.newNonce()[:]...))}
	}
	// A note whose sequence has a gap.
	const sequence = gossip.MaxAttestationCount
	message := signing.NewMessage("note", config.NetworkID).Uint64(r.options.Round).Uint32(uint32(r.options.Self))
	signature := r.options.Key.Sign(message.Uint8(uint8(gossip.NoteAttestation)).Uint32(sequence).Bytes(nil))
	stream := uint32(int(gossip.NoteAttestation)*len(config.FullNodes) + int(r.self))
	return &gossip.Batch{Notes: slices.Repeat([]*gossip.SignedNote{{Stream: stream, Sequence: sequence, Signature: signature[:]}}, repeatCount)}
}

func (r *round) findEligibleLab() int {
	for participant := range r.graph.GetEligible().All() {
		return int(participant)
	}
	return 0
}
