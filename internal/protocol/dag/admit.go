package dag

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// dependencies is what a candidate lacks for admission.
type dependencies struct {
	// positions are absent first-branch events of creators that are not known to have forked.
	positions []position
	// events are absent events whose hash the candidate's signature covers. They are valid until the next admission.
	events []ID
	// needsHashes says that the digest does not match the parents that this node would choose.
	needsHashes bool
}

// needsFetch reports whether gossip alone cannot supply d.
func (d dependencies) needsFetch() bool { return d.needsHashes || len(d.events) > 0 }

// AddTrusted admits an envelope whose signatures need no check: an own event, or
// one from the WAL. All its parents must be admitted.
func (g *Graph) AddTrusted(envelope []byte) (*Event, error) {
	c, err := g.parse(envelope)
	if err != nil {
		return nil, err
	}
	if event := g.Find(c.ID); event != nil {
		return event, nil
	}
	if c.Ticket != nil && !c.Ticket.Proof.IsWellFormed() {
		return nil, fmt.Errorf("event %d of creator %d has a ticket whose proof does not decode", c.Sequence, c.Creator)
	}
	event, _, err := g.admit(c, nil)
	if event == nil && err == nil {
		err = fmt.Errorf("event %d of creator %d has an unknown parent", c.Sequence, c.Creator)
	}
	return event, err
}

// admit adds a candidate with verified signatures to the Graph. It returns
// exactly one of: the event, what the candidate lacks, or why it is invalid.
// Validity is a function of the event's hash alone. parentHashes is the verified preimage of c.parentDigest, or nil.
func (g *Graph) admit(c *candidate, parentHashes []byte) (*Event, dependencies, error) {
	var selfParent *Event
	if c.Sequence > 1 {
		id := ID{c.Creator, c.Sequence - 1, c.selfParentHash}
		if selfParent = g.Find(id); selfParent == nil {
			if g.heights[id.Creator] < id.Sequence && !g.IsForker(id.Creator) {
				return nil, dependencies{positions: []position{id.getPosition()}}, nil
			}
			return nil, dependencies{events: []ID{id}}, nil
		}
	}
	base := g.loadReferences(selfParent)
	absent, err := g.resolveParents(c, c.hints, parentHashes, base)
	if absent.needsHashes && len(c.hints) > 0 {
		// Any relay can add a false hint, which would otherwise cost a fetch.
		absent, err = g.resolveParents(c, nil, parentHashes, base)
	}
	if err != nil || len(absent.positions) > 0 || absent.needsFetch() {
		return nil, absent, err
	}
	event := &Event{
		ID: c.ID, SelfParent: selfParent, Index: int32(len(g.events)), envelope: c.envelope,
		FirstBranch: selfParent == g.GetTip(c.Creator), layerCount: int32(selfParent.GetLayerCount()), isWitness: c.flags&flagWitness != 0,
	}
	if event.isWitness {
		event.layerCount++
	}
	g.view.Reset()
	if selfParent != nil {
		g.view.Join(selfParent.View)
	}
	if err := g.checkNovelty(c, selfParent); err != nil {
		return nil, absent, err
	}
	for _, parent := range g.parents {
		if entry := base[parent.Creator]; (!parent.FirstBranch || entry&secondBranchBit != 0) && !g.descendsFrom(parent, entry) {
			return nil, absent, fmt.Errorf("the entry of creator %d changes branch", parent.Creator)
		}
		g.view.Join(parent.View)
	}
	if event.chain, err = g.extendChain(event, c); err != nil {
		return nil, absent, err
	}
	if event.verdicts, err = g.extendVerdicts(selfParent, c); err != nil {
		return nil, absent, err
	}
	var frontier Frontier
	if event.IsWitness() {
		frontier = g.frontier
		for creator, entry := range base {
			frontier[creator] = g.resolveReference(genesis.Creator(creator), entry)
		}
		for _, parent := range g.parents {
			frontier[parent.Creator] = parent
		}
		frontier[c.Creator] = event
		if layer := event.GetLayerCount() - 1; layer > 0 && frontier.CountWitnesses(layer-1) < g.Config.Quorum() {
			return nil, absent, fmt.Errorf("a witness of layer %d sees no quorum of layer %d", layer, layer-1)
		}
	}
	if g.SignatureCache != nil {
		g.SignatureCache.Work.EventCount++
	}
	g.insertEvent(event, c, base)
	g.observer.OnEvent(event, &c.Body, g.parents, frontier)
	return event, absent, nil
}

