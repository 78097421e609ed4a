package signer

import (
	"errors"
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

var abstention = []Permission{PermitNothing, PermitNothing, PermitHeader}

func TestPermissionsAfterAStart(t *testing.T) {
	startFirst := func(c *cluster) *process { return c.startProcess(c.newRecord(ModeFirstStart)) }
	for name, test := range map[string]struct {
		prepareDisk func(c *cluster) *Record
		expected    []Permission
	}{
		"late first start": {func(c *cluster) *Record { return c.newRecord(ModeFirstStart) }, []Permission{PermitHeader}},
		"shutdown":         {func(c *cluster) *Record { return startFirst(c).Close() }, []Permission{PermitHeader}},
		"crash":            {func(c *cluster) *Record { return startFirst(c).disk }, []Permission{PermitNotes, PermitHeader}},
		"crash, then shutdown": {func(c *cluster) *Record {
			return c.startProcess(startFirst(c).disk).Close()
		}, []Permission{PermitNotes, PermitHeader}},
		"crash, then shutdown without a quorum": {func(c *cluster) *Record {
			disk := startFirst(c).disk
			c.unreachable = []genesis.Participant{1, 2, 3}
			defer func() { c.unreachable = nil }()
			return c.startProcess(disk).Close()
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
			return c.newRecord(ModeFirstStart)
		}, abstention},
		"backup of a stopped node, after all peers have restarted": {func(c *cluster) *Record {
			backup := startFirst(c).Close()
			c.startProcess(backup)
			for index, peer := range c.peers {
				c.peers[index] = c.newPeer(index, peer.Ready().Registry)
			}
			return backup
		}, abstention},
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
			p := &process{disk: c.newRecord(ModeFirstStart)}
			for _, lockID := range test.lockIDs {
				p = c.startProcess(p.disk, func(options *Options) { options.LockID = lockID })
			}
			p.requirePermissions(test.expected)
		})
	}
}

func TestCrashAfterTheDecisionSkipsTheNextRound(t *testing.T) {
	c := newCluster(t, 7, 4)
	c.head.Decision = new(certificate.Decision)
	p := c.startProcess(c.newRecord(ModeActive))
	c.head.Decision = nil
	p.requirePermissions(PermitNotes, PermitNotes, PermitHeader)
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
		"one node makes no claim": {"a", nil, PermitNotes},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			c.head.Decision, c.unreachable = new(certificate.Decision), []genesis.Participant{1}
			for _, peer := range c.peers {
				peer.rounds.open.HasSignedModel = func() bool { return false }
			}
			c.peers[2].rounds.open.HasSignedModel = test.hasSignedModel
			record := c.newRecord(ModeActive)
			record.LockID = "a"
			p := c.startProcess(record, func(options *Options) { options.LockID = test.lockID })
			c.head.Decision = nil
			p.requirePermissions(PermitNotes, test.expected)
		})
	}
}

func TestRegistrationNeedsAQuorumOfValidReplies(t *testing.T) {
	for name, breakPeer := range map[string]func(c *cluster){
		"unreachable":   func(c *cluster) { c.unreachable = append(c.unreachable, 1) },
		"no open round": func(c *cluster) { c.peers[1].CloseRound() },
		"behind":        func(c *cluster) { c.peers[1].rounds.open.Number-- },
		"ahead":         func(c *cluster) { c.peers[1].head.CertifiedRound++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 40, 4)
			c.unreachable = c.Config.FullNodes[27:40:40]
			breakPeer(c)
			p := c.startProcess(c.newRecord(ModeFirstStart))
			p.requirePermissions(PermitNothing)
			c.unreachable = c.unreachable[1:]
			p.runFor(5 * time.Second)
			p.requirePermissions(PermitHeader)
		})
	}
}

