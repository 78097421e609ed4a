package aggregation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

// addSkipMessage gives n a message of each of creators after delay.
func (n *testNode) addSkipMessage(delay time.Duration, message skipMessage, creators ...genesis.Participant) {
	for _, creator := range creators {
		note := gossip.Note{Kind: gossip.NoteAttestation, Creator: creator, Body: []byte{skipMessageTag, message.attempt, message.kind, message.step, message.value}}
		n.input(delay, func() { n.AddNotes(n.cluster.Now(), 1, []gossip.Note{note}) })
	}
}

// restartInRound replaces n by a process that has its own notes and the piece, and gets the other nodes' notes after delay.
func (n *testNode) restartInRound(delay time.Duration) {
	c, notes, decision := n.cluster, n.notes, n.decision
	neighbors := append([]*testNode{}, n.neighbors...)
	n.start(new(c.getModel(0)))
	n.notes = notes
	for _, neighbor := range neighbors {
		n.connect(neighbor)
	}
	n.OpenRound(c.Now(), c.config, 1, c.layout)
	for _, creator := range c.nodes {
		for _, note := range creator.notes {
			addNote := func() { n.AddNotes(c.Now(), 1, []gossip.Note{{Kind: note.Kind, Creator: creator.id, Body: note.Body}}) }
			if n.input(delay, addNote); creator == n {
				addNote()
			}
		}
	}
	n.SetSigning(c.Now(), 1, true)
	n.SetHead(c.Now(), 0, decision)
	n.SetCompleteStripes(c.Now(), 1, 1)
}

