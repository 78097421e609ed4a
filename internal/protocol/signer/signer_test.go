package signer

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

var abstention = []Permission{PermitNothing, PermitHeader}

func TestPermissionsAfterAStart(t *testing.T) {
	startFirst := func(c *cluster) *process { return c.startProcess(c.newFirstRecord()) }
	for name, test := range map[string]struct {
		prepareDisk func(c *cluster) *Record
		expected    []Permission
	}{
		"late first start": {func(c *cluster) *Record { return c.newFirstRecord() }, []Permission{PermitHeader}},
		"shutdown":         {func(c *cluster) *Record { return startFirst(c).Close() }, []Permission{PermitHeader}},
		"crash":            {func(c *cluster) *Record { return startFirst(c).disk }, []Permission{PermitNotes, PermitHeader}},
		"crash, then shutdown": {func(c *cluster) *Record {
			return c.startProcess(startFirst(c).disk).Close()
		}, []Permission{PermitNotes, PermitHeader}},
		"crash, then shutdown without a quorum": {func(c *cluster) *Record {
			disk := startFirst(c).disk
			c.unreachable = []genesis.Participant{1, 2, 3}
			defer func() { c.unreachable = nil }()
			p := c.startProcess(disk)
			return cmp.Or(p.Close(), p.disk)
		}, []Permission{PermitNotes, PermitHeader}},
		"crash with too few other voters": {func(c *cluster) *Record {
			c.unreachable = []genesis.Participant{1, 2}
			return startFirst(c).disk
		}, []Permission{PermitEvents, PermitHeader}},
		"copy from before the registration completed": {func(c *cluster) *Record {
			c.unreachable = []genesis.Participant{1, 2, 3}
			first := startFirst(c)
			defer first.runFor(2 * time.Second)
			c.unreachable = nil
			return first.disk
		}, []Permission{PermitNotes, PermitHeader}},
		"empty disk": {func(*cluster) *Record { return nil }, abstention},
		"repeated init": {func(c *cluster) *Record {
			startFirst(c)
			return c.newFirstRecord()
		}, abstention},
		"backup of a stopped node": {func(c *cluster) *Record {
			backup := startFirst(c).Close()
			c.startProcess(backup)
			return backup
		}, abstention},
		"backup whose session is no longer named": {func(c *cluster) *Record {
			backup := startFirst(c).Close()
			c.advanceRound(c.startProcess(backup))
			return backup
		}, abstention},
		"empty disk after the cuts": {func(c *cluster) *Record {
			c.isClosed = true
			return nil
		}, []Permission{PermitNothing, PermitNothing, PermitHeader}},
		"third empty disk in one round": {func(c *cluster) *Record {
			c.startProcess(nil)
			c.startProcess(nil)
			return nil
		}, abstention},
		"shutdown after a registration from an empty disk": {func(c *cluster) *Record {
			defer c.advanceRound()
			return c.startProcess(nil).Close()
		}, []Permission{PermitHeader}},
		"shutdown after the cuts": {func(c *cluster) *Record {
			c.isClosed = true
			return startFirst(c).Close()
		}, []Permission{PermitHeader, PermitHeader, PermitHeader}},
		"header at peers": {func(c *cluster) *Record {
			first := startFirst(c)
			header, _ := first.SignHeader(signing.Hash{1}, certificate.Claims{})
			c.dag.header = &header
			return first.Close()
		}, abstention},
		"event at peers": {func(c *cluster) *Record {
			disk := startFirst(c).disk
			c.dag.events = append(c.dag.events, c.signEvent(1))
			return disk
		}, abstention},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			c.startProcess(test.prepareDisk(c)).requirePermissions(test.expected...)
		})
	}
}

func TestCrashCostsNoRoundIfTheProcessHasEndedAndAllPeersAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		lockIDs     []string
		unreachable []genesis.Participant
		expected    Permission
	}{
		"same lock":            {[]string{"a", "a", "a"}, nil, PermitHeader},
		"one peer is missing":  {[]string{"a", "a"}, []genesis.Participant{1}, PermitNotes},
		"other lock":           {[]string{"a", "b"}, nil, PermitNotes},
		"the copy has crashed": {[]string{"a", "b", "b"}, nil, PermitNotes},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			c.unreachable = test.unreachable
			p := &process{disk: c.newFirstRecord()}
			for _, lockID := range test.lockIDs {
				p = c.startProcess(p.disk, func(options *Options) { options.LockID = lockID })
			}
			p.requirePermissions(test.expected)
		})
	}
}

