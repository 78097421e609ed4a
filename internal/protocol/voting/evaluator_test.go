package voting

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

var dagCount = flag.Int("dags", 150, "number of random DAGs")

// replica is a Graph with its Evaluator.
type replica struct {
	*dag.Graph
	*Evaluator
}

func newReplica(config *genesis.Config, cache *dag.SignatureCache) *replica {
	r := &replica{}
	context := certificate.NewFirstRoundContext(config)
	layout := availability.NewRoundLayout(context)
	r.Graph = dag.NewGraph(dag.Parameters{RoundContext: context, StripeCount: layout.GetStripeCount(), SignatureCache: cache}, r)
	r.Evaluator = NewEvaluator(r.Graph, layout)
	return r
}

func (r *replica) OnHeader(certificate.Header)                  {}
func (r *replica) OnEvidence(certificate.Evidence)              {}
func (r *replica) OnFork(genesis.Creator, certificate.Evidence) {}
func (r *replica) OnSigned(dag.ID)                              {}
func (r *replica) OnEvent(event *dag.Event, _ *dag.Body, _ []*dag.Event, frontier dag.Frontier) {
	if event.IsWitness() {
		r.AddWitness(event, frontier)
	}
}

// translate replaces a local variant number by its hash.
func (r *replica) translate(slot lattice.Slot, value lattice.Value) naiveValue {
	switch {
	case value.Level != lattice.Accept:
		return naiveValue{level: value.Level}
	case slot == r.Space.GetPeriodSlot():
		return rankExponent(value.Variant)
	case slot > r.Space.GetSeedSlot():
		view := r.Space.NewBuilder()
		view.Set(slot, value)
		registration, _ := r.FindRegistration(&view.Vector, genesis.Participant(slot-r.Space.GetSessionSlot(0)))
		return rankRegistration(registration)
	case slot == r.Space.GetSeedSlot():
		return naiveValue{value.Level, r.GetTicketOutput(value.Variant)}
	case slot == r.Space.GetChangeSlot():
		return naiveValue{value.Level, r.GetChange(value.Variant).Digest(r.Config.NetworkID)}
	}
	return naiveValue{value.Level, r.GetHeaders(genesis.Participant(slot))[value.Variant].PayloadHash}
}

// randomDAG has arbitrary valid parents and bodies, and f creators that fork.
type randomDAG struct {
	*replica
	network testnetwork.Network
	random  *rand.Rand
	// slots are the participants that publish, the change slot, the seed slot and two session slots. The test adds the period slot.
	slots     []int
	byCreator [][]*dag.Event
	naive     []*naiveEvent // by Event.Index
}

func newRandomDAG(t *testing.T, seed uint64) *randomDAG {
	random := rand.New(rand.NewPCG(seed, 0))
	creatorCount := 4 + random.IntN(1+random.IntN(7))
	labCount := []int{creatorCount + 2, 62, 63, 64, 70}[random.IntN(5)]
	d := &randomDAG{random: random, slots: []int{0, 1, 2, 3, labCount - 2, labCount - 1, labCount, labCount + 1, labCount + 2, 2*labCount + 1}, byCreator: make([][]*dag.Event, creatorCount)}
	d.network = testnetwork.New(labCount, creatorCount, func(file *genesis.File) {
		file.Name, file.Settings.Stripes = fmt.Sprint(seed), 1+random.IntN(3)
		if seed >= uint64(*dagCount) {
			file.Settings.ProtocolVersion = 1
		} else if seed%5 == 0 {
			file.Settings.ProtocolVersion = 2
		}
	})
	d.replica = newReplica(d.network.Config, dag.NewSignatureCache())
	for step := range 28 * creatorCount {
		d.addRandomEvent(t, step > 3*creatorCount)
	}
	return d
}

func (d *randomDAG) pickRecent(events []*dag.Event) *dag.Event {
	if index := len(events) - 1 - d.random.IntN(1+d.random.IntN(3)); index >= 0 {
		return events[index]
	}
	return nil
}

func (d *randomDAG) newHeader(slot lattice.Slot, variant int) certificate.Header {
	header := certificate.Header{Participant: genesis.Participant(slot), Round: 1, PayloadHash: signing.Sum(fmt.Append(nil, slot, variant))}
	return header.Sign(d.Config.NetworkID, d.network.Keys[slot])
}

