package dag

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// Parameters determine which events are valid.
type Parameters struct {
	certificate.RoundContext
	StripeCount int
	// Tuning is optional.
	Tuning *timing.Parameters
	// SignatureCache is optional.
	SignatureCache *SignatureCache
}

// Observer receives what a Graph learns, in order. Its methods must not add anything to the Graph.
type Observer interface {
	// OnHeader reports the first header of a participant, before the event that carries it.
	OnHeader(header certificate.Header)
	// OnEvidence reports the first evidence that counts against a participant.
	OnEvidence(evidence certificate.Evidence)
	// OnFork reports the first proof that creator has forked in this round.
	OnFork(creator genesis.Creator, proof certificate.Evidence)
	// OnSigned reports a validly signed event from a peer that is not yet admitted.
	OnSigned(id ID)
	// OnEvent reports an admitted event and its other-parents. frontier is set for a witness only. The slices are valid during the call.
	OnEvent(event *Event, body *Body, parents []*Event, frontier Frontier)
}

// Graph is one round's DAG. It is not safe for concurrent use.
type Graph struct {
	Parameters
	Space *lattice.Space

	observer          Observer
	buffer            *Buffer // nil until NewBuffer
	eligible          lattice.Bits
	maxEnvelopeBytes  int
	maxOrdinaryEvents int
	// requiresDeadlineFlag says that deadline events have a flag and their own hash domain.
	requiresDeadlineFlag bool

	events []*Event
	// firstBranches is indexed by sequence-1, then creator, so that the parents of a witness lie in a few dense rows.
	firstBranches [][]*Event
	heights       []uint32
	// secondBranches holds every event that is not in firstBranches.
	secondBranches map[signing.Hash]*Event
	// tipReferences holds the frontier of each first branch's newest event. Other
	// frontiers are rebuilt from the encodings on demand, and some kept in referenceCache.
	tipReferences  [][]reference
	referenceCache map[*Event][]reference

	registry
	// verified holds the digests of the evidence, changes and tickets that passed verification.
	verified map[signing.Hash]struct{}
	// sharedCandidates maps envelopes to the results of parse. It is nil without a SignatureCache.
	sharedCandidates map[string]*candidate

	// Scratch space, reused across calls.
	absentEvents      []ID
	ambiguousParents  []int32
	hashInput         []byte
	hashPrefixLength  int
	parentHashes      []byte
	positions         []position
	replayedPositions []position
	parents           []*Event
	frontier          Frontier
	view              *lattice.Builder
	noReferences      []reference
}

// NewGraph returns an empty Graph.
func NewGraph(parameters Parameters, observer Observer) *Graph {
	config := parameters.Config
	creatorCount := len(config.FullNodes)
	g := &Graph{
		Parameters: parameters, observer: observer, requiresDeadlineFlag: config.Settings.Has(genesis.RuleSealing) && config.Settings.State == genesis.Running,
		maxEnvelopeBytes: GetMaxEnvelopeBytes(config), maxOrdinaryEvents: GetMaxOrdinaryEvents(config),
		heights:        make([]uint32, creatorCount),
		secondBranches: map[signing.Hash]*Event{}, verified: map[signing.Hash]struct{}{},
		tipReferences: make([][]reference, creatorCount), referenceCache: map[*Event][]reference{},
		frontier: make(Frontier, creatorCount), noReferences: make([]reference, creatorCount),
	}
	if g.SignatureCache != nil {
		g.verified, g.sharedCandidates = g.SignatureCache.verified, g.SignatureCache.getCandidates(parameters.RoundContext)
	}
	g.Space = lattice.NewSpace(len(config.Members), g.prefersVariant)
	g.registry = newRegistry(config, g.Space)
	g.view, g.eligible = g.Space.NewBuilder(), g.Space.NewBits()
	for index := range config.Members {
		if participant := genesis.Participant(index); config.IsActive(participant) && !g.Bans.IsBanned(participant, g.Round) {
			g.eligible.Add(lattice.Slot(index))
		}
	}
	g.hashInput = signing.NewMessage("event-content", config.NetworkID).Uint64(g.Round).Hash(g.PreviousDigest)
	g.hashPrefixLength = len(g.hashInput)
	return g
}

// GetEligible returns the participants that are in the roster and not banned. The caller must not modify the result.
func (g *Graph) GetEligible() lattice.Bits { return g.eligible }

// IsEligible reports whether participant is in the roster and not banned.
func (g *Graph) IsEligible(participant genesis.Participant) bool {
	return g.Config.IsActive(participant) && g.eligible.Has(lattice.Slot(participant))
}

// GetEvents returns all admitted events in a topological order. It only grows at its end.
func (g *Graph) GetEvents() []*Event { return g.events }

// GetHeights returns the length of each creator's first branch. The Graph updates the result in place.
func (g *Graph) GetHeights() []uint32 { return g.heights }

// GetEvent returns the event at sequence on creator's first branch, or nil.
func (g *Graph) GetEvent(creator genesis.Creator, sequence uint32) *Event {
	if creator < 0 || int(creator) >= len(g.heights) || sequence-1 >= g.heights[creator] {
		return nil
	}
	return g.firstBranches[sequence-1][creator]
}

// GetTip returns the newest event of creator's first branch, or nil.
func (g *Graph) GetTip(creator genesis.Creator) *Event {
	return g.GetEvent(creator, g.heights[creator])
}