func TestCrashAfterTheCutsSkipsTheNextRound(t *testing.T) {
	c := newCluster(t, 7, 4)
	c.isClosed = true
	c.startProcess(c.newCrashRecord()).requirePermissions(PermitNotes, PermitNotes, PermitHeader)
}

func TestCrashBeforeTheModelSkipsNoFurtherRoundOnlyIfTheProcessHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		lockID string
		// hasSignedModel is that of full node 2, without which no quorum claims an unsigned model.
		hasSignedModel func() bool
		expected       Permission // in round 6
	}{
		"a quorum has not signed": {"a", func() bool { return false }, PermitHeader},
		"another lock":            {"b", func() bool { return false }, PermitNotes},
		"one node has signed":     {"a", func() bool { return true }, PermitNotes},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			c.isClosed, c.unreachable = true, []genesis.Participant{1}
			c.peers[2].rounds.open.HasSignedModel = test.hasSignedModel
			record := c.newCrashRecord()
			record.LockID = "a"
			p := c.startProcess(record, func(options *Options) { options.LockID = test.lockID })
			p.requirePermissions(PermitNotes, test.expected)
		})
	}
}

func TestRegistrationNeedsAQuorumOfValidReplies(t *testing.T) {
	for name, breakPeer := range map[string]func(c *cluster){
		"unreachable":   func(c *cluster) { c.unreachable = append(c.unreachable, 1) },
		"no open round": func(c *cluster) { c.peers[1].CloseRound() },
		"another round": func(c *cluster) { c.peers[1].rounds.open.DAG.(*peerDAG).round++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 40, 4)
			c.unreachable = c.Config.FullNodes[27:40:40]
			breakPeer(c)
			p := c.startProcess(c.newFirstRecord())
			p.requirePermissions(PermitNothing)
			c.unreachable = c.unreachable[1:]
			p.runFor(5 * time.Second)
			p.requirePermissions(PermitHeader)
		})
	}
}

func TestFounderSignsOnlyNotesUntilRoundOneHasAQuorum(t *testing.T) {
	c := newCluster(t, 40, 0)
	p := &process{Signer: New(0, Options{Key: c.Keys[0], Head: c.head, Record: c.newFirstRecord(), Random: c.random}), cluster: c}
	p.Follow(0, c.head, catchup.StateAwaitingQuorum)
	p.OpenRound(Round{Number: 1})
	p.runFor(time.Minute)
	p.requirePermissions(PermitNotes)
	p.followCluster()
	p.requirePermissions(PermitHeader)
}

func TestSignsOneHeaderPerRoundUnlessBanned(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.head.Bans = certificate.Bans{0: {PunishedRound: 6, LastRound: 7}}
	p := c.startProcess(c.newCrashRecord())
	for _, expected := range []bool{false, true, false, true} {
		if header, isSigned := p.SignHeader(signing.Hash{1}, certificate.Claims{}); isSigned != expected || isSigned && header.Verify(c.Config) != nil {
			t.Fatalf("SignHeader returns %v in round %d", isSigned, p.rounds.open.Number)
		}
		if _, isSigned := p.SignHeader(signing.Hash{2}, certificate.Claims{}); isSigned {
			t.Fatalf("a second header is signed in round %d", p.rounds.open.Number)
		}
		c.advanceRound(p)
	}
}

func TestEarlierProcessStops(t *testing.T) {
	for name, meetSuccessor := range map[string]func(c *cluster, p *process){
		"its neighbour is registered with last": func(c *cluster, p *process) {
			c.peers[1].AddPeer(c.Now(), 0)
			c.unreachable = []genesis.Participant{1}
			successor := c.startProcess(p.disk)
			c.unreachable = nil
			successor.runFor(2 * time.Second)
			p.receiveFrom(1)
		},
		"it connects later": func(c *cluster, p *process) {
			c.startProcess(nil)
			c.peers[1].AddPeer(c.Now(), 0)
			p.receiveFrom(1)
		},
		"it reads the decision": func(c *cluster, p *process) {
			c.startProcess(nil)
			p.requirePermissions(PermitHeader)
			c.advanceRound(p)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			p := c.startProcess(c.startProcess(c.newFirstRecord()).Close())
			c.advanceRound(p)
			meetSuccessor(c, p)
			if p.runFor(time.Second); !errors.Is(p.GetStopCause(), ErrKeyInUse) {
				t.Fatalf("the error is %v", p.GetStopCause())
			}
			p.requirePermissions(PermitNothing)
		})
	}
}

