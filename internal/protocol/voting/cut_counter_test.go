package voting

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// drawSubset returns each of slots with the given probability.
func (d *randomDAG) drawSubset(slots lattice.Bits, probability float64) lattice.Bits {
	subset := d.Space.NewBits()
	for slot := range slots.All() {
		if d.random.Float64() < probability {
			subset.Add(slot)
		}
	}
	return subset
}

// addEndorsingChain adds a new branch of creator, and returns its events by height, starting with nil.
func (d *randomDAG) addEndorsingChain(t *testing.T, creator genesis.Creator, length int, density float64) []*dag.Event {
	draft, chain := dag.Draft{Creator: creator}, []*dag.Event{nil}
	for slot := range d.GetEligible().All() {
		draft.Headers = append(draft.Headers, d.newHeader(slot, 0))
	}
	for range length {
		stripes := availability.StripeSet(1 + d.random.IntN(1<<d.StripeCount-1))
		draft.Endorsements = []dag.Endorsement{{Stripes: stripes, Participants: d.drawSubset(d.GetEligible(), density)}}
		draft.Endorsements[0].Participants.Add(0)
		event, err := d.AddTrusted(d.Sign(draft, d.network.Keys[creator]))
		if err != nil {
			t.Fatal(err)
		}
		chain, draft.SelfParent, draft.Headers = append(chain, event), event, nil
	}
	return chain
}

// selectEndorsed returns those of slots for which Layout.FindSufficientDepth finds a depth in every stripe.
func selectEndorsed(layout *availability.Layout, frontier dag.Frontier, slots lattice.Bits) lattice.Bits {
	endorsed := slots.Clone()
	for slot := range slots.All() {
		for stripe := range layout.GetStripeCount() {
			hasEndorsed := func(creator genesis.Creator) bool { return frontier[creator].GetEndorsed(stripe).Has(slot) }
			if _, isEnough := layout.FindSufficientDepth(stripe, hasEndorsed); !isEnough {
				endorsed.Remove(slot)
			}
		}
	}
	return endorsed
}

// Each creator has two branches that endorse other pieces, and a frontier has any event of either, or none.
func TestCutCounterMatchesTheDefinitionInEveryOrderOfCuts(t *testing.T) {
	const chainLength, cutCount = 5, 6
	var slotCount, endorsedCount, reusedCount int
	for seed := range uint64(*dagCount / 5) {
		random := rand.New(rand.NewPCG(seed, 0))
		creatorCount, density := []int{4, 7, 16, 40}[random.IntN(4)], 0.2+0.4*random.Float64()
		d := &randomDAG{random: random, network: testnetwork.New(creatorCount+70*random.IntN(2), creatorCount, func(file *genesis.File) {
			file.Name, file.Settings.Stripes = fmt.Sprint(seed), 1+random.IntN(4)
		})}
		d.replica = newReplica(d.network.Config, dag.NewSignatureCache())
		layout, chains := d.counter.common.layout, make([][2][]*dag.Event, creatorCount)
		for index := range 2 * creatorCount {
			chains[index/2][index%2] = d.addEndorsingChain(t, genesis.Creator(index/2), chainLength, density)
		}
		for trial := range 20 {
			var frontiers [cutCount]dag.Frontier
			var candidates, expected [cutCount]lattice.Bits
			maxLag := 1 + random.IntN(chainLength)
			for cut := range cutCount {
				for _, branches := range chains {
					frontiers[cut] = append(frontiers[cut], branches[random.IntN(12)/11][chainLength-random.IntN(1+random.IntN(1+maxLag))])
				}
				candidates[cut] = d.drawSubset(d.GetEligible(), 0.8)
				expected[cut] = selectEndorsed(layout, frontiers[cut], candidates[cut])
			}
			for range 3 {
				counter := newCutCounter(layout, d.Graph)
				for position, cut := range random.Perm(cutCount) {
					actual := candidates[cut].Clone()
					if counter.removeUnendorsed(frontiers[cut], actual); !slices.Equal(actual, expected[cut]) {
						t.Fatalf("seed %d, trial %d: the endorsed slots of cut %d are %x, expected %x", seed, trial, cut, actual, expected[cut])
					}
					slotCount, endorsedCount = slotCount+candidates[cut].Count(), endorsedCount+actual.Count()
					if position > 0 {
						reusedCount += selectEndorsed(layout, counter.common.frontier, actual).Count()
					}
				}
			}
		}
	}
	t.Logf("%d of %d slots are endorsed, %d of them in the common frontier of several cuts", endorsedCount, slotCount, reusedCount)
	if 20*min(slotCount-endorsedCount, endorsedCount-reusedCount, reusedCount) < slotCount {
		t.Error("each of the three classes of slots is expected to have a share of at least 5%")
	}
}