func (d *randomDAG) drawBody(draft dag.Draft, mayCut bool) dag.Body {
	var body dag.Body
	switch slot := d.slots[d.random.IntN(len(d.slots))]; {
	case lattice.Slot(slot) > d.Space.GetSeedSlot():
		if participant := slot - int(d.Space.GetSessionSlot(0)); d.Config.Settings.Has(genesis.RuleSessions) {
			registration := certificate.Registration{
				Participant: genesis.Participant(participant), Round: 1, Generation: d.random.Uint32N(3), Session: certificate.Session(d.random.IntN(3)),
			}
			body.Registrations = []certificate.Registration{registration.Sign(d.Config.NetworkID, d.network.Keys[participant])}
		}
	case lattice.Slot(slot) == d.Space.GetSeedSlot():
		if mayCut && d.Config.Settings.Has(genesis.RuleSeed) {
			body.Ticket = new(d.NewTicket(genesis.Participant(draft.Creator), d.network.Keys[draft.Creator]))
		}
	case mayCut && d.random.IntN(3) > 0:
	case lattice.Slot(slot) == d.Space.GetChangeSlot() && mayCut:
		body.Change = &certificate.Change{ConfigDigest: d.Config.Digest, Amendment: fmt.Sprintf("[settings]\nban_rounds = %d\n", 1+d.random.IntN(5))}
		body.Change.Approvals = d.network.Certify(body.Change.Message(d.Config.NetworkID))
	case slot == 0 && mayCut:
		body.Evidence = []certificate.Evidence{certificate.NewHeaderEvidence(d.newHeader(0, 0), d.newHeader(0, 1))}
	case slot == 1 && mayCut:
		body.Headers = []certificate.Header{d.newHeader(1, d.random.IntN(5))}
	case lattice.Slot(slot) != d.Space.GetChangeSlot() && (mayCut || slot != 1):
		body.Headers = []certificate.Header{d.newHeader(lattice.Slot(slot), 0)}
	}
	if draft.SelfParent != nil && draft.SelfParent.GetLayerCount() == 0 {
		endorsement := dag.Endorsement{Stripes: d.counter.common.layout.GetStripes() & availability.StripeSet(d.random.Uint64()|d.random.Uint64()), Participants: d.Space.NewBits()}
		for slot := range draft.SelfParent.View.AtLeast(lattice.Accept).All() {
			if slot < d.Space.GetChangeSlot() && d.random.IntN(4) > 0 {
				endorsement.Participants.Add(slot)
			}
		}
		body.Endorsements = []dag.Endorsement{endorsement}
		if d.random.IntN(4) > 0 {
			body.Approvals = draft.SelfParent.View.AtLeast(lattice.Accept).Intersect(d.GetEligible())
		}
	}
	return body
}

func (d *randomDAG) addRandomEvent(t *testing.T, mayCut bool) {
	creator := d.random.IntN(len(d.byCreator))
	draft := dag.Draft{Creator: genesis.Creator(creator), SelfParent: d.GetTip(genesis.Creator(creator))}
	if creator < d.Config.FaultBound() && d.random.IntN(2) == 0 {
		draft.SelfParent = d.pickRecent(d.byCreator[creator])
	}
	target := make(dag.Frontier, len(d.byCreator))
	for other := range target {
		if d.random.IntN(3) > 0 {
			target[other] = d.pickRecent(d.byCreator[other])
		}
	}
	draft.Parents, draft.Witness = d.SelectParents(genesis.Creator(creator), draft.SelfParent, target), mayCut && d.random.IntN(5) > 0
	if draft.SelfParent.GetLayerCount() == 0 {
		draft.Body = d.drawBody(draft, mayCut)
	}
	draft.Deadline = !draft.Witness && draft.SelfParent.GetDeadlineEvent() == nil && d.random.IntN(3) == 0
	if d.Config.Settings.Has(genesis.RulePeriodRequests) {
		draft.PeriodRequest = uint8(creator+len(d.naive)) % (certificate.MaxPeriodExponent + 1)
	}
	naive := &naiveEvent{creator: genesis.Creator(creator), layer: -1, isDeadline: draft.Deadline, periodRequest: int(draft.PeriodRequest), body: draft.Body, votes: map[int]naiveValue{}}
	if draft.SelfParent != nil {
		naive.selfParent = d.naive[draft.SelfParent.Index]
	}
	for _, parent := range draft.Parents {
		naive.parents = append(naive.parents, d.naive[parent.Index])
	}
	if draft.Witness {
		naive.layer = draft.SelfParent.GetLayerCount()
	}
	event, err := d.AddTrusted(d.Sign(draft, d.network.Keys[creator]))
	if naive.layer > 0 && (err == nil) != (len(naive.listSeenWitnesses(naive.layer-1)) >= d.Config.Quorum()) {
		t.Fatalf("a witness of layer %d that sees %d witnesses has error %v", naive.layer, len(naive.listSeenWitnesses(naive.layer-1)), err)
	}
	if err == nil && int(event.Index) == len(d.naive) {
		d.byCreator[creator], d.naive = append(d.byCreator[creator], event), append(d.naive, naive)
	}
}

