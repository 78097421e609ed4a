package aggregation

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

func encodeAttestation(stripes availability.StripeSet, root signing.Hash) []byte {
	var roots rootSet
	for stripe := range stripes.All() {
		roots.set(stripe, root)
	}
	return roots.appendSubset(signing.Message{attestationVersion}.Hash(signing.Hash{}), stripes)
}

// addAttestationFlood adds noteCount attestations of every stripe from each of 199 creators, all with different roots.
func addAttestationFlood(counts *tally, noteCount int) {
	for sequence := range noteCount {
		for creator := range genesis.Creator(199) {
			for stripe := range counts.add(creator, encodeAttestation(counts.layout.GetStripes(), signing.Hash{byte(creator), byte(sequence)})).All() {
				counts.findAttestedRoot(stripe, signing.Hash{})
			}
		}
	}
}

func BenchmarkAttestationFlood(b *testing.B) {
	layout := availability.New(availability.Parameters{NodeCount: 600, StripeCount: 64})
	for b.Loop() {
		addAttestationFlood(new(newTally(layout)), 128)
	}
}

func TestAttestationFloodLeavesNoClaimToScan(t *testing.T) {
	counts := newTally(availability.New(availability.Parameters{NodeCount: 600, StripeCount: 64}))
	addAttestationFlood(&counts, 3)
	if claims := counts.stripes[0]; len(claims.large) != 0 || len(claims.byKey) != 199 {
		t.Errorf("a note scans %d of %d claims, expected 0 of 199", len(claims.large), len(claims.byKey))
	}
}

func TestOnlyTheLatestAttestationsOfTheFirstHoldersAreEnough(t *testing.T) {
	layout := availability.New(availability.Parameters{NodeCount: 10, StripeCount: 5})
	counts, order := newTally(layout), layout.GetOrder(0)
	for _, step := range []struct {
		creators   []genesis.Creator
		root       byte
		isAttested bool
	}{{order[6:], 1, false}, {order[:2], 1, true}, {order[:1], 2, false}, {order[1:4], 2, true}} {
		for _, creator := range step.creators {
			counts.add(creator, encodeAttestation(1, signing.Hash{step.root}))
		}
		if root, isAttested := counts.findAttestedRoot(0, signing.Hash{}); isAttested != step.isAttested || isAttested && root[0] != step.root {
			t.Fatalf("after %+v the attested root is %v, %t", step, root, isAttested)
		}
	}
}

func TestOneWrongAttesterIsTheOnlyFailedOne(t *testing.T) {
	layout := availability.New(availability.Parameters{NodeCount: 100, StripeCount: 30})
	r := &round{layout: layout, tally: newTally(layout)}
	r.tally.add(0, encodeAttestation(layout.GetStripes(), signing.Hash{1}))
	for creator := 1; creator < layout.GetNodeCount(); creator++ {
		r.tally.add(genesis.Creator(creator), encodeAttestation(layout.GetPrimaryStripes(genesis.Creator(creator)), signing.Hash{2}))
	}
	if creators := slices.Collect((Attestations{r}).FindFailedAttesters().All()); !slices.Equal(creators, []genesis.Creator{0}) {
		t.Errorf("the failed attesters are %v, expected creator 0", creators)
	}
}

// f adjacent creators attest one wrong root, and are the majority of most of their stripes. The node knows no root itself.
func TestConflictsAloneIdentifyAdjacentFalseAttesters(t *testing.T) {
	layout := availability.New(availability.Parameters{NodeCount: 45, StripeCount: 30, AcceptsAnyHolders: true})
	for start := range 3 {
		r, expected := &round{layout: layout, tally: newTally(layout)}, lattice.NewCreatorSet(45)
		for offset := range 45 {
			creator, root := layout.GetCreatorAt(start+offset), signing.Hash{1}
			if offset < 14 {
				expected.Add(creator)
				root = signing.Hash{2}
			}
			r.tally.add(creator, encodeAttestation(layout.GetPrimaryStripes(creator), root))
		}
		if failed := (Attestations{r}).FindFailedAttesters(); !slices.Equal(failed, expected) {
			t.Errorf("from position %d the failed attesters are %b, expected %b", start, failed, expected)
		}
	}
}

// The nodes have attested roots that a restart has erased, and then compute others, as after the repair of faulty hardware.
func TestRoundFinishesAfterTheAttestersReplaceTheirRoots(t *testing.T) {
	c := newCluster(t, 4, 4, 4)
	table := c.newTable(4)
	c.cutRound(table, 0)
	for _, n := range c.nodes {
		n.input(0, func() {
			for _, attester := range c.nodes {
				body := encodeAttestation(c.layout.GetPrimaryStripes(genesis.Creator(attester.id)), signing.Hash{9})
				copy(body[1:], n.round.acceptedDigest[:])
				n.AddNotes(c.Now(), 1, []gossip.Note{{Kind: gossip.NoteAttestation, Creator: attester.id, Body: body}})
			}
			if count := n.round.attested.indexes.Count(); count != 4 {
				t.Fatalf("node %d has %d attested stripes, expected 4", n.id, count)
			}
		})
	}
	c.decideRound(2*gossipDelay, table, "")
	c.RunFor(30 * time.Second)
	c.requireFinalized(1)
}

// Each process attests the expected table and then the decided one, and each attestation overrides the previous one.
func TestRestartsLeaveCapacityToAttestTheDecidedTable(t *testing.T) {
	c := newCluster(t, 4, 4, genesis.MaxStripes)
	n, byteCount := c.nodes[0], 0
	decision := certificate.NewFirstRoundContext(c.config).NewDecision(c.newTable(4), "", signing.Hash{})
	var storedNotes []gossip.Note
	for range 2 * maxSpeculativeNotes {
		n.start(new(c.getModel(0)))
		n.input(0, func() {
			n.OpenRound(c.Now(), c.config, 1, c.layout)
			n.AddNotes(c.Now(), 1, storedNotes)
			n.SetSigning(c.Now(), 1, true)
			n.ExpectTable(c.Now(), 1, c.newTable(3))
			n.SetCompleteStripes(c.Now(), 1, c.layout.GetStripes())
		})
		n.input(time.Second, func() {
			n.Decide(c.Now(), decision)
			n.SetCompleteStripes(c.Now(), 1, c.layout.GetStripes())
		})
		c.RunFor(2 * time.Second)
		for _, note := range n.notes {
			if note.Kind == gossip.NoteAttestation {
				storedNotes, byteCount = append(storedNotes, gossip.Note{Kind: note.Kind, Creator: n.id, Body: note.Body}), byteCount+len(note.Body)
			}
		}
		if n.demand.Attestations.ListAttestedStripes()[n.round.creator] == 0 {
			t.Fatal("the node's latest attestation is not of the decided table")
		}
	}
	if byteCount > gossip.MaxStreamBytes/2 {
		t.Errorf("the node has published %d bytes of attestations, expected at most %d", byteCount, gossip.MaxStreamBytes/2)
	}
}
