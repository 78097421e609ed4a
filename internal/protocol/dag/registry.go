package dag

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// registry holds the verified headers, evidence and changes that a node knows,
// from any branch or from outside the DAG. It numbers the variants of each slot.
type registry struct {
	known         *lattice.Builder
	headers       [][]certificate.Header // by participant, then variant
	evidence      []*certificate.Evidence
	forkProofs    []*certificate.Evidence // by creator
	forkerCount   int
	changes       []registeredChange                                 // by variant
	ticketOutputs []signing.Hash                                     // by variant
	registrations map[genesis.Participant][]certificate.Registration // by variant
}

type registeredChange struct {
	certificate.Change
	digest signing.Hash
	rank   string
}

func newRegistry(config *genesis.Config, space *lattice.Space) registry {
	return registry{
		known: space.NewBuilder(), headers: make([][]certificate.Header, len(config.Members)),
		evidence: make([]*certificate.Evidence, len(config.Members)), forkProofs: make([]*certificate.Evidence, len(config.FullNodes)),
		registrations: map[genesis.Participant][]certificate.Registration{},
	}
}

// GetKnown returns the join of everything that the node knows, tickets and registrations aside, in the form of Event.View.
// The Graph updates it in place.
func (g *Graph) GetKnown() *lattice.Builder { return g.known }

// GetHeaders returns participant's known headers, indexed by variant.
func (g *Graph) GetHeaders(participant genesis.Participant) []certificate.Header {
	return g.headers[participant]
}

// GetEvidence returns the first known evidence that counts against participant, or nil.
func (g *Graph) GetEvidence(participant genesis.Participant) *certificate.Evidence {
	return g.evidence[participant]
}

// GetForkProof returns the proof that creator has forked in this round, or nil.
func (g *Graph) GetForkProof(creator genesis.Creator) *certificate.Evidence {
	return g.forkProofs[creator]
}

// IsForker reports whether creator is known to have forked in this round.
func (g *Graph) IsForker(creator genesis.Creator) bool { return g.forkProofs[creator] != nil }

// isAmbiguous reports whether a known fork allows other nodes to hold a different event at event's sequence.
func (g *Graph) isAmbiguous(event *Event) bool {
	proof := g.forkProofs[event.Creator]
	return proof != nil && (!event.FirstBranch || event.Sequence >= proof.Events[0].Sequence)
}

// GetChange returns the change with the given variant of the change slot.
func (g *Graph) GetChange(variant int) certificate.Change { return g.changes[variant].Change }

func (g *Graph) prefersVariant(slot lattice.Slot, first, second int) bool {
	if slot == g.Space.GetPeriodSlot() {
		return first > second
	}
	if slot > g.Space.GetSeedSlot() {
		variants := g.registrations[genesis.Participant(slot-g.Space.GetSessionSlot(0))]
		return variants[first].Compare(variants[second]) > 0
	}
	if slot == g.Space.GetSeedSlot() {
		return bytes.Compare(g.ticketOutputs[first][:], g.ticketOutputs[second][:]) < 0
	}
	return g.changes[first].rank < g.changes[second].rank
}

func (g *Graph) checkHeaderRound(header certificate.Header) error {
	if header.Round != g.Round {
		return fmt.Errorf("the header of participant %d is for round %d, expected %d", header.Participant, header.Round, g.Round)
	}
	if state := g.Config.Settings.State; state != genesis.Running {
		return fmt.Errorf("round %d takes no header: the network is %s", g.Round, state)
	}
	if g.Config.Weight(header.Participant) == 0 {
		return fmt.Errorf("round %d takes no header of participant %d, which has no weight", g.Round, header.Participant)
	}
	return nil
}

// AddHeader verifies and registers a header from outside the DAG. A second header of a participant yields evidence.
func (g *Graph) AddHeader(header certificate.Header) error {
	if err := g.checkHeaderRound(header); err != nil {
		return err
	}
	if !g.IsEligible(header.Participant) {
		return fmt.Errorf("participant %d is banned or not in the roster in round %d", header.Participant, g.Round)
	}
	if !slices.Contains(g.headers[header.Participant], header) {
		if err := header.Verify(g.Config); err != nil {
			return err
		}
		g.registerStandaloneHeader(header)
	}
	return nil
}