func TestFounderSignsOnlyNotesUntilRoundOneHasAQuorum(t *testing.T) {
	c := newCluster(t, 40, 0)
	p := &process{Signer: New(0, Options{Key: c.Keys[0], Head: c.head, Record: c.newRecord(ModeFirstStart), Random: c.random}), cluster: c}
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
	p := c.startProcess(c.newRecord(ModeActive))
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
		"it renews its registration": func(c *cluster, p *process) {
			p.Follow(c.Now(), c.head, catchup.StateConfirming)
			p.requirePermissions(PermitHeader)
			c.startProcess(nil)
			c.advanceRound(p)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			p := c.startProcess(c.startProcess(c.newRecord(ModeFirstStart)).Close())
			meetSuccessor(c, p)
			if p.runFor(time.Second); !errors.Is(p.err, ErrKeyInUse) {
				t.Fatalf("the error is %v", p.err)
			}
			p.requirePermissions(PermitNothing)
		})
	}
}

func TestLateReplyWithAGreaterSessionRepeatsTheRegistrationOnce(t *testing.T) {
	c := newCluster(t, 4, 4)
	backup := c.startProcess(c.newRecord(ModeFirstStart)).disk
	registerAtLastPeer := func(generation uint64) {
		id := SessionID{Generation: generation}
		entry := session{id: id, signature: c.Keys[0].Sign(id.buildMessage(c.Config.NetworkID))}
		if err := c.peers[3].registerSession(0, entry.encode()); err != nil {
			t.Fatal(err)
		}
	}
	registerAtLastPeer(10)
	c.unreachable = []genesis.Participant{3}
	p := &process{Signer: New(c.Now(), Options{Key: c.Keys[0], Head: c.head, Record: backup, Random: c.random}), cluster: c}
	p.Follow(c.Now(), c.head, catchup.StateCurrent)
	p.OpenRound(Round{Number: 5, DAG: &p.dag})
	p.runFor(200 * time.Millisecond)
	if !p.registration.hasCompleted {
		t.Fatal("the registration with peers 1 and 2 has not completed")
	}
	c.unreachable = nil
	c.peers[3].AddPeer(c.Now(), 0)
	p.receiveFrom(3)
	p.runFor(200 * time.Millisecond)
	if p.err != nil || p.disk.Registered.Generation <= 10 || p.disk.AbstainThrough != 4+AbstentionRounds {
		t.Fatalf("the error is %v and the record %+v, expected a greater session and an abstention", p.err, p.disk)
	}
	registerAtLastPeer(1000)
	p.receiveFrom(3)
	if p.runFor(200 * time.Millisecond); !errors.Is(p.err, ErrKeyInUse) {
		t.Fatalf("after a second greater session the error is %v", p.err)
	}
}

func TestNodeRegistersForARoundThatHasStalledWithoutIt(t *testing.T) {
	c := newCluster(t, 40, 4)
	p := c.startProcess(c.newRecord(ModeFirstStart))
	c.advanceRound()
	p.Follow(c.Now(), c.head, catchup.StateOverdue)
	p.OpenRound(Round{Number: 6})
	c.unreachable = c.Config.FullNodes[14:]
	p.runFor(10 * time.Second)
	p.requirePermissions(PermitNothing)
	c.unreachable = nil
	p.runFor(3 * time.Second)
	p.requirePermissions(PermitHeader)
}

func TestForgedMessagesChangeNothing(t *testing.T) {
	c := newCluster(t, 4, 4)
	forged := session{id: SessionID{Generation: 99}}
	for _, peer := range c.peers {
		peer.registrar.sessions[c.Keys[0].Public()] = []session{forged}
	}
	c.dag.header, c.dag.events = &certificate.Header{Round: 5}, []certificate.EventClaim{{Round: 5, Sequence: 1}}
	p := c.startProcess(c.newRecord(ModeFirstStart))
	p.checkKeyProof(1, forged.signature[:])
	p.requirePermissions(PermitHeader)
	if c.peers[1].Receive(0, 2, nodepb.Encode(&nodepb.SignerMessage{SenderSession: forged.encode()})) == nil {
		t.Error("a forged session is registered")
	}
}

