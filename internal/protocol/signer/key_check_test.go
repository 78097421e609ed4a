package signer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// keyCheckTest starts a process of role while another one with its key has links to linkedPeers.
type keyCheckTest struct {
	*cluster
	role        catchup.Role
	running     *Signer
	linkedPeers []genesis.Participant
	// Calls to frozenPeers never return. If isRunningFrozen, running answers no challenge.
	frozenPeers     []genesis.Participant
	isRunningFrozen bool
	// Calls to slowPeers take 100 ms longer.
	slowPeers []genesis.Participant
	// lockID is that of the second process.
	lockID string
	// headerRound, if not 0, is the open round of the second process, whose WAL has a header.
	headerRound uint64
	// pendingPeers are faulty, and reply that a challenge is pending.
	pendingPeers []genesis.Participant
}

// newKeyCheckTest returns a network whose only light node is participant fullNodeCount.
func newKeyCheckTest(t *testing.T, fullNodeCount, participant int) *keyCheckTest {
	c := newCluster(t, 4, 4)
	c.Network = testnetwork.New(fullNodeCount+1, fullNodeCount)
	c.head.Config, c.peers = c.Config, nil
	for index := range c.Keys {
		c.peers = append(c.peers, c.newPeer(index))
	}
	k := &keyCheckTest{cluster: c, role: catchup.FindRole(c.Config, c.Keys[participant].Public()), running: c.peers[participant]}
	for _, peer := range c.peers {
		peer.registrar.getLab(k.role.Self).latest.Round = 1
	}
	return k
}

func (k *keyCheckTest) forwardChallenges() {
	for _, peer := range k.linkedPeers {
		for _, challenge := range k.peers[peer].Ready().Messages {
			if err := k.running.Receive(k.Now(), peer, challenge.Data); err != nil {
				k.t.Fatal(err)
			}
		}
	}
	for _, proof := range k.running.Ready().Messages {
		if err := k.peers[proof.Peer].Receive(k.Now(), k.role.Self, proof.Data); err != nil {
			k.t.Fatal(err)
		}
	}
}

// runSecondProcess runs a process for 15 s, with a latency of 600 ms per call. It returns when the process may dial, and its error.
func (k *keyCheckTest) runSecondProcess(record *Record) (second *Signer, dialTime time.Duration, err error) {
	const step, latency = 50 * time.Millisecond, 600 * time.Millisecond
	for _, peer := range k.linkedPeers {
		k.peers[peer].AddPeer(k.Now(), k.role.Self)
	}
	options := Options{Key: k.Keys[k.role.Self], Head: k.head, Record: record, Random: k.random, LockID: k.lockID}
	if record == nil || record.Participant == nil {
		options.Head.CertifiedRound = 0
	}
	second = New(k.Now(), options)
	if k.headerRound > 0 {
		second.OpenRound(Round{Number: k.headerRound, Self: k.role.Self, OwnHeader: new(certificate.Header)})
	}
	calls := map[time.Duration][]machine.Call{}
	k.RunSteps(15*time.Second, step, func() {
		for _, call := range calls[k.Now()] {
			if !slices.Contains(k.frozenPeers, call.Peer) {
				result := machine.CallResult{ID: call.ID, Peer: call.Peer}
				result.Response, result.Err = k.peers[call.Peer].ServeCall(k.Now(), k.role.Self, call.Request)
				if slices.Contains(k.pendingPeers, call.Peer) {
					result.Response = nodepb.Encode(&nodepb.SignerReply{KeyCheck: &nodepb.KeyCheckReply{IsPending: true}})
				}
				second.HandleCallResult(k.Now(), result)
			}
		}
		if !k.isRunningFrozen {
			k.forwardChallenges()
		}
		ready := machine.Advance(second, k.Now())
		for _, call := range ready.Calls {
			replyTime := k.Now() + latency
			if slices.Contains(k.slowPeers, call.Peer) {
				replyTime += 2 * step
			}
			calls[replyTime] = append(calls[replyTime], call)
		}
		err = second.GetStopCause()
		if ready.MayDialNeighbors {
			dialTime = k.Now()
			second.Follow(k.Now(), k.head, catchup.StateCurrent)
		}
	})
	return second, dialTime, err
}