// registerStandaloneHeader registers a header that no admitted event carries. It keeps at most two per participant.
func (g *Graph) registerStandaloneHeader(header certificate.Header) {
	if len(g.headers[header.Participant]) < 2 {
		g.registerHeader(header)
	}
}

func (g *Graph) findVariant(header certificate.Header) int {
	return slices.IndexFunc(g.headers[header.Participant], header.SameContent)
}

func (g *Graph) registerHeader(header certificate.Header) lattice.Value {
	value := lattice.Value{Level: lattice.Accept, Variant: g.findVariant(header)}
	if value.Variant >= 0 {
		return value
	}
	headers := append(g.headers[header.Participant], header)
	g.headers[header.Participant], value.Variant = headers, len(headers)-1
	g.known.JoinValue(lattice.Slot(header.Participant), value)
	if value.Variant == 0 {
		g.observer.OnHeader(header)
	} else {
		g.registerEvidence(certificate.NewHeaderEvidence(headers[0], header))
	}
	return value
}

// AddEvidence verifies and registers evidence of this round or an earlier one.
// Evidence that cannot punish its participant again has no effect on the table.
func (g *Graph) AddEvidence(evidence certificate.Evidence) error {
	if evidence.Round > g.Round || !g.Config.IsActive(evidence.Participant) {
		return fmt.Errorf("evidence of round %d against participant %d does not apply to round %d",
			evidence.Round, evidence.Participant, g.Round)
	}
	if _, isNewFork := g.findNewForker(evidence); !isNewFork && g.evidence[evidence.Participant] != nil {
		return nil
	}
	if err := g.verifyEvidence(evidence); err != nil {
		return err
	}
	g.registerEvidence(evidence)
	return nil
}

func (g *Graph) findNewForker(evidence certificate.Evidence) (genesis.Creator, bool) {
	creator, isFull := g.Config.CreatorIndex(evidence.Participant)
	return creator, isFull && len(evidence.Events) > 0 && evidence.Round == g.Round && !g.IsForker(creator)
}

func (g *Graph) registerEvidence(evidence certificate.Evidence) {
	if creator, isNewFork := g.findNewForker(evidence); isNewFork {
		g.forkProofs[creator] = &evidence
		g.forkerCount++
		g.observer.OnFork(creator, evidence)
		if g.buffer != nil {
			g.buffer.handleFork(creator)
		}
	}
	if g.evidence[evidence.Participant] == nil && g.Bans.CountsEvidence(evidence, g.Round) {
		g.evidence[evidence.Participant] = &evidence
		if g.IsEligible(evidence.Participant) {
			g.known.JoinValue(lattice.Slot(evidence.Participant), lattice.Value{Level: lattice.Equivocation})
		}
		g.observer.OnEvidence(evidence)
	}
}

// AddChange verifies and registers a change that a quorum has approved.
func (g *Graph) AddChange(change certificate.Change) error {
	if err := g.verifyChange(change); err != nil {
		return err
	}
	g.registerChange(change)
	return nil
}

// getChangeRank parses the amendment only of a change that is not registered.
func (g *Graph) getChangeRank(change certificate.Change) string {
	digest := change.Digest(g.Config.NetworkID)
	if variant := slices.IndexFunc(g.changes, func(known registeredChange) bool { return known.digest == digest }); variant >= 0 {
		return g.changes[variant].rank
	}
	return change.Rank(g.Config)
}

func (g *Graph) registerChange(change certificate.Change) lattice.Value {
	digest := change.Digest(g.Config.NetworkID)
	variant := slices.IndexFunc(g.changes, func(known registeredChange) bool { return known.digest == digest })
	if variant < 0 {
		change.Approvals.Signatures = slices.Clone(change.Approvals.Signatures)
		variant, g.changes = len(g.changes), append(g.changes, registeredChange{change, digest, change.Rank(g.Config)})
	}
	value := lattice.Value{Level: lattice.Accept, Variant: variant}
	g.known.JoinValue(g.Space.GetChangeSlot(), value)
	return value
}

// GetForkerCount returns the number of creators that are known to have forked.
func (g *Graph) GetForkerCount() int { return g.forkerCount }

// IncludesHonestCreator reports whether every set of count creators that are not known forkers includes an honest one.
func (g *Graph) IncludesHonestCreator(count int) bool {
	return count > 0 && count+g.forkerCount > g.Config.FaultBound()
}