func TestOnlyAWholeRoundWithoutUnknownMessagesEndsAnAbstention(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(nil)
	for range 5 {
		p.HandleRoundOutput(c.Now(), consensus.Ready{UnknownOwnEvent: true})
		p.runFor(time.Second)
		p.requirePermissions(PermitNothing, PermitNothing)
	}
	p.requirePermissions(PermitNothing, PermitHeader)
	p.HandleRoundOutput(c.Now(), consensus.Ready{Headers: []certificate.Header{{Round: p.rounds.open.Number}}})
	p.requirePermissions(PermitNothing)
}

func TestCertifiedOwnMessageWithoutAWALProvesAnOldDisk(t *testing.T) {
	for lastWALRound, expected := range map[uint64][]Permission{3: abstention, 4: {PermitHeader}} {
		c := newCluster(t, 4, 4)
		options := Options{Key: c.Keys[0], Head: c.head, Record: c.newRecord(ModeStopped), Random: c.random, LastWALRound: lastWALRound}
		p := &process{Signer: New(0, options), cluster: c}
		statement := certificate.DecisionStatement{Round: 4}
		p.HandleDecision(c.Config, certificate.Decision{Statement: statement, Table: certificate.Table{{Kind: certificate.Rejected}}})
		p.followCluster()
		p.requirePermissions(expected...)
	}
}

func TestRoundWhoseWALIsDeletedIsNeverSigned(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(c.newRecord(ModeStopped), func(options *Options) { options.LastWALRound = 7 })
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
		p := c.startProcess(c.newRecord(ModeActive))
		p.HandleRoundOutput(c.Now(), test.step)
		p.runFor(6 * time.Second)
		p.requirePermissions(test.expected)
	}
}

func TestStandbyEndsWhenVerdictsStop(t *testing.T) {
	c := newCluster(t, 4, 4)
	p := c.startProcess(c.newRecord(ModeActive))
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
	c.startProcess(c.newRecord(ModeFirstStart))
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
	f.Add(nodepb.Encode(&nodepb.SignerMessage{RecipientSessions: [][]byte{session{}.encode()}, ChallengeNonce: nonce}))
	f.Add(nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: nonce}}))
	f.Add(nodepb.Encode(&nodepb.SignerReply{Registration: &nodepb.RegistrationReply{CallerHeader: certificate.Header{}.Append(nil)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 4, 4)
		p := c.startProcess(c.newRecord(ModeFirstStart))
		p.Follow(c.Now(), c.head, catchup.StateConfirming)
		p.Follow(c.Now(), c.head, catchup.StateCurrent)
		call := p.Ready().Calls[0]
		p.HandleCallResult(c.Now(), machine.CallResult{ID: call.ID, Peer: call.Peer, Response: data})
		_ = p.Receive(c.Now(), 1, data)
		_, _ = p.ServeCall(c.Now(), 9, data)
		p.requirePermissions(PermitHeader)
	})
}

// Peers sign a model before they hold the decision certificate, so the last process may have opened the next round.
func TestCrashAfterAnUncertifiedDecisionSkipsTheNextRound(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.unreachable = []genesis.Participant{3}
	c.peers[1].HandleRoundOutput(c.Now(), consensus.Ready{Decided: new(certificate.Decision)})
	c.startProcess(c.newRecord(ModeActive)).requirePermissions(PermitEvents, PermitEvents, PermitHeader)
}

func TestStandbyTimeoutIgnoresTheClosingOfTheRoundBefore(t *testing.T) {
	c := newCluster(t, 7, 4)
	c.head.Decision = new(certificate.Decision)
	p := c.startProcess(c.newRecord(ModeActive))
	p.HandleRoundOutput(c.Now(), consensus.Ready{DeadlineQuorum: true})
	c.head.Decision = nil
	c.advanceRound(p)
	p.HandleRoundOutput(c.Now(), consensus.Ready{Deadline: true})
	p.runFor(timing.New(c.Config).StandbyTimeout() + 100*time.Millisecond)
	p.requirePermissions(PermitEvents)
}