func (k *keyCheckTest) requireRefusedStart(record *Record) {
	if second, _, err := k.runSecondProcess(record); !errors.Is(err, ErrKeyInUse) || second.registration.query != nil {
		k.t.Fatalf("the error is %v and the record %+v, expected ErrKeyInUse before any session", err, second.record)
	}
}

func TestKeyCheckFindsALightNodeWithAnyUplinks(t *testing.T) {
	for _, fullNodeCount := range []int{10, 600} {
		for _, mode := range []string{"init", "crash", "empty"} {
			t.Run(fmt.Sprintf("%d full nodes, mode %v", fullNodeCount, mode), func(t *testing.T) {
				k := newKeyCheckTest(t, fullNodeCount, fullNodeCount)
				isInitial := func(peer genesis.Participant) bool { return slices.Contains(catchup.ListInitialUplinks(k.role), peer) }
				order := slices.DeleteFunc(k.role.OrderPeers().Fill(nil, fullNodeCount, nil), isInitial)
				k.frozenPeers, k.linkedPeers = order[:fullNodeCount/10], order[len(order)-3:]
				k.requireRefusedStart(map[string]*Record{"init": k.newFirstRecord(), "crash": k.newCrashRecord()}[mode])
			})
		}
	}
}

func TestKeyCheckFindsAProcessWhileItsFirstNeighborsAreFrozen(t *testing.T) {
	for name, participant := range map[string]int{"full node": 0, "light node": 10} {
		t.Run(name, func(t *testing.T) {
			k := newKeyCheckTest(t, 10, participant)
			k.running.isFirstStart = false
			peers, _ := k.running.listKeyCheckPeers()
			k.frozenPeers, k.linkedPeers = peers[:keyCheckPeerCount], peers[len(peers)-3:]
			k.requireRefusedStart(k.newCrashRecord())
		})
	}
}

func TestReplacementOfAFrozenLightNodeRegistersDespiteFrozenFullNodes(t *testing.T) {
	for _, fullNodeCount := range []int{10, 600} {
		k := newKeyCheckTest(t, fullNodeCount, fullNodeCount)
		k.frozenPeers, k.linkedPeers = k.Config.FullNodes[:k.Config.FaultBound()], k.Config.FullNodes[fullNodeCount-3:]
		k.isRunningFrozen = true
		second, dialTime, err := k.runSecondProcess(nil)
		if err != nil || second.registration.replyCount < second.role.GetSampleSize() || dialTime > second.timing.KeyCheckTimeout+50*time.Millisecond {
			t.Errorf("%d full nodes: error %v, state %d, dial time %v, expected a registration and a dial within KeyCheckTimeout",
				fullNodeCount, err, second.state, dialTime)
		}
	}
}

// startWithoutFullNodes returns a process whose calls have failed for 4 s, so that it has dialled and still searches.
func (k *keyCheckTest) startWithoutFullNodes() *Signer {
	process := New(k.Now(), Options{
		Key: k.Keys[k.role.Self], Head: k.head, Record: k.newCrashRecord(), Random: k.random,
	})
	k.RunSteps(4*time.Second, 50*time.Millisecond, func() {
		for _, call := range machine.Advance(process, k.Now()).Calls {
			process.HandleCallResult(k.Now(), machine.CallResult{ID: call.ID, Peer: call.Peer, Err: errors.New("connection refused")})
		}
	})
	return process
}

// requestProof sends the nonce of caller through peer to prover, and returns the signature in the reply of peer.
func (k *keyCheckTest) requestProof(caller, prover *Signer, peer genesis.Participant) []byte {
	k.running, k.linkedPeers = prover, []genesis.Participant{peer}
	k.peers[peer].AddPeer(k.Now(), k.role.Self)
	k.peers[peer].serveKeyCheck(k.role.Self, caller.keyCheck.nonce)
	k.forwardChallenges()
	return k.peers[peer].serveKeyCheck(k.role.Self, caller.keyCheck.nonce).Signature
}

