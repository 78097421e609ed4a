package catchup

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// memoryStore is the Store of a network without roster changes.
type memoryStore struct {
	context   certificate.RoundContext
	decisions []certificate.Decision
	models    []certificate.Model
	evidence  []certificate.Evidence
	headers   map[uint64][]certificate.Header
}

func (s *memoryStore) GetHead() Head {
	head := Head{
		CertifiedRound: uint64(len(s.models)), PreviousDigest: s.context.PreviousDigest, Config: s.context.Config, Bans: s.context.Bans,
	}
	if len(s.decisions) > len(s.models) {
		head.Decision = &s.decisions[len(s.models)]
	}
	return head
}

func (s *memoryStore) GetDecision(round uint64) (certificate.Decision, error) {
	return s.decisions[round-1], nil
}

func (s *memoryStore) AddDecision(decision certificate.Decision) (err error) {
	if len(s.decisions) == len(s.models) && decision.Statement.Round == s.context.Round {
		if err = decision.Verify(s.context.Config); err == nil {
			s.decisions = append(s.decisions, decision)
		}
	}
	return err
}

func (s *memoryStore) AddModel(model certificate.Model) error {
	if len(s.decisions) > len(s.models) && model.Statement.Round == s.context.Round {
		s.context, s.models = s.context.Advance(s.decisions[len(s.models)]), append(s.models, model)
	}
	return nil
}

func (s *memoryStore) GetConfig(uint64) *genesis.Config { return s.context.Config }
func (s *memoryStore) GetModel(round uint64) (certificate.Model, error) {
	return s.models[round-1], nil
}
func (s *memoryStore) ListEvidence() []certificate.Evidence {
	return slices.SortedFunc(slices.Values(s.evidence), func(a, b certificate.Evidence) int { return cmp.Compare(a.Round, b.Round) })
}
func (s *memoryStore) ListHeaders(round uint64) []certificate.Header { return s.headers[round] }
func (s *memoryStore) GetRecipe() []byte                             { return nil }
func (s *memoryStore) AddRecipe([]byte) error                        { return errors.New("no recipe") }
func (s *memoryStore) ListAddressRecords() [][]byte                  { return nil }
func (s *memoryStore) AddAddressRecords([][]byte) error              { return nil }
func (s *memoryStore) AddChanges([][]byte) error                     { return nil }

// cluster delivers each message and call in one step. The last of its nodes is a light node.
type cluster struct {
	simnet.Clock
	testnetwork.Network
	t     *testing.T
	nodes []*testNode
}

type testNode struct {
	*Machine
	id    genesis.Participant
	store *memoryStore
	// side is equal at nodes that reach each other.
	side      int
	uplinks   []genesis.Participant
	callCount int
	// hasLostHistory is that of the Options of the next restart.
	hasLostHistory bool
	// dagHeaders and dagEvidence collect the output for the open round.
	dagHeaders  []certificate.Header
	dagEvidence []certificate.Evidence
}

func newCluster(t *testing.T, fullNodeCount int) *cluster {
	c := &cluster{t: t, Network: testnetwork.New(fullNodeCount+1, fullNodeCount)}
	for index := range c.Keys {
		store := &memoryStore{context: certificate.NewFirstRoundContext(c.Config), headers: map[uint64][]certificate.Header{}}
		c.nodes = append(c.nodes, &testNode{id: genesis.Participant(index), store: store})
		c.restartNode(c.nodes[index])
	}
	return c
}

func (c *cluster) restartNode(n *testNode) {
	n.Machine = New(c.Now(), Options{
		Key: c.Keys[n.id].Public(), Store: n.store, Head: n.store.GetHead(), Random: rand.New(rand.NewPCG(1, uint64(n.id))),
		HasLostHistory: n.hasLostHistory,
	})
	n.OpenRound(c.Now())
}

func (c *cluster) connectNodes(first, second *testNode) {
	purpose := machine.PurposeGossip
	if !first.role.IsFull {
		purpose = machine.PurposeLight
	}
	first.AddPeer(c.Now(), second.id, purpose)
	second.AddPeer(c.Now(), first.id, purpose)
}