// resolveParents sets g.parents to the candidate's other-parents, or returns what is absent.
func (g *Graph) resolveParents(c *candidate, hints, parentHashes []byte, base []reference) (absent dependencies, err error) {
	g.parents, g.parentHashes = g.parents[:0], g.parentHashes[:0]
	if c.flags&flagParents == 0 {
		return absent, nil
	}
	positions, err := c.parents.decode(g.positions[:0], len(g.heights))
	if err != nil {
		return absent, err
	}
	g.positions = positions
	if c.parents.bitmap[c.Creator/8]>>(c.Creator%8)&1 != 0 {
		return absent, errors.New("an other-parent has the event's own creator")
	}
	if parentHashes != nil && len(parentHashes) != len(positions)*sha256.Size {
		return absent, fmt.Errorf("the digest covers %d bytes, but the bitmap names %d parents", len(parentHashes), len(positions))
	}
	// This pass reads only dense arrays, so an event that arrives before its parents costs little.
	for index := range positions {
		parent := &positions[index]
		parent.sequence += g.getSequence(base[parent.creator])
		if parent.sequence > g.heights[parent.creator] && !g.IsForker(genesis.Creator(parent.creator)) {
			absent.positions = append(absent.positions, *parent)
		}
	}
	if len(absent.positions) > 0 {
		return absent, nil
	}
	g.absentEvents = g.absentEvents[:0]
	for index, parent := range positions {
		creator, sequence := genesis.Creator(parent.creator), parent.sequence
		var hash []byte
		if parentHashes != nil {
			hash = parentHashes[index*sha256.Size:][:sha256.Size]
		} else if len(hints) > 0 && genesis.Creator(binary.BigEndian.Uint16(hints)) == creator {
			hash, hints = hints[2:hintSize], hints[hintSize:]
		}
		switch {
		case hash != nil:
			id := ID{creator, sequence, signing.Hash(hash)}
			g.parentHashes = append(g.parentHashes, hash...)
			if event := g.Find(id); event != nil {
				g.parents = append(g.parents, event)
			} else {
				g.absentEvents = append(g.absentEvents, id)
			}
		case sequence <= g.heights[creator]:
			event := g.firstBranches[sequence-1][creator]
			g.parents, g.parentHashes = append(g.parents, event), append(g.parentHashes, event.Hash[:]...)
		default:
			return dependencies{needsHashes: true}, nil
		}
	}
	// Unless the digest matches, a hint may be false, and nothing is fetched by its hash.
	if parentHashes == nil && signing.Sum(g.parentHashes) != c.parentDigest {
		return dependencies{needsHashes: true}, nil
	}
	return dependencies{events: g.absentEvents}, nil
}

// checkNovelty requires every item but the verdicts in the body to raise
// g.view, which is the self-parent's. This bounds what one chain can carry.
func (g *Graph) checkNovelty(c *candidate, selfParent *Event) error {
	isDeadlineOrCut := c.flags&flagDeadline != 0 && selfParent.GetDeadlineEvent() == nil || c.flags&flagWitness != 0 && selfParent.GetLayerCount() == 0
	for _, registration := range c.Registrations {
		if !g.MayCarry(selfParent, registration, isDeadlineOrCut) {
			return fmt.Errorf("the registration of participant %d may not follow that of the self-parent", registration.Participant)
		}
	}
	for _, header := range c.Headers {
		value := g.view.Get(lattice.Slot(header.Participant))
		if value.Level == lattice.Equivocation || value == (lattice.Value{Level: lattice.Accept, Variant: g.findVariant(header)}) {
			return fmt.Errorf("the header of participant %d adds nothing to the self-parent", header.Participant)
		}
	}
	for _, evidence := range c.Evidence {
		if g.view.Get(lattice.Slot(evidence.Participant)).Level == lattice.Equivocation {
			return fmt.Errorf("the evidence against participant %d adds nothing to the self-parent", evidence.Participant)
		}
	}
	if c.Ticket != nil && !g.IsSmallestTicket(&g.view.Vector, c.Ticket.Output()) {
		return errors.New("the ticket adds nothing to the self-parent")
	}
	if c.Change != nil {
		value := g.view.Get(g.Space.GetChangeSlot())
		if value.Level == lattice.Accept && g.getChangeRank(*c.Change) >= g.changes[value.Variant].rank {
			return fmt.Errorf("change %s adds nothing to the self-parent", c.Change.Digest(g.Config.NetworkID).Short())
		}
	}
	return nil
}