func TestTwoSearchingProcessesDoNotStopEachOther(t *testing.T) {
	k := newKeyCheckTest(t, 4, 4)
	first, second := k.startWithoutFullNodes(), k.startWithoutFullNodes()
	secondProof, firstProof := k.requestProof(first, second, 0), k.requestProof(second, first, 1)
	first.checkKeyProof(0, secondProof)
	second.checkKeyProof(1, firstProof)
	if first.state == stateStopped && second.state == stateStopped {
		t.Fatal("both processes have stopped, expected at most one")
	}
}

func TestProofFromAnEarlierSearchDoesNotStopAProcess(t *testing.T) {
	k := newKeyCheckTest(t, 4, 4)
	process := k.startWithoutFullNodes()
	staleProof := k.requestProof(process, k.running, 0)
	k.head.Config, k.head.CertifiedRound = testnetwork.New(5, 4).Config, k.head.CertifiedRound+1
	process.Follow(k.Now(), k.head, catchup.StateConfirming)
	machine.Advance(process, k.Now())
	if process.checkKeyProof(0, staleProof); process.state == stateStopped {
		t.Fatal("a proof from before the roster change has stopped the process")
	}
	if process.checkKeyProof(0, k.requestProof(process, k.running, 0)); process.state != stateStopped {
		t.Fatalf("the state is %d after a new proof, expected stateStopped", process.state)
	}
}

// newRestartTest returns a network of 10 full nodes in round 5, and the record of a light node that has published in it and crashed.
func newRestartTest(t *testing.T) (*keyCheckTest, *Record) {
	k := newKeyCheckTest(t, 10, 10)
	k.lockID, k.headerRound = "lock", 5
	record := k.newCrashRecord()
	record.LockID = k.lockID
	return k, record
}

func TestLightNodeThatHasPublishedInTheOpenRoundWaitsForNoFaultyFullNode(t *testing.T) {
	k, record := newRestartTest(t)
	k.requirePromptDial(t, record)
}

// See journal/bugs/bug-second-start-in-a-round-waits.md.
func TestLightNodeThatStartsAgainInTheRoundOfItsRegistrationWaitsForNoFaultyFullNode(t *testing.T) {
	k, record := newRestartTest(t)
	record.Sessions, record.Generation = append(record.Sessions, 7), 1
	for _, peer := range k.peers {
		peer.serveRegistration(certificate.Registration{Participant: k.role.Self, Round: 5, Generation: 1, Session: 7})
	}
	k.requirePromptDial(t, record)
}

func (k *keyCheckTest) requirePromptDial(t *testing.T, record *Record) {
	k.frozenPeers, k.pendingPeers = []genesis.Participant{3}, []genesis.Participant{0, 6}
	second, dialTime, err := k.runSecondProcess(record)
	if err != nil || dialTime >= second.timing.RequestTimeout || second.registration.confirmedRound == 0 {
		t.Errorf("error %v, dial time %v, expected a dial after the first replies and a registration", err, dialTime)
	}
}

// The directory's lock shows that its own last process has ended, and says nothing about a process on a copy.
func TestMistakenStartFindsALightNodeWhoseUplinksAnswerAfterTheQuorum(t *testing.T) {
	for name, edit := range map[string]func(*keyCheckTest){
		"no header":                   func(k *keyCheckTest) { k.headerRound = 0 },
		"header of an earlier round":  func(k *keyCheckTest) { k.headerRound = 4 },
		"copy of the running process": func(k *keyCheckTest) { k.lockID = "other lock" },
		"replacement that has registered with a sample": func(k *keyCheckTest) {
			for _, peer := range k.peers[:k.Config.FaultBound()+1] {
				peer.serveRegistration(certificate.Registration{Participant: k.role.Self, Round: 5, Generation: 1, Session: 7})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			k, record := newRestartTest(t)
			k.linkedPeers = k.Config.FullNodes[1 : k.Config.FaultBound()+1]
			k.slowPeers = k.linkedPeers
			edit(k)
			k.requireRefusedStart(record)
		})
	}
}