func TestOutrankedProcessStopsOnlyIfItsRivalHasSignedAndProvesThatItRuns(t *testing.T) {
	for _, test := range []struct {
		kind                       certificate.Kind
		isRivalRunning, isExpected bool
	}{{certificate.Missing, true, false}, {certificate.Accept, false, false}, {certificate.Accept, true, true}} {
		c := newCluster(t, 4, 4)
		p := c.startProcess(nil)
		rival := c.startProcess(nil)
		c.advanceRound(p, rival)
		c.isClosed = true
		decision := c.decideRound()
		decision.Table[0].Kind = test.kind
		p.HandleDecision(c.Config, decision)
		k := &keyCheckTest{cluster: c, role: p.role, running: rival.Signer}
		if test.isRivalRunning {
			k.linkedPeers = []genesis.Participant{1}
			c.peers[1].AddPeer(c.Now(), 0)
			c.peers[1].Ready() // The registration of p would stop the rival first.
		}
		for range 30 {
			p.runFor(100 * time.Millisecond)
			k.forwardChallenges()
		}
		if errors.Is(p.GetStopCause(), ErrKeyInUse) != test.isExpected || !test.isExpected && p.state != stateRunning {
			t.Errorf("%+v: the error is %v and the state %d", test, p.GetStopCause(), p.state)
		}
	}
}

// A process reads such decisions after read errors, or after nodes without a history have confirmed an early round.
func TestDecisionsFromBeforeTheStartNeverStopAProcess(t *testing.T) {
	c := newCluster(t, 4, 0)
	p := c.startProcess(nil)
	for _, session := range []certificate.Session{7, 7, 7, 8, 8} {
		decision := c.decideRound()
		decision.Table[0].Kind, decision.Sessions[0] = certificate.Accept, session
		c.certifyRound(decision)
		p.HandleDecision(c.Config, decision)
	}
	if p.followCluster(); p.GetStopCause() != nil {
		t.Fatal(p.GetStopCause())
	}
	p.requirePermissions(abstention...)
}

func TestNamedProcessNeedsNoReplyButWaitsUntilItIsCurrent(t *testing.T) {
	c := newCluster(t, 40, 4)
	p := c.startProcess(nil)
	c.unreachable = c.Config.FullNodes
	c.advanceRound(p)
	c.advanceRound()
	for _, history := range []catchup.State{catchup.StateConfirming, catchup.StateOverdue} {
		p.Follow(c.Now(), c.head, history)
		p.OpenRound(Round{Number: 7})
		p.requirePermissions(map[catchup.State]Permission{catchup.StateOverdue: PermitHeader}[history])
	}
}

func TestForgedMessagesChangeNothing(t *testing.T) {
	c := newCluster(t, 4, 4)
	forged := certificate.Registration{Round: 5, Generation: 99, Session: 1}
	for _, peer := range c.peers {
		peer.rounds.open.DAG.(*peerDAG).registrations = []certificate.Registration{forged}
	}
	c.dag.header, c.dag.events = &certificate.Header{Round: 5}, []certificate.EventClaim{{Round: 5, Sequence: 1}}
	p := c.startProcess(c.newFirstRecord())
	p.checkKeyProof(1, forged.Signature[:])
	p.requirePermissions(PermitHeader)
	for caller, registration := range []certificate.Registration{forged, p.registration.Registration} {
		request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: registration.Append(nil)}})
		if _, err := c.peers[2].ServeCall(0, genesis.Participant(caller), request); err == nil {
			t.Errorf("participant %d has registered %+v", caller, registration)
		}
	}
}

func TestUnknownMessageUnderTheOwnSessionCostsItsRoundAndReplacesTheSession(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(nil)
	p.HandleRoundOutput(c.Now(), consensus.Ready{UnknownOwnEvent: true})
	p.requirePermissions(abstention...)
	session := p.handover.session
	p.HandleRoundOutput(c.Now(), consensus.Ready{Headers: []certificate.Header{{Round: p.rounds.open.Number}}})
	p.runFor(time.Second)
	if p.requirePermissions(abstention...); slices.Contains(p.disk.Sessions, session) {
		t.Errorf("the record %+v still has session %d", p.disk, session)
	}
}