// Find returns the admitted event with the given ID on any branch, or nil.
func (g *Graph) Find(id ID) *Event {
	if event := g.GetEvent(id.Creator, id.Sequence); event != nil && event.Hash == id.Hash {
		return event
	}
	if event := g.secondBranches[id.Hash]; event != nil && event.ID == id {
		return event
	}
	return nil
}

// reference is a frontier entry in four bytes: a sequence on the first branch
// (0 for none), or secondBranchBit plus an index into Graph.events.
type reference uint32

const secondBranchBit reference = 1 << 31

func newReference(event *Event) reference {
	if event.FirstBranch {
		return reference(event.Sequence)
	}
	return secondBranchBit | reference(event.Index)
}

func (g *Graph) resolveReference(creator genesis.Creator, entry reference) *Event {
	if entry&secondBranchBit != 0 {
		return g.events[entry&^secondBranchBit]
	}
	return g.GetEvent(creator, uint32(entry))
}

func (g *Graph) getSequence(entry reference) uint32 {
	if entry&secondBranchBit != 0 {
		return g.events[entry&^secondBranchBit].Sequence
	}
	return uint32(entry)
}

// loadReferences returns the frontier of event, which may be nil. The result is
// shared, and valid until the next admission.
func (g *Graph) loadReferences(event *Event) []reference {
	if event == nil {
		return g.noReferences
	}
	if event == g.GetTip(event.Creator) {
		return g.tipReferences[event.Creator]
	}
	if references := g.referenceCache[event]; references != nil {
		return references
	}
	references := make([]reference, len(g.heights))
	var chain []*Event
	for ancestor := event; ancestor != nil && copy(references, g.referenceCache[ancestor]) == 0; ancestor = ancestor.SelfParent {
		chain = append(chain, ancestor)
	}
	for _, ancestor := range slices.Backward(chain) {
		g.replayedPositions = g.decodeAdmittedParents(ancestor, g.replayedPositions[:0])
		for _, parent := range g.replayedPositions {
			references[parent.creator] = reference(g.getSequence(references[parent.creator]) + parent.sequence)
		}
		for _, index := range ancestor.hintedParents {
			references[g.events[index].Creator] = newReference(g.events[index])
		}
	}
	references[event.Creator] = newReference(event)
	g.cacheReferences(event, references)
	return references
}

const maxCachedFrontiers = 256

func (g *Graph) cacheReferences(event *Event, references []reference) {
	if len(g.referenceCache) >= maxCachedFrontiers {
		clear(g.referenceCache)
	}
	g.referenceCache[event] = references
}

func (g *Graph) decodeAdmittedParents(event *Event, result []position) []position {
	result, err := g.getContent(event).parents.decode(result, len(g.heights))
	if err != nil {
		panic(fmt.Sprintf("decode the parents of admitted event %d of creator %d: %v", event.Sequence, event.Creator, err))
	}
	return result
}

// GetFrontier returns what event sees. A nil event sees nothing.
func (g *Graph) GetFrontier(event *Event) Frontier {
	frontier := make(Frontier, len(g.heights))
	for creator, entry := range g.loadReferences(event) {
		frontier[creator] = g.resolveReference(genesis.Creator(creator), entry)
	}
	return frontier
}

// GetParents returns event's other-parents in ascending order of creator.
func (g *Graph) GetParents(event *Event) []*Event {
	references := g.loadReferences(event)
	var parents []*Event
	for _, parent := range g.decodeAdmittedParents(event, nil) {
		parents = append(parents, g.resolveReference(genesis.Creator(parent.creator), references[parent.creator]))
	}
	return parents
}

// SelectParents returns the other-parents with which creator's next event after
// selfParent sees target, omitting the entries that cannot advance to it.
func (g *Graph) SelectParents(creator genesis.Creator, selfParent *Event, target Frontier) []*Event {
	var parents []*Event
	for other, entry := range g.loadReferences(selfParent) {
		if parent := target[other]; genesis.Creator(other) != creator && parent.GetHeight() > g.getSequence(entry) && g.descendsFrom(parent, entry) {
			parents = append(parents, parent)
		}
	}
	return parents
}

// ReduceParents drops the other-parents that add nothing to an event's view: first those of leading creators, whose events
// other nodes may admit late, and then the oldest ones. A witness must not use it, because a witness counts events and not only
// its view.
func (g *Graph) ReduceParents(selfParent *Event, parents []*Event) []*Event {
	g.view.Reset()
	if selfParent != nil {
		g.view.Join(selfParent.View)
	}
	slices.SortFunc(parents, func(first, second *Event) int { return cmp.Compare(second.Index, first.Index) })
	var kept []*Event
	for _, isLeading := range [...]bool{false, true} {
		for _, parent := range parents {
			if g.IsLeading(parent.Creator) == isLeading && g.view.Raise(parent.View) {
				kept = append(kept, parent)
			}
		}
	}
	slices.SortFunc(kept, func(first, second *Event) int { return cmp.Compare(first.Creator, second.Creator) })
	return kept
}

// descendsFrom reports whether entry, which has a lower sequence, is on event's self-parent chain.
func (g *Graph) descendsFrom(event *Event, entry reference) bool {
	sequence := g.getSequence(entry)
	for ; event.GetHeight() > sequence; event = event.SelfParent {
		if event.FirstBranch {
			return entry&secondBranchBit == 0
		}
	}
	return event == nil || newReference(event) == entry
}
