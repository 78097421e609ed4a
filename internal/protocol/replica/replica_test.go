package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

var signedEvent = []machine.Message{{Peer: 1, Channel: machine.ChannelGossip, Data: []byte("a signed event")}}

func TestGossipOutputLeavesOnlyWithThePermission(t *testing.T) {
	f := newFixture(t)
	f.gossipOutput.Messages = signedEvent
	f.expect("send a signed event")

	// The permission falls within Ready, after the rounds were checked. The event is lost with the dropped round.
	f.gossipOutput.Messages = signedEvent
	f.onSignerReady = func() {
		f.permission = signer.PermitNothing
		f.onSignerReady = func() { f.gossipOutput = gossip.Ready{} }
	}
	f.expect("close the WAL", "event open 1")
}

func TestGossipOutputLeavesOnlyAfterItsWrite(t *testing.T) {
	f := newFixture(t)
	f.gossipOutput.Messages, f.gossipOutput.MustSync, f.writeError = signedEvent, true, syscall.EIO
	f.expect("close the WAL")
	f.now, f.writeError = f.now+timing.Defaults.MaintenanceInterval, nil
	f.expect("gossip.PublishNote 1 []", "event open 1")
}

// Aggregation keeps its computed model when a round opens again, and would sign it despite an own request to skip.
func TestReopenedRoundSignsOnlyAfterTheOutputOfItsWAL(t *testing.T) {
	f := newFixture(t)
	f.walRecords = [][]byte{{0}}
	f.dropRounds()
	if f.Ready(f.now); f.round.permission != signer.PermitNothing {
		t.Errorf("got permission %d before the own notes, expected none", f.round.permission)
	}
	if f.run(); f.round.permission != signer.PermitHeader {
		t.Errorf("got permission %d, expected %d", f.round.permission, signer.PermitHeader)
	}
}

// The holders of round 3 depend on the table of round 1. Fixture.run fails if the replica does not wait.
func TestRoundOpensOnceItsReferenceDecisionIsRepaired(t *testing.T) {
	f := startFixture(t, testnetwork.New(40, 40, func(file *genesis.File) {
		file.Settings.Stripes, file.Settings.HolderSecurityBits, file.Settings.HolderWarmupRounds = 32, 1, 0
	}), 2)
	if phase, reason := f.getPhase(); phase != PhaseCatchingUp || !strings.Contains(reason, "no decision") {
		t.Errorf("the phase is %s because of %q, expected the archive's error", phase, reason)
	}
	f.now, f.repairedDecision = f.now+timing.Defaults.MaintenanceInterval, new(certificate.Decision)
	f.expect("event open 3")
}

func TestExpectedTableReachesTheTransferInOneInstant(t *testing.T) {
	f := newFixture(t)
	f.gossipOutput.ExpectedTable = new(make(certificate.Table, 5))
	f.expect("aggregation.ExpectTable 1", "transfer.SetDemand 1")
}

func TestCompleteStripesOfAReplacedTableDoNotCount(t *testing.T) {
	f := newFixture(t)
	f.dispersalOutput.Complete = new(availability.StripeSet(0b11))
	f.expect("aggregation.SetCompleteStripes 1 11")

	f.dispersalOutput.Complete = new(availability.StripeSet(0b111))
	f.aggregationOutput.Demand = &aggregation.Demand{Round: 1, Stripes: 0b100}
	f.expect("transfer.SetDemand 100")
}

func TestProgressNotesTravelBothWays(t *testing.T) {
	f := newFixture(t)
	f.dispersalOutput.ProgressNote = []byte{7}
	f.gossipOutput.Notes = []gossip.Note{{Kind: gossip.NoteProgress, Creator: 2, Body: []byte{9}}}
	f.expect("gossip.PublishNote 4 [7]", "transfer.AddProgressNote 2 [9]")
}

func TestCostOfRedundantGossipReachesTheTransfer(t *testing.T) {
	f := newFixture(t)
	f.gossipOutput.Charges = []machine.Charge{{Peer: 2, Cost: resource.MinFloodCost}}
	f.expect()
	f.now += timing.Defaults.MaintenanceInterval
	f.expect("transfer.SetFlooders [2]")
}

func TestOwnRefusalReachesTheTransfer(t *testing.T) {
	f := newFixture(t)
	f.HandleVerdict(f.now, Verdict{Header: f.signHeader(4), IsApproved: true})
	f.expect()
	f.HandleVerdict(f.now, Verdict{Header: f.signHeader(3), Refusal: []byte{1}})
	f.expect("transfer.AddRefusal 3")
}

func TestKeyIsRevealedOnTheClosedNotesOfMoreThanFNodes(t *testing.T) {
	f := newFixture(t)
	addClosedNote := func(creator genesis.Participant) {
		f.gossipOutput.Notes = []gossip.Note{{Kind: gossip.NoteClosed, Creator: creator}}
	}
	addClosedNote(3)
	if f.expect(); (transferView{round: f.round}).GetClosingProof() != nil {
		t.Fatal("one note is a closing proof")
	}
	addClosedNote(1)
	f.expect("transfer.HandleClosingProof", "event deadline 1")
	addClosedNote(2)
	if f.expect(); len(transferView{round: f.round}.GetClosingProof()) == 0 {
		t.Fatal("a further note has spoiled the closing proof")
	}
}

func TestOnlyTheOwnDAGMakesANodeSignTheClosedNote(t *testing.T) {
	f := newFixture(t)
	f.gossipOutput.Deadline = true
	f.expect("event deadline 1")
	f.gossipOutput.DeadlineQuorum = true
	f.expect("gossip.PublishNote 6 []")
}

// addDeadlineEvents closes the round with events of nodes 1 and 2 that see the headers of labs 3 and 4.
func (f *fixture) addDeadlineEvents() {
	for creator := 1; creator <= 2; creator++ {
		peer := consensus.New(consensus.Options{
			RoundContext: f.round.RoundContext, Layout: f.round.layout, Self: genesis.Participant(creator), Key: f.Keys[creator],
		})
		body := dag.Body{Headers: []certificate.Header{f.signHeader(3), f.signHeader(4)}}
		envelope := peer.GetGraph().Sign(dag.Draft{Creator: genesis.Creator(creator), Deadline: true, Body: body}, f.Keys[creator])
		f.round.consensus.AddBatches(f.now, []dag.Batch{{Source: genesis.Creator(creator), Envelopes: [][]byte{envelope}}})
	}
}

func TestFlushSendsAnIncompleteBatchOfVerdicts(t *testing.T) {
	f := newFixture(t)
	f.addDeadlineEvents()
	f.expect()
	f.now += 10 * time.Millisecond
	f.HandleVerdict(f.now, Verdict{Header: f.signHeader(4), Stripes: 1})
	if f.expect(); f.round.consensus.CountEndorsedPieces(0, 1) != 0 {
		t.Fatal("the verdict has left before the end of its batch")
	}
	f.dispersalOutput.FlushVerdicts = true
	if f.expect(); f.round.consensus.CountEndorsedPieces(0, 1) != 1 {
		t.Fatal("the verdict has not left")
	}
}