func TestCertifiedOwnMessageWithoutAWALProvesAnOldDisk(t *testing.T) {
	for lastWALRound, expected := range map[uint64][]Permission{3: abstention, 4: {PermitHeader}} {
		c := newCluster(t, 4, 4)
		options := Options{Key: c.Keys[0], Head: c.head, Record: c.newFirstRecord(), Random: c.random, LastWALRound: lastWALRound}
		p := &process{Signer: New(0, options), cluster: c}
		statement := certificate.DecisionStatement{Round: 4}
		p.HandleDecision(c.Config, certificate.Decision{Statement: statement, Table: certificate.Table{{Kind: certificate.Rejected}}})
		p.followCluster()
		p.requirePermissions(expected...)
	}
}

func TestRoundWhoseWALIsDeletedIsNeverSigned(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(c.newFirstRecord(), func(options *Options) { options.LastWALRound = 7 })
	p.requirePermissions(PermitNothing, PermitHeader)
}

func TestStandbyEndsWhenAStepLacksAQuorum(t *testing.T) {
	for _, test := range []struct {
		step     consensus.Ready
		expected Permission
	}{
		{consensus.Ready{}, PermitNotes},
		{consensus.Ready{Deadline: true}, PermitEvents},
		{consensus.Ready{Deadline: true, DeadlineQuorum: true}, PermitNotes},
		{consensus.Ready{DeadlineQuorum: true, Cut: true}, PermitEvents},
	} {
		c := newCluster(t, 4, 4)
		p := c.startProcess(c.newCrashRecord())
		p.HandleRoundOutput(c.Now(), test.step)
		p.runFor(6 * time.Second)
		p.requirePermissions(test.expected)
	}
}

func TestStandbyEndsWhenVerdictsStop(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(c.newCrashRecord())
	p.HandleRoundOutput(c.Now(), consensus.Ready{Deadline: true, DeadlineQuorum: true})
	for range 4 {
		p.runFor(5 * time.Second)
		p.HandleRoundOutput(c.Now(), consensus.Ready{Progressed: lattice.Bits{1}})
	}
	p.requirePermissions(PermitNotes)
	p.runFor(7 * time.Second)
	p.requirePermissions(PermitEvents)
}

func TestForcedNodeVotesOnceItHasItsEvents(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.startProcess(c.newFirstRecord())
	c.dag.events = append(c.dag.events, c.signEvent(1), c.signEvent(2))
	p := c.startProcess(nil, func(options *Options) { options.Recovery = RecoveryForceSigning })
	p.requirePermissions(PermitNothing)
	p.dag = *c.dag
	p.requirePermissions(PermitEvents, PermitHeader)
	if p.AdoptsOwnEvents(p.rounds.open.Number) {
		t.Error("the override outlasts its round")
	}
}

// No input without the key's signature may panic or withdraw a permission.
func FuzzInput(f *testing.F) {
	nonce := make([]byte, nonceBytes)
	f.Add(nodepb.Encode(&nodepb.SignerMessage{Registration: certificate.Registration{}.Append(nil), ChallengeNonce: nonce}))
	f.Add(nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: nonce}}))
	f.Add(nodepb.Encode(&nodepb.SignerReply{Registration: &nodepb.RegistrationReply{CallerHeader: certificate.Header{}.Append(nil)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 4, 4)
		p := c.startProcess(c.newFirstRecord())
		p.startQuery()
		p.Tick(c.Now())
		call := p.Ready().Calls[0]
		p.HandleCallResult(c.Now(), machine.CallResult{ID: call.ID, Peer: call.Peer, Response: data})
		_ = p.Receive(c.Now(), 1, data)
		_, _ = p.ServeCall(c.Now(), 9, data)
		p.requirePermissions(PermitHeader)
	})
}

func TestStandbyTimeoutIgnoresTheClosingOfTheRoundBefore(t *testing.T) {
	c := newCluster(t, 7, 4)
	c.isClosed = true
	p := c.startProcess(c.newCrashRecord())
	p.HandleRoundOutput(c.Now(), consensus.Ready{DeadlineQuorum: true})
	c.advanceRound(p)
	p.HandleRoundOutput(c.Now(), consensus.Ready{Deadline: true})
	p.runFor(timing.New(c.Config).StandbyTimeout() + 100*time.Millisecond)
	p.requirePermissions(PermitEvents)
}