// Node 3 is faulty: it shows its request to skip only to node 0, and signs nothing.
func TestRoundFinishesAlthoughAFaultyNodeSplitsTheSkip(t *testing.T) {
	c := newClusterWithoutPiece(t, 4)
	c.nodes[3].isDown = true
	correct := c.nodes[:3]
	for _, n := range correct[:2] {
		requireError(t, n.runCommand((*Machine).Skip), "")
	}
	correct[0].addSkipMessage(0, skipMessage{kind: kindRequest}, 3)
	for _, n := range correct {
		n.input(time.Second, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
	}
	c.RunFor(time.Minute)
	c.requireFinalized(1)
}

func TestRecomputeSucceedsAfterAWrongSignatureAndASkip(t *testing.T) {
	c := newStalledCluster(t, 1, 2, 3, 4)
	for _, n := range c.nodes[:3] {
		requireError(t, n.runCommand((*Machine).Skip), "")
	}
	for _, n := range c.nodes[:3] {
		requireError(t, n.runCommand((*Machine).Recompute), "")
	}
	if c.requireFinalized(1); hasNoAggregate(c.certified[1]) {
		t.Error("the skip is certified, expected the aggregate")
	}
}

func TestSkipSucceedsAfterReleasedRequests(t *testing.T) {
	c := newClusterWithoutPiece(t, 4)
	c.nodes[3].isDown = true
	requireError(t, c.nodes[0].runCommand((*Machine).Skip), "")
	for _, n := range c.nodes[:2] {
		requireError(t, n.runCommand((*Machine).Recompute), "")
	}
	for _, n := range c.nodes[1:3] {
		requireError(t, n.runCommand((*Machine).Skip), "")
	}
	if c.requireStall(1); c.nodes[1].GetStatus().MissingSkipCount != 1 {
		t.Errorf("status is %+v, expected one missing skip", c.nodes[1].GetStatus())
	}
	requireError(t, c.nodes[0].runCommand((*Machine).Skip), "")
	if c.requireFinalized(1); !hasNoAggregate(c.certified[1]) {
		t.Errorf("%+v is certified, expected the skip", c.certified[1])
	}
}

// Two operators request the skip and withdraw it. The piece then returns to their nodes, which sign the model. A third
// operator requests the skip before the piece reaches the others.
func TestRoundFinishesAlthoughASkipFollowsWithdrawnRequests(t *testing.T) {
	c := newClusterWithoutPiece(t, 4)
	for _, command := range []func(*Machine, time.Duration, uint64) error{(*Machine).Skip, (*Machine).Recompute} {
		for _, n := range c.nodes[:2] {
			requireError(t, n.runCommand(command), "")
		}
	}
	for _, n := range c.nodes[:2] {
		n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
	}
	c.RunFor(time.Minute)
	requireError(t, c.nodes[2].runCommand((*Machine).Skip), "")
	for _, n := range c.nodes[2:] {
		n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
	}
	c.RunFor(time.Minute)
	if c.requireFinalized(1); hasNoAggregate(c.certified[1]) {
		t.Error("the skip is certified, expected the aggregate")
	}
}

func TestReturnedPieceFinishesTheRoundAfterARelease(t *testing.T) {
	for requesterCount := 1; requesterCount <= 2; requesterCount++ {
		c := newClusterWithoutPiece(t, 4)
		c.nodes[3].isDown = true
		requireError(t, c.nodes[0].runCommand((*Machine).Skip), "")
		for _, n := range c.nodes[:2] {
			requireError(t, n.runCommand((*Machine).Recompute), "")
		}
		for _, n := range c.nodes[:requesterCount] {
			requireError(t, n.runCommand((*Machine).Skip), "")
		}
		if text := c.nodes[0].GetStatus().Explain(c.config); !strings.Contains(text, "model recompute") {
			t.Errorf("the stall reason is %q, expected it to name model recompute", text)
		}
		for _, n := range c.nodes[:3] {
			n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
		}
		c.RunFor(time.Minute)
		if c.requireFinalized(1); hasNoAggregate(c.certified[1]) {
			t.Errorf("with %d requesters the skip is certified, expected the aggregate", requesterCount)
		}
	}
}

// Nodes 0 to 2 have signed different models. Node 3 is faulty, and proposes to resume in every attempt.
func TestFaultyNodeCausesAtMostOneRelease(t *testing.T) {
	c := newStalledCluster(t, 1, 2, 3, 4)
	c.nodes[3].isDown = true
	for attempt := range byte(20) {
		for _, n := range c.nodes[:3] {
			n.addSkipMessage(0, skipMessage{attempt, kindEstimate, 0, valueResume}, 3)
		}
	}
	if c.RunFor(time.Hour); c.nodes[0].round.attempt != 1 {
		t.Errorf("node 0 is in attempt %d, expected 1", c.nodes[0].round.attempt)
	}
}

// maxAgreementNoteCount is what remains of gossip.MaxAttestationCount if a node attests each stripe separately.
const maxAgreementNoteCount = gossip.MaxAttestationCount - maxSpeculativeNotes - genesis.MaxStripes

func TestRepeatedReleasesLeaveEnoughNotesForEitherOutcome(t *testing.T) {
	for _, hasPieceReturned := range []bool{false, true} {
		c := newClusterWithoutPiece(t, 4)
		c.nodes[3].isDown = true
		correct := c.nodes[:3]
		for range 30 {
			requireError(t, correct[0].runCommand((*Machine).Skip), "")
			for _, n := range correct {
				_ = n.runCommand((*Machine).Recompute) // The later ones are refused.
			}
		}
		requireError(t, correct[0].runCommand((*Machine).Skip), "")
		command := (*Machine).Skip
		if hasPieceReturned {
			command = (*Machine).Recompute
			for _, n := range correct {
				n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
			}
			c.RunFor(time.Minute)
		}
		for _, n := range correct {
			_ = n.runCommand(command) // A node that has signed the model only proposes the release.
		}
		if c.requireFinalized(1); hasNoAggregate(c.certified[1]) == hasPieceReturned {
			t.Errorf("%+v is certified with hasPieceReturned = %t, expected the other outcome", c.certified[1], hasPieceReturned)
		}
		if count := correct[0].countNotes(gossip.NoteAttestation); count > maxAgreementNoteCount {
			t.Errorf("node 0 has published %d notes, expected at most %d", count, maxAgreementNoteCount)
		}
	}
}

// In every step both values are valid, and the choices that node 0 gets in time have no quorum.
func TestAnHourOfSplitStepsDoesNotExhaustTheNotes(t *testing.T) {
	c := newClusterWithoutPiece(t, 4)
	n := c.nodes[0]
	for step, endTime := byte(0), c.Now()+time.Hour; c.Now() < endTime; step++ {
		for value := range valueCount {
			n.addSkipMessage(0, skipMessage{0, kindEstimate, step, value}, 1, 2, 3)
			n.addSkipMessage(0, skipMessage{0, kindChoice, step, value}, genesis.Participant(1+value))
		}
		for c.Now() < endTime && (n.round.senders == nil || !n.round.hasSentAnyValue(kindEstimate, step+1)) {
			c.RunFor(time.Second)
		}
	}
	if count := n.countNotes(gossip.NoteAttestation); count < 10 || count > maxAgreementNoteCount {
		t.Errorf("node 0 has published %d notes, expected 10 to %d", count, maxAgreementNoteCount)
	}
}

// Node 0 gets each message from all others. They choose to resume in step 0, whose default value is the skip.
func TestNodeChoosesOnceAndDecidesOnlyTheDefaultValueOfAStep(t *testing.T) {
	c := newClusterWithoutPiece(t, 4)
	n := c.nodes[0]
	for _, message := range []skipMessage{{0, kindEstimate, 0, valueSkip}, {0, kindEstimate, 0, valueResume}, {0, kindChoice, 0, valueResume}} {
		n.addSkipMessage(0, message, 1, 2, 3)
	}
	c.RunFor(time.Minute)
	kindCounts := map[byte]int{}
	for _, note := range n.notes {
		kindCounts[note.Body[2]]++
	}
	if kindCounts[kindChoice] != 1 || kindCounts[kindOutcome] != 0 {
		t.Errorf("the node has published %v, expected one choice and no outcome", n.notes)
	}
}

// The faulty nodes send each correct one other messages, and secretly sign every statement. Notes have random delays. Operators
// run random commands and restart their nodes, and the piece returns at random times. In the end all operators recompute.
func FuzzSkipAgreement(f *testing.F) {
	for seed := range uint64(600) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newClusterWithoutPiece(t, []int{4, 4, 4, 5, 6, 7}[seed%6])
		drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(time.Second) << random.IntN(6))) }
		c.drawNoteDelay = func() time.Duration { return drawDelay() / 4 }
		correct := c.nodes[:c.config.Quorum()]
		for _, faulty := range c.nodes[len(correct):] {
			faulty.isDown = true
			for _, n := range correct {
				for range random.IntN(gossip.MaxAttestationCount) {
					message := skipMessage{attempt: byte(random.IntN(2)), kind: byte(random.IntN(4)), value: byte(random.IntN(2))}
					if message.kind == kindEstimate || message.kind == kindChoice {
						message.step = byte(random.IntN(4))
					}
					n.addSkipMessage(drawDelay(), message, faulty.id)
				}
			}
		}
		for _, n := range correct {
			for range random.IntN(4) {
				n.input(drawDelay(), func() { _ = n.Skip(c.Now(), 1) }) // A refusal is safe.
			}
			if random.IntN(3) == 0 {
				n.input(drawDelay(), func() { _ = n.Recompute(c.Now(), 1) })
			}
			n.input(2*drawDelay(), func() { n.SetCompleteStripes(c.Now(), 1, 1) })
			c.Schedule(4*drawDelay(), func() {
				if len(c.certified) == 1 {
					n.restartInRound(drawDelay())
				}
			})
		}
		c.RunFor(5 * time.Minute)
		for _, n := range correct {
			_ = n.runCommand((*Machine).Recompute) // The round may have its model.
		}
		c.RunFor(10 * time.Minute)
		c.requireFinalized(1)
		for statement, count := range c.signers {
			if statement != c.certified[1] && count+c.config.FaultBound() >= c.config.Quorum() {
				t.Fatalf("f more signatures would certify a second statement, which has %d", count)
			}
		}
	})
}

// Some nodes sign the model, and then lose the only copies of the piece and the aggregate. Peers keep their notes.
// See journal/bugs/bug-skip-refused-after-signers-lose-disks.md.
func TestSkipSucceedsUnlessOverFSignersLoseTheirDisks(t *testing.T) {
	for signerCount, isSkipped := range map[int]bool{1: true, 2: false} {
		c := newClusterWithoutPiece(t, 4)
		signers := c.nodes[1 : 1+signerCount]
		for _, n := range signers {
			n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
		}
		c.RunFor(time.Minute)
		for _, n := range signers {
			n.restartInRound(0)
			n.SetCompleteStripes(c.Now(), 1, 0)
		}
		for _, n := range c.nodes {
			_ = n.runCommand((*Machine).Skip) // The signers refuse.
		}
		if isSkipped {
			if c.requireFinalized(1); !hasNoAggregate(c.certified[1]) {
				t.Errorf("with %d signers the round is not skipped", signerCount)
			}
			continue
		}
		c.RunFor(10 * time.Minute)
		if c.requireStall(1); c.nodes[0].GetStatus().MissingSkipCount != 1 {
			t.Errorf("with %d signers the status is %+v, expected one missing request", signerCount, c.nodes[0].GetStatus())
		}
	}
}
