package voting

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// Each creator has two branches that endorse other pieces, and a frontier has any event of either.
func TestCutCounterMatchesAFreshCountOfEachFrontier(t *testing.T) {
	const creatorCount, chainLength = 16, 5
	random := rand.New(rand.NewPCG(1, 0))
	d := &randomDAG{network: testnetwork.New(creatorCount, creatorCount, func(file *genesis.File) { file.Settings.Stripes = 4 })}
	d.replica = newReplica(d.network.Config, dag.NewSignatureCache())
	layout, chains := d.counter.common.layout, make([][2][]*dag.Event, creatorCount)
	for index := range 2 * creatorCount {
		draft := dag.Draft{Creator: genesis.Creator(index / 2)}
		for slot := range d.GetEligible().All() {
			draft.Headers = append(draft.Headers, d.newHeader(slot, 0))
		}
		for range chainLength {
			draft.Endorsements = []dag.Endorsement{{Stripes: availability.StripeSet(1 + random.IntN(15)), Participants: d.Space.NewBits()}}
			draft.Endorsements[0].Participants[0] = d.GetEligible()[0]&random.Uint64()&random.Uint64() | 1
			event, err := d.AddTrusted(d.Sign(draft, d.network.Keys[draft.Creator]))
			if err != nil {
				t.Fatal(err)
			}
			chains[index/2][index%2], draft.SelfParent, draft.Headers = append(chains[index/2][index%2], event), event, nil
		}
	}
	unendorsedCount, slotCount := 0, 0
	for trial := range 500 {
		counter := newCutCounter(layout, d.Graph)
		for range 6 {
			frontier := make(dag.Frontier, creatorCount)
			for creator := range frontier {
				frontier[creator] = chains[creator][random.IntN(8)/7][chainLength-1-random.IntN(1+random.IntN(chainLength))]
			}
			actual, expected, fresh := d.GetEligible().Clone(), d.GetEligible().Clone(), NewEndorsementCounter(layout, d.Space)
			fresh.Load(frontier)
			for stripe := range layout.GetStripeCount() {
				expected.RemoveAll(fresh.FindUnendorsed(stripe, expected))
			}
			if counter.removeUnendorsed(frontier, actual); !slices.Equal(actual, expected) {
				t.Fatalf("trial %d: the endorsed slots are %x, expected %x", trial, actual, expected)
			}
			unendorsedCount, slotCount = unendorsedCount+creatorCount-expected.Count(), slotCount+creatorCount
		}
	}
	if 10*min(unendorsedCount, slotCount-unendorsedCount) < slotCount {
		t.Errorf("%d of %d slots are unendorsed, expected a tenth to nine tenths", unendorsedCount, slotCount)
	}
}