func TestWithheldRegistrationOfADeadProcessCostsOneRoundAndNeverStopsTheNode(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(nil)
	dead := certificate.Registration{Round: 5, Generation: 10, Session: 1}.Sign(c.Config.NetworkID, c.Keys[0])
	c.peers[3].serveRegistration(dead)
	p.requirePermissions(PermitNothing, PermitNothing, PermitHeader)
	if err := p.Receive(c.Now(), 3, nodepb.Encode(&nodepb.SignerMessage{Registration: dead.Append(nil)})); err != nil {
		t.Fatal(err)
	}
	p.requirePermissions(PermitHeader)
}

func TestForcedNodeWaitsForEveryReachablePeer(t *testing.T) {
	for _, isPeerDown := range []bool{false, true} {
		c := newCluster(t, 4, 4)
		c.unreachable = []genesis.Participant{3}
		p := c.startProcess(nil, func(options *Options) { options.Recovery = RecoveryForceSigning })
		p.requirePermissions(PermitNothing)
		if isPeerDown {
			p.runFor(timing.Defaults.CallTimeout)
		} else {
			c.unreachable = nil
			p.runFor(2 * time.Second)
		}
		p.requirePermissions(PermitEvents)
	}
}

func TestForcedNodeSignsNotesOfADecidedRoundWithoutItsEvents(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.dag.events = append(c.dag.events, c.signEvent(1))
	p := c.startProcess(nil, func(options *Options) { options.Recovery = RecoveryForceSigning })
	p.requirePermissions(PermitNothing)
	if reason := p.GetRefusal().Reason; !strings.Contains(reason, "waiting for the events") {
		t.Errorf("the reason is %q", reason)
	}
	c.head.Decision = new(certificate.Decision)
	p.Follow(c.Now(), c.head, catchup.StateCurrent)
	p.requirePermissions(PermitEvents)
	p.HandleRoundOutput(c.Now(), consensus.Ready{UnknownOwnEvent: true})
	if reason := p.GetRefusal().Reason; !strings.Contains(reason, "did not adopt") {
		t.Errorf("after an unknown own event the reason is %q", reason)
	}
}

func TestPrunedWALStartsNoRecovery(t *testing.T) {
	c := newCluster(t, 4, 4)
	record := c.newFirstRecord()
	record.WALRound, record.WALRecordCount = c.head.CertifiedRound+1, 3
	s := New(0, Options{Key: c.Keys[0], Head: c.head, Record: record, Random: c.random, LastWALRound: record.WALRound + 4})
	s.OpenRound(Round{Number: record.WALRound, CountSyncedRecords: func() int { return 0 }})
	if !s.hasSession(record.WALRound, 0) {
		t.Error("the signer recovers because a WAL that it has pruned is empty")
	}
}

// The copy registers first. Each start of the original raises the generation, and ends before it has a reply.
// See journal/bugs/bug-restarts-hide-a-registration.md.
func TestRestartsDoNotHideTheRegistrationOfACopy(t *testing.T) {
	for restartCount := range 12 {
		c := newCluster(t, 4, 3)
		record := c.newFirstRecord()
		c.startProcess(record).requirePermissions(PermitHeader)
		for range restartCount {
			p := New(c.Now(), Options{Key: c.Keys[0], Head: c.head, Record: record, Random: c.random})
			p.state, p.keyCheck.config = stateRunning, c.Config
			p.Follow(c.Now(), c.head, catchup.StateCurrent)
			for _, call := range p.Ready().Calls {
				if _, err := c.peers[call.Peer].ServeCall(c.Now(), 0, call.Request); err != nil {
					t.Fatal(err)
				}
			}
			record = p.Close()
		}
		if permission := c.startProcess(record).GetPermission(); permission != PermitNothing {
			t.Errorf("the original has permission %d after %d restarts, expected none while its copy may sign", permission, restartCount)
		}
	}
}

// A registration can be in transit while its lab is removed or gets another key.
func TestRegistrationOfAnotherRosterIsIgnoredWithoutAnAccusation(t *testing.T) {
	c := newCluster(t, 4, 3)
	for round, isFaulty := range map[uint64]bool{3: false, 4: true, 5: false} {
		registration := certificate.Registration{Round: round, Generation: 1, Session: 1}.Sign(c.Config.NetworkID, c.Keys[2])
		request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: registration.Append(nil)}})
		response, err := c.peers[1].ServeCall(c.Now(), 0, request)
		if (err != nil) != isFaulty || len(response) > 0 || c.peers[1].registrar.getLab(0).latest.Round > 0 {
			t.Errorf("round %d: got the response %x and the error %v, expected no effect, and an error: %t", round, response, err, isFaulty)
		}
	}
}