func TestSessionOfADeadProcessAtASlowPeerDoesNotStopTheNode(t *testing.T) {
	c := newCluster(t, 4, 4)
	backup := c.startProcess(c.newRecord(ModeFirstStart)).Close()
	id := SessionID{Generation: 10}
	dead := session{id: id, signature: c.Keys[0].Sign(id.buildMessage(c.Config.NetworkID))}
	if err := c.peers[3].registerSession(0, dead.encode()); err != nil {
		t.Fatal(err)
	}
	c.unreachable = []genesis.Participant{3}
	p := c.startProcess(backup)
	p.runFor(4 * time.Second)
	p.requirePermissions(PermitHeader)
	c.unreachable = nil
	c.peers[3].AddPeer(c.Now(), 0)
	p.receiveFrom(3)
	p.requirePermissions(PermitNothing)
	if p.runFor(time.Second); p.err != nil || p.disk.Registered.compare(id) <= 0 {
		t.Fatalf("the error is %v and the record %+v, expected a greater session", p.err, p.disk)
	}
	p.requirePermissions(abstention...)
}

// The replacement has registered with peers 1 and 2, so the old process can meet a quorum in which only one shows it.
func TestOldProcessNeverDisplacesARegisteredReplacement(t *testing.T) {
	for _, absentPeer := range []genesis.Participant{1, 2} {
		c := newCluster(t, 4, 4)
		old := c.startProcess(c.newRecord(ModeFirstStart))
		c.unreachable = []genesis.Participant{3}
		replacement := c.startProcess(nil)
		c.unreachable = []genesis.Participant{absentPeer}
		c.peers[3-absentPeer].AddPeer(c.Now(), 0)
		old.receiveFrom(3 - absentPeer)
		old.runFor(timing.Defaults.CallTimeout + time.Second)
		if !errors.Is(old.err, ErrKeyInUse) || old.disk.Registered.compare(replacement.disk.Registered) > 0 {
			t.Errorf("the old process has error %v and record %+v", old.err, old.disk)
		}
	}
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

func TestProcessThatIsSupersededRepeatedlyBacksOff(t *testing.T) {
	c := newCluster(t, 4, 4)
	c.unreachable = []genesis.Participant{1, 2, 3}
	p := c.startProcess(nil)
	for range 200 {
		p.handleUnknownSession(1, SessionID{Generation: p.registration.session.id.Generation + 1})
		p.runFor(50 * time.Millisecond)
	}
	if count := len(p.disk.Attempts); count > 20 {
		t.Errorf("the process began %d sessions in 10 s", count)
	}
	c.unreachable = nil
	if p.runFor(5 * time.Second); !p.registration.hasCompleted {
		t.Error("the registration has not completed")
	}
}

func TestRenewalNeedsOneReplyOnlyIfTheNodeHasMissedNoRound(t *testing.T) {
	for name, test := range map[string]struct {
		states   []catchup.State
		expected Permission
	}{
		"following":       {[]catchup.State{catchup.StateConfirming, catchup.StateFollowing}, PermitHeader},
		"missed round":    {[]catchup.State{catchup.StateConfirming, catchup.StateFollowing, catchup.StateConfirming}, PermitNothing},
		"pending renewal": {[]catchup.State{catchup.StateConfirming, catchup.StateCurrent, catchup.StateConfirming, catchup.StateFollowing}, PermitNothing},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7, 4)
			p := c.startProcess(c.newRecord(ModeFirstStart))
			c.unreachable = c.Config.FullNodes[2:]
			for _, state := range test.states {
				p.Follow(c.Now(), c.head, state)
			}
			c.advanceRound(p)
			p.requirePermissions(test.expected, test.expected)
		})
	}
}

func TestPrunedWALStartsNoRecovery(t *testing.T) {
	c := newCluster(t, 4, 4)
	record := c.newRecord(ModeStopped)
	record.WALRound, record.WALRecordCount = c.head.CertifiedRound+1, 3
	s := New(0, Options{Key: c.Keys[0], Head: c.head, Record: record, Random: c.random, LastWALRound: record.WALRound + 4})
	s.OpenRound(Round{Number: record.WALRound, CountSyncedRecords: func() int { return 0 }})
	if s.record.Mode == ModeRecovering {
		t.Error("the signer recovers because a WAL that it has pruned is empty")
	}
}