// replay delivers the events in a random order, and answers the replica's requests.
func (d *randomDAG) replay(t *testing.T, cache *dag.SignatureCache) *replica {
	replayed := newReplica(d.Config, cache)
	buffer, now := dag.NewBuffer(replayed.Graph), time.Duration(0)
	for _, index := range d.random.Perm(len(d.GetEvents())) {
		if receipt := buffer.Add(now, []dag.Batch{{Envelopes: [][]byte{d.GetEnvelope(d.GetEvents()[index])}}})[0]; receipt.Invalid > 0 {
			t.Fatalf("event %d is invalid in another order", index)
		}
	}
	for ; buffer.Len() > 0; now += 50 * time.Millisecond {
		for _, request := range buffer.Tick(now, now) {
			reply, _, err := d.Serve(request.Body)
			if receipt := buffer.AddReply(now, 0, reply); err != nil || receipt.Invalid > 0 {
				t.Fatalf("reply has %d invalid events, error %v", receipt.Invalid, err)
			}
		}
	}
	for creator := d.Config.FaultBound(); creator < len(d.byCreator); creator++ {
		if replayed.GetHeights()[creator] != d.GetHeights()[creator] {
			t.Fatalf("creator %d, which does not fork, has height %d after the replay, expected %d", creator, replayed.GetHeights()[creator], d.GetHeights()[creator])
		}
	}
	return replayed
}

func TestEvaluatorMatchesNaiveRulesInEveryArrivalOrder(t *testing.T) {
	voteCount, decisionCounts := 0, map[lattice.Level]int{}
	// The seeds from dagCount on have protocol version 1.
	for seed := range uint64(*dagCount + *dagCount/5) {
		d := newRandomDAG(t, seed)
		rules := naiveRules{config: d.Config, layout: d.counter.common.layout, round: 1}
		// Replicas with one SignatureCache share the accumulated verdicts of each event. The last one computes its own.
		for _, r := range []*replica{d.replica, d.replay(t, d.SignatureCache), d.replay(t, dag.NewSignatureCache())} {
			for _, slot := range append(slices.Clone(d.slots), int(d.Space.GetPeriodSlot())) {
				for _, event := range r.GetEvents() {
					if !event.IsWitness() {
						continue
					}
					voteCount++
					if actual, expected := r.translate(lattice.Slot(slot), r.Vote(event).Get(lattice.Slot(slot))), rules.getVote(d.naive[d.Find(event.ID).Index], lattice.Slot(slot)); actual != expected {
						t.Fatalf("seed %d: layer %d of creator %d votes %v in slot %d, expected %v", seed, event.GetLayerCount()-1, event.Creator, actual, slot, expected)
					}
				}
				decisions, decided := rules.listDecisions(d.naive, lattice.Slot(slot)), r.translate(lattice.Slot(slot), r.GetDecided().Get(lattice.Slot(slot)))
				if len(decisions) > 1 || decided != noStrongValue && !slices.Contains(decisions, decided) {
					t.Fatalf("seed %d: agreement: slot %d is decided as %v, and the whole DAG decides %v", seed, slot, decided, decisions)
				}
				honest := slices.DeleteFunc(slices.Clone(d.naive), func(event *naiveEvent) bool { return int(event.creator) < d.Config.FaultBound() })
				if decided == noStrongValue && len(rules.listDecisions(honest, lattice.Slot(slot))) > 0 {
					t.Fatalf("seed %d: slot %d is undecided although the honest witnesses decide it", seed, slot)
				}
				decisionCounts[decided.level]++
			}
		}
	}
	t.Logf("compared %d votes; decisions by level: %v", voteCount, decisionCounts)
	if len(decisionCounts) != int(lattice.Undefined)+1 {
		t.Errorf("the random DAGs reach only the levels %v", decisionCounts)
	}
}