// certifyRound gives nodes the certificates of their next round, in which the light lab has value.
func (c *cluster) certifyRound(nodes []*testNode, value certificate.Value) {
	table := make(certificate.Table, len(c.nodes))
	table[len(table)-1] = value
	decision := nodes[0].store.context.NewDecision(table, "", signing.Hash{})
	decision.Certificate = c.Certify(decision.Statement.Message())
	model := certificate.Model{Statement: certificate.ModelStatement{
		Round: decision.Statement.Round, DecisionDigest: decision.Statement.Digest(),
	}}
	for _, n := range nodes {
		n.store.decisions = append(n.store.decisions, decision)
		_ = n.store.AddModel(model)
		c.followStore(n)
	}
}

func (c *cluster) followStore(n *testNode) {
	head := n.store.GetHead()
	for _, decision := range n.store.decisions[n.head.GetDecidedRound():] {
		n.HandleDecision(c.Now(), decision)
	}
	if n.SetHead(c.Now(), head); n.round.number <= head.CertifiedRound {
		n.OpenRound(c.Now())
	}
}

func (c *cluster) runFor(duration time.Duration) {
	c.RunSteps(duration, 50*time.Millisecond, func() {
		for _, n := range c.nodes {
			c.executeReady(n, machine.Advance(n, c.Now()))
		}
	})
}

func (c *cluster) executeReady(n *testNode, ready Ready) {
	n.store.evidence = append(n.store.evidence, ready.Evidence...)
	n.dagHeaders, n.dagEvidence = append(n.dagHeaders, ready.RoundHeaders...), append(n.dagEvidence, ready.RoundEvidence...)
	for _, headers := range ready.FinishedHeaders {
		n.store.headers[headers[0].Round] = headers
	}
	for _, request := range ready.Neighbors {
		n.uplinks = request.Peers
	}
	for _, message := range ready.Messages {
		if peer := c.nodes[message.Peer]; peer.side == n.side {
			input := c.requireInput(Server{peer.store}.ReadMessage(n.id, message.Data))
			c.followStore(peer)
			peer.Receive(c.Now(), input)
		}
	}
	n.callCount += len(ready.Calls)
	for _, call := range ready.Calls {
		var input *Input
		if peer := c.nodes[call.Peer]; peer.side == n.side {
			reply := peer.ServeCall(c.Now(), c.requireInput(Server{peer.store}.ReadRequest(n.id, call.Request)))
			input = c.requireInput(Server{n.store}.ReadReply(peer.id, nodepb.Encode(reply)))
			c.followStore(n)
		}
		n.HandleReply(c.Now(), call.ID, call.Peer, input)
	}
}

func (c *cluster) requireInput(input *Input, err error) *Input {
	if err != nil {
		c.t.Fatal(err)
	}
	return input
}

func (c *cluster) requireState(n *testNode, expected State) {
	c.t.Helper()
	if n.GetState() != expected {
		c.t.Fatalf("at %v node %d is in state %d, expected %d: %s", c.Now(), n.id, n.GetState(), expected, n.ExplainState())
	}
}

// splitAt cuts the nodes before index off from the others.
func (c *cluster) splitAt(index int) {
	for _, n := range c.nodes {
		n.side = min(int(n.id)/index, 1)
	}
}

func (c *cluster) heal() { c.splitAt(len(c.nodes)) }

// signHeader returns a header of the light lab.
func (c *cluster) signHeader(round uint64, payload byte) certificate.Header {
	light := genesis.Participant(len(c.nodes) - 1)
	return certificate.Header{Participant: light, Round: round, PayloadHash: signing.Hash{payload}}.Sign(c.Config.NetworkID, c.Keys[light])
}

func (c *cluster) countNodes(isCounted func(*testNode) bool) int {
	return len(c.nodes) - len(slices.DeleteFunc(slices.Clone(c.nodes), isCounted))
}