// extendChain returns event's chainState.
func (g *Graph) extendChain(event *Event, c *candidate) (*chainState, error) {
	previous := event.SelfParent.getChain()
	isWitness := c.flags&flagWitness != 0
	if !isWitness && int(c.Sequence)-event.GetLayerCount() > g.maxOrdinaryEvents {
		return nil, fmt.Errorf("the chain exceeds %d events that are not witnesses", g.maxOrdinaryEvents)
	}
	if c.flags&(flagWitness|flagDeadline) == 0 && c.DecisionSignature == nil {
		return previous, nil
	}
	chain := new(*previous)
	if isWitness {
		chain.witnesses = append(slices.Clip(chain.witnesses), event)
	}
	if chain.deadline == nil && c.flags&(flagWitness|flagDeadline) != 0 {
		chain.deadline = event
	}
	if g.requiresDeadlineFlag && (chain.deadline == event) != (c.flags&flagDeadline != 0) {
		return nil, errors.New("the deadline flag is repeated, or a witness precedes it")
	}
	if c.DecisionSignature != nil {
		if chain.hasSigned {
			return nil, errors.New("the chain has a second decision signature")
		}
		chain.hasSigned = true
	}
	return chain, nil
}

// insertEvent stores a valid event whose other-parents are g.parents, and completes its View.
func (g *Graph) insertEvent(event *Event, c *candidate, base []reference) {
	references := base
	if !event.FirstBranch || event.SelfParent == nil {
		references = slices.Clone(base)
	}
	g.ambiguousParents = g.ambiguousParents[:0]
	for _, parent := range g.parents {
		references[parent.Creator] = newReference(parent)
		if g.forkerCount > 0 && g.isAmbiguous(parent) {
			g.ambiguousParents = append(g.ambiguousParents, parent.Index)
		}
	}
	if len(g.ambiguousParents) > 0 {
		event.hintedParents = slices.Clone(g.ambiguousParents)
	}
	references[c.Creator] = newReference(event)
	g.events = append(g.events, event)
	if event.FirstBranch {
		if int(c.Sequence) > len(g.firstBranches) {
			g.firstBranches = append(g.firstBranches, make([]*Event, len(g.heights)))
		}
		g.firstBranches[c.Sequence-1][c.Creator] = event
		g.heights[c.Creator], g.tipReferences[c.Creator] = c.Sequence, references
	} else {
		g.secondBranches[c.Hash] = event
		g.cacheReferences(event, references)
	}
	for _, header := range c.Headers {
		g.view.JoinValue(lattice.Slot(header.Participant), g.registerHeader(header))
	}
	for _, evidence := range c.Evidence {
		g.view.JoinValue(lattice.Slot(evidence.Participant), lattice.Value{Level: lattice.Equivocation})
		g.registerEvidence(evidence)
	}
	if c.Change != nil {
		g.view.JoinValue(g.Space.GetChangeSlot(), g.registerChange(*c.Change))
	}
	if c.Ticket != nil {
		g.view.JoinValue(g.Space.GetSeedSlot(), g.registerTicket(c.Ticket.Output()))
	}
	for _, registration := range c.Registrations {
		g.view.JoinValue(g.Space.GetSessionSlot(registration.Participant), g.registerSession(registration))
	}
	event.View = g.view.Freeze()
	if !event.FirstBranch && !g.IsForker(c.Creator) {
		// The first event that leaves a branch has a sibling on that branch.
		g.registerFork(c, g.GetClaim(g.GetEvent(c.Creator, c.Sequence)))
	}
}
