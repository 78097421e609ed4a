package signer

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
)

// DAG is a Signer's view of the open round.
type DAG interface {
	FindHeader(genesis.Participant) (certificate.Header, bool)
	// GetHeight and FindEvent refer to the participant's first branch.
	GetHeight(genesis.Participant) uint32
	FindEvent(participant genesis.Participant, sequence uint32) (certificate.EventClaim, bool)
	AddRegistration(now time.Duration, registration certificate.Registration) error
	ListRegistrations(genesis.Participant) []certificate.Registration
}

type consensusDAG struct {
	config *genesis.Config
	*consensus.Round
}

// NewDAG returns the view of round, which config governs.
func NewDAG(config *genesis.Config, round *consensus.Round) DAG { return consensusDAG{config, round} }

func (d consensusDAG) FindHeader(participant genesis.Participant) (certificate.Header, bool) {
	if d.config.IsActive(participant) {
		if headers := d.GetGraph().GetHeaders(participant); len(headers) > 0 {
			return headers[0], true
		}
	}
	return certificate.Header{}, false
}

func (d consensusDAG) GetHeight(participant genesis.Participant) uint32 {
	if creator, isFull := d.config.CreatorIndex(participant); isFull {
		return d.GetGraph().GetHeights()[creator]
	}
	return 0
}

func (d consensusDAG) FindEvent(participant genesis.Participant, sequence uint32) (certificate.EventClaim, bool) {
	if creator, isFull := d.config.CreatorIndex(participant); isFull {
		if event := d.GetGraph().GetEvent(creator, sequence); event != nil {
			return d.GetGraph().GetClaim(event), true
		}
	}
	return certificate.EventClaim{}, false
}