// The process discards its session and draws another one, which no decision has named yet.
func TestOverrideDoesNotReturnWithANewSession(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(nil, func(options *Options) { options.Recovery = RecoveryForceSigning })
	p.requirePermissions(PermitEvents, PermitHeader)
	p.HandleRoundOutput(c.Now(), consensus.Ready{UnknownOwnEvent: true})
	p.runFor(2 * timing.Defaults.CallTimeout)
	if p.requirePermissions(PermitNothing); p.AdoptsOwnEvents(p.rounds.open.Number) {
		t.Error("the override covers a round after the decision that first named the process")
	}
}

func useVersionWithoutSessions(file *genesis.File) {
	file.Settings.ProtocolVersion = int(genesis.RuleSessions) - 1
}

// A network runs such rounds between the upgrade of its binaries and the vote for their protocol version.
func TestAbstentionEndsAfterTwoRoundsIfNoDecisionNamesASession(t *testing.T) {
	c := newCluster(t, 4, 4, useVersionWithoutSessions)
	c.startProcess(c.newFirstRecord())
	p := c.startProcess(nil)
	if reason := p.GetRefusal().Reason; !strings.Contains(reason, "abstaining through round 6") {
		t.Errorf("the reason is %q, expected an abstention through round 6", reason)
	}
	p.requirePermissions(PermitNothing, PermitNothing, PermitHeader, PermitHeader)
	rival := c.startProcess(nil)
	for range 4 {
		if c.advanceRound(p, rival); rival.GetPermission() != PermitNothing {
			t.Fatalf("a second process has permission %d in round %d", rival.GetPermission(), rival.rounds.open.Number)
		}
	}
}

func TestReplacedProcessStopsIfNoDecisionNamesASession(t *testing.T) {
	for seed := range uint64(16) {
		c := newCluster(t, 4, 4, useVersionWithoutSessions)
		c.random = rand.New(rand.NewPCG(seed, 0))
		frozen := c.startProcess(c.newFirstRecord())
		c.advanceRound(frozen)
		replacement := c.startProcess(nil)
		replacement.requirePermissions(PermitNothing, PermitNothing, PermitHeader, PermitHeader, PermitHeader)
		frozen.followCluster()
		replacement.checkOwnRegistration(1, frozen.registration.Registration)
		if !errors.Is(frozen.GetStopCause(), ErrKeyInUse) || replacement.GetStopCause() != nil {
			t.Fatalf("seed %d: the replaced process has error %v and its replacement %v, expected only the first to stop", seed, frozen.GetStopCause(), replacement.GetStopCause())
		}
		for range 3 {
			c.advanceRound(replacement)
		}
		replacement.requirePermissions(PermitHeader)
	}
}

func TestOneOfTwoProcessesThatStartTogetherStopsIfNoDecisionNamesASession(t *testing.T) {
	for seed := range uint64(16) {
		c := newCluster(t, 4, 4, useVersionWithoutSessions)
		c.random = rand.New(rand.NewPCG(seed, 0))
		processes := []*process{c.startProcess(nil), c.startProcess(nil)}
		for range 12 {
			slices.Reverse(processes)
			c.advanceRound(processes...)
		}
		running := slices.DeleteFunc(processes, func(p *process) bool { return p.GetStopCause() != nil })
		if len(running) != 1 {
			t.Fatalf("seed %d: %d processes run, expected 1", seed, len(running))
		}
		running[0].requirePermissions(PermitHeader)
	}
}

// The predecessor can have opened the round after the one in which a quorum confirms its successor.
func TestDeadPredecessorStopsNoProcessIfNoDecisionNamesASession(t *testing.T) {
	c := newCluster(t, 4, 4, useVersionWithoutSessions)
	p := c.startProcess(c.newFirstRecord())
	predecessor := certificate.Registration{Round: 6, Generation: 1, Session: math.MaxUint64}.Sign(c.Config.NetworkID, c.Keys[0])
	for range 4 {
		c.advanceRound(p)
		if p.checkOwnRegistration(1, predecessor); p.GetStopCause() != nil {
			t.Fatal(p.GetStopCause())
		}
	}
}
