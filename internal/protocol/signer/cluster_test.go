package signer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// cluster runs processes of full node 0 against the Signers of the other full nodes.
type cluster struct {
	simnet.Clock
	testnetwork.Network
	t      *testing.T
	head   catchup.Head
	random *rand.Rand
	// peers is indexed by participant. They share the messages of dag, and have their own registrations.
	peers       []*Signer
	dag         *fakeDAG
	unreachable []genesis.Participant
	// isClosed keeps the open round's decision from naming another session.
	isClosed bool
}

// fakeDAG holds messages of participant 0.
type fakeDAG struct {
	DAG
	header *certificate.Header
	events []certificate.EventClaim
}

func (d *fakeDAG) FindHeader(genesis.Participant) (certificate.Header, bool) {
	if d.header == nil {
		return certificate.Header{}, false
	}
	return *d.header, true
}

func (d *fakeDAG) ListRegistrations(genesis.Participant) []certificate.Registration { return nil }

func (d *fakeDAG) GetHeight(genesis.Participant) uint32 { return uint32(len(d.events)) }

func (d *fakeDAG) FindEvent(_ genesis.Participant, sequence uint32) (certificate.EventClaim, bool) {
	if sequence == 0 || int(sequence) > len(d.events) {
		return certificate.EventClaim{}, false
	}
	return d.events[sequence-1], true
}

// peerDAG adds one peer's registrations of round to a fakeDAG.
type peerDAG struct {
	*fakeDAG
	round         uint64
	registrations []certificate.Registration
}

func (d *peerDAG) AddRegistration(_ time.Duration, registration certificate.Registration) error {
	if registration.Round != d.round {
		return errors.New("another round is open")
	}
	if !slices.Contains(d.registrations, registration) {
		d.registrations = append(d.registrations, registration)
	}
	return nil
}

func (d *peerDAG) ListRegistrations(genesis.Participant) []certificate.Registration {
	sorted := slices.SortedFunc(slices.Values(d.registrations), func(a, b certificate.Registration) int { return b.Compare(a) })
	return slices.DeleteFunc(slices.Clone(sorted), func(r certificate.Registration) bool {
		return slices.Index(sorted, r) >= consensus.KeptRegistrationCount && slices.Index(d.registrations, r) >= consensus.MaxRegistrationRecords
	})
}

type process struct {
	*Signer
	cluster *cluster
	dag     fakeDAG
	// disk is the durable Record.
	disk *Record
}

// newCluster returns a network in round certifiedRound+1.
func newCluster(t *testing.T, fullNodeCount int, certifiedRound uint64, edits ...func(*genesis.File)) *cluster {
	c := &cluster{Network: testnetwork.New(fullNodeCount, fullNodeCount, edits...), t: t, random: rand.New(rand.NewPCG(1, 2)), dag: new(fakeDAG)}
	c.head = catchup.Head{Config: c.Config, CertifiedRound: certifiedRound}
	for index := range c.Keys {
		c.peers = append(c.peers, c.newPeer(index))
	}
	return c
}

// newPeer returns a full node that votes.
func (c *cluster) newPeer(index int) *Signer {
	peer := New(c.Now(), Options{Key: c.Keys[index], Head: c.head, Record: c.newFirstRecord(), Random: c.random})
	peer.state, peer.registration.Round, peer.registration.confirmedRound = stateRunning, 1, noRound
	peer.keyCheck.config = c.Config
	peer.options.ConfirmStart = func() bool { return false }
	c.openRound(peer)
	return peer
}

func (c *cluster) openRound(peer *Signer) {
	round := c.head.CertifiedRound + 1
	peer.Follow(c.Now(), c.head, catchup.StateCurrent)
	peer.OpenRound(Round{Number: round, Self: peer.role.Self, DAG: &peerDAG{fakeDAG: c.dag, round: round}, HasSignedModel: func() bool { return false }})
}

func (c *cluster) newFirstRecord() *Record { return new(NewFirstRecord(c.Config.NetworkID)) }

// newCrashRecord returns the record of a running process with session 0.
func (c *cluster) newCrashRecord() *Record {
	return &Record{NetworkID: c.Config.NetworkID, Participant: new(genesis.Participant), Sessions: []certificate.Session{0}}
}

