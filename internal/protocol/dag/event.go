// Package dag holds one round's event DAG: the event format, the validity
// rules, and the buffer that admits events after their parents. It is
// deterministic and does no I/O. docs/internals/protocol.md specifies the bytes and rules.
package dag

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// ID identifies an event. Creator is an index into genesis.Config.FullNodes,
// and Sequence starts at 1. Hash does not cover the signature.
type ID struct {
	Creator  genesis.Creator
	Sequence uint32
	Hash     signing.Hash
}

// Event is an admitted event. It is immutable. It keeps its encoding and no
// per-creator array, so that a DAG of 216,000 events fits in memory.
type Event struct {
	ID
	// View is what the event and its ancestors carry: Accept for exactly one
	// header of a participant, Equivocation for two or for evidence.
	View *lattice.Vector
	// Index is the event's index in Graph.Events.
	Index int32
	// layerCount and isWitness repeat what chain holds. Admitting a witness reads them for n events.
	layerCount int32
	isWitness  bool
	// FirstBranch is true if the event is on the first chain of its creator that this node admitted.
	FirstBranch bool
	SelfParent  *Event

	chain    *chainState
	verdicts *chainVerdicts
	envelope []byte // without hints
	// hintedParents holds the Index of each other-parent that was ambiguous at admission, which includes all on second branches.
	hintedParents []int32
}

// chainState accumulates an event and its self-ancestors. An event that changes
// none of it shares its self-parent's.
type chainState struct {
	witnesses []*Event // by layer
	deadline  *Event   // the first deadline event or cut
	hasSigned bool
}

var emptyChain = &chainState{}

func (e *Event) getChain() *chainState {
	if e == nil {
		return emptyChain
	}
	return e.chain
}

// The following methods describe the self-parent chain that ends in e. They
// accept a nil Event, which is the empty chain.

// GetHeight returns the number of events in the chain.
func (e *Event) GetHeight() uint32 {
	if e == nil {
		return 0
	}
	return e.Sequence
}

// GetLayerCount returns the number of witnesses in the chain.
func (e *Event) GetLayerCount() int {
	if e == nil {
		return 0
	}
	return int(e.layerCount)
}

// GetWitness returns the chain's witness of layer, or nil.
func (e *Event) GetWitness(layer int) *Event {
	switch count := e.GetLayerCount(); {
	case layer >= count:
		return nil
	case layer == count-1 && e.isWitness:
		return e
	}
	return e.chain.witnesses[layer]
}

// IsWitness reports whether e itself is a witness. Its layer is then LayerCount()-1.
func (e *Event) IsWitness() bool { return e != nil && e.isWitness }

// GetDeadlineEvent returns the chain's first deadline event or cut, or nil.
func (e *Event) GetDeadlineEvent() *Event { return e.getChain().deadline }

// GetPeriodRequest returns the period exponent that the chain's deadline event requests, or 0.
func (e *Event) GetPeriodRequest() uint8 {
	if deadline := e.GetDeadlineEvent(); deadline != nil {
		return deadline.envelope[contentOffset] & periodRequestMask >> periodRequestShift
	}
	return 0
}

// GetEndorsed returns the participants whose piece of stripe the chain endorses, or nil.
func (e *Event) GetEndorsed(stripe int) lattice.Bits {
	return FindEndorsed(e.getVerdicts().endorsed, stripe)
}

// FindEndorsed is Event.GetEndorsed for a result of Event.GetEndorsements.
func FindEndorsed(endorsements []Endorsement, stripe int) lattice.Bits {
	for _, endorsement := range endorsements {
		if endorsement.Stripes.Contains(stripe) {
			return endorsement.Participants
		}
	}
	return nil
}

// GetEndorsements returns all that the chain endorses, as entries with disjoint stripes. The caller must not modify them.
func (e *Event) GetEndorsements() []Endorsement { return e.getVerdicts().endorsed }

// GetEndorsedStripes returns the stripes of GetEndorsements.
func (e *Event) GetEndorsedStripes() availability.StripeSet { return e.getVerdicts().endorsedStripes }

// GetEndorsingEventCount returns the number of the chain's events that carry endorsements or approvals.
func (e *Event) GetEndorsingEventCount() int { return int(e.getVerdicts().endorsingEventCount) }

// GetVerdictEventCount returns the number of the chain's events that carry endorsements, approvals or refusals.
func (e *Event) GetVerdictEventCount() int { return int(e.getVerdicts().verdictEventCount) }

// GetApproved returns the participants whose update the chain approves, or nil.
func (e *Event) GetApproved() lattice.Bits { return e.getVerdicts().approved }

// GetRefused returns the participants whose update the chain refuses, or nil.
func (e *Event) GetRefused() lattice.Bits { return e.getVerdicts().refused }

// HasSignedDecision reports whether the chain carries a signature of a decision statement.
func (e *Event) HasSignedDecision() bool { return e.getChain().hasSigned }

// GetSize returns the length of the event's envelope without hints.
func (e *Event) GetSize() int { return len(e.envelope) }

// Frontier holds, per creator, the newest event that an event sees, or nil.
type Frontier []*Event

// CountWitnesses returns the number of witnesses of layer that the frontier sees.
func (f Frontier) CountWitnesses(layer int) int {
	count := 0
	for _, event := range f {
		if event.GetLayerCount() > layer {
			count++
		}
	}
	return count
}