// decideRound returns the open round's decision, which names the greatest registration at any peer.
func (c *cluster) decideRound() certificate.Decision {
	greatest := certificate.Registration{Session: c.head.Sessions.Get(0)}
	for _, peer := range c.peers {
		if dag := peer.rounds.open.DAG; dag != nil && !c.isClosed && c.Config.Settings.Has(genesis.RuleSessions) {
			greatest = slices.MaxFunc(append([]certificate.Registration{greatest}, dag.ListRegistrations(0)...), certificate.Registration.Compare)
		}
	}
	return certificate.Decision{
		Statement: certificate.DecisionStatement{Round: c.head.CertifiedRound + 1}, Table: make(certificate.Table, len(c.Keys)),
		Sessions: certificate.Sessions{greatest.Session},
	}
}

func (c *cluster) startProcess(record *Record, edits ...func(*Options)) *process {
	options := Options{Key: c.Keys[0], Head: c.head, Record: record, Random: c.random}
	for _, edit := range edits {
		edit(&options)
	}
	p := &process{Signer: New(c.Now(), options), cluster: c, disk: record}
	p.followCluster()
	return p
}

// advanceRound certifies the open round at all peers and at processes.
func (c *cluster) advanceRound(processes ...*process) {
	decision := c.decideRound()
	c.certifyRound(decision)
	for _, p := range processes {
		p.HandleDecision(c.Config, decision)
		p.followCluster()
	}
}

func (c *cluster) certifyRound(decision certificate.Decision) {
	c.head.CertifiedRound, c.head.Sessions, c.head.Decision, c.isClosed, *c.dag = decision.Statement.Round, decision.Sessions, nil, false, fakeDAG{}
	for _, peer := range c.peers {
		c.openRound(peer)
	}
}

func (c *cluster) signEvent(sequence uint32) certificate.EventClaim {
	claim := certificate.EventClaim{Round: c.head.CertifiedRound + 1, Sequence: sequence}
	claim.Signature = c.Keys[0].Sign(claim.Message(c.Config.NetworkID))
	return claim
}

func (p *process) followCluster() {
	p.Follow(p.cluster.Now(), p.cluster.head, catchup.StateCurrent)
	p.OpenRound(Round{Number: p.cluster.head.CertifiedRound + 1, DAG: &p.dag})
	p.runFor(2 * time.Second)
}

func (p *process) runFor(duration time.Duration) {
	c := p.cluster
	c.RunSteps(duration, 50*time.Millisecond, func() {
		ready := machine.Advance(p, c.Now())
		if ready.Record != nil {
			p.disk = p.encodeAndDecode(ready.Record)
		}
		for _, call := range ready.Calls {
			result := machine.CallResult{ID: call.ID, Peer: call.Peer, Err: errors.New("unreachable")}
			if !slices.Contains(c.unreachable, call.Peer) {
				result.Response, result.Err = c.peers[call.Peer].ServeCall(c.Now(), 0, call.Request)
			}
			p.HandleCallResult(c.Now(), result)
		}
	})
}

func (p *process) encodeAndDecode(record *Record) *Record {
	decoded, err := DecodeRecord(record.Encode(), record.NetworkID)
	if err != nil {
		p.cluster.t.Fatal(err)
	}
	return decoded
}

// receiveFrom delivers the messages that peer has queued.
func (p *process) receiveFrom(peer genesis.Participant) {
	for _, message := range p.cluster.peers[peer].Ready().Messages {
		if err := p.Receive(p.cluster.Now(), peer, message.Data); err != nil {
			p.cluster.t.Fatal(err)
		}
	}
}

// requirePermissions checks the permissions of the open round and of the following ones, which it opens.
func (p *process) requirePermissions(expected ...Permission) {
	p.cluster.t.Helper()
	for index, permission := range expected {
		if index > 0 {
			p.cluster.advanceRound(p)
		}
		if actual := p.GetPermission(); actual != permission {
			p.cluster.t.Fatalf("round %d has permission %d, expected %d (%+v)", p.rounds.open.Number, actual, permission, p.GetRefusal())
		}
		if isRefused := p.GetRefusal().Kind != NotRefused; isRefused == (permission == PermitHeader) && p.GetOwnHeader() == nil {
			p.cluster.t.Fatalf("permission %d comes with refusal %+v", permission, p.GetRefusal())
		}
	}
}
