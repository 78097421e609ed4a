package simulation

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
)

// disk is what survives a restart.
type disk struct {
	decisions []certificate.Decision
	// records is the WAL of the open round, of which the first syncedCount are durable.
	records     [][]byte
	syncedCount int
	deadline    time.Duration
}

// node models a node's round lifecycle around the production gossip.Round. It
// signs at once after a restart and drops a round at once on its certificate,
// which is harsher on the protocol than the real node.
type node struct {
	*simulation
	index int
	id    genesis.Participant
	disk  disk

	// readsWAL is false for a node that never restarts, which saves the memory of its records.
	readsWAL bool

	isUp, isStopped, isWiped bool
	// epoch invalidates the timers of an earlier process or round.
	epoch        int
	pausedUntil  time.Duration
	pausedInputs []func()

	options  consensus.Options
	protocol gossip.Protocol // nil after the last round, and on a light node
	tickAt   time.Duration
	mesh     *gossip.Mesh
	selected []genesis.Participant
	links    []*link
	// knownEvidence holds the evidence that the node has learned in the open round.
	knownEvidence []certificate.Evidence
	// resolvedHeaders holds the updates whose takeover has ended. A fork reopens them.
	resolvedHeaders []certificate.Header
	receivedBytes   int
	isBusy          bool
}

func newNode(s *simulation, index int) *node {
	readsWAL := slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Kind == PowerLoss && slices.Contains(fault.Nodes, index) })
	return &node{simulation: s, index: index, id: genesis.Participant(index), readsWAL: readsWAL}
}

func (n *node) isHonest() bool { return n.Byzantine[n.index] == "" }

func (n *node) isRunning() bool { return n.isUp && n.now >= n.pausedUntil }

func (n *node) start() {
	if n.isUp || n.isStopped {
		return
	}
	n.isUp, n.mesh, n.knownEvidence = true, nil, nil
	n.options = consensus.Options{
		RoundContext: certificate.NewFirstRoundContext(n.network.Config), Self: n.id, Key: n.network.Keys[n.index], SignatureCache: n.cache,
	}
	for _, decision := range n.disk.decisions {
		n.advanceOptions(decision)
	}
	n.execute(n.openRound)
}

func (n *node) advanceOptions(decision certificate.Decision) {
	n.options.RoundContext = n.options.Advance(decision)
	if decision.Amendment != "" {
		n.mesh = nil
	}
}

func (n *node) losePower() {
	n.isUp, n.protocol, n.selected, n.pausedUntil, n.pausedInputs = false, nil, nil, 0, nil
	n.epoch++
	keptCount := n.disk.syncedCount + n.random.IntN(len(n.disk.records)-n.disk.syncedCount+1)*n.random.IntN(2)
	n.disk.records, n.disk.syncedCount = n.disk.records[:keptCount], keptCount
	for _, l := range slices.Clone(n.links) {
		n.disconnect(l)
	}
}

func (n *node) pause(duration time.Duration) {
	n.pausedUntil = max(n.pausedUntil, n.now+duration)
	n.schedule(duration, func() { n.execute(func() {}) })
}

// execute gives the node an input, once it runs, and handles the output.
func (n *node) execute(input func()) {
	if !n.isUp {
		return
	}
	n.pausedInputs = append(n.pausedInputs, input)
	if !n.isRunning() || n.isBusy {
		return
	}
	n.isBusy = true
	for index := 0; index < len(n.pausedInputs); index++ {
		n.pausedInputs[index]()
		n.handleReady()
	}
	clear(n.pausedInputs)
	n.isBusy, n.pausedInputs = false, n.pausedInputs[:0]
}

// setTimer runs input after delay, unless the process or the round ends first.
func (n *node) setTimer(delay time.Duration, input func()) {
	epoch := n.epoch
	n.schedule(delay, func() {
		n.execute(func() {
			if n.epoch == epoch {
				input()
			}
		})
	})
}

func (n *node) openRound() {
	n.epoch++
	n.protocol, n.tickAt, n.resolvedHeaders = nil, -1, nil
	config := n.options.Config
	if !config.IsFull(n.id) {
		n.setTimer(time.Second, n.pollDecision)
		return
	}
	if n.topologies[config.Digest] == nil {
		n.topologies[config.Digest] = gossip.NewTopology(config)
	}
	if n.mesh == nil {
		n.mesh = gossip.NewMeshWithTopology(config, n.id, n.topologies[config.Digest])
	}
	if n.options.Round <= n.RoundCount {
		n.startProtocol(gossip.Options{Topology: n.mesh.Topology(), VerifyKey: func(certificate.Header, []byte) bool { return false }})
	}
	var maintainLinks func()
	maintainLinks = func() {
		n.updateLinks()
		n.setTimer(time.Second, maintainLinks)
	}
	maintainLinks()
}

func (n *node) startProtocol(gossipOptions gossip.Options) {
	record := n.getRound(n.options)
	n.options.Layout = record.layout
	if kind := n.Byzantine[n.index]; kind == "" {
		n.protocol = gossip.New(n.options, gossipOptions)
	} else {
		n.protocol = byzantine.New(n.buildAdversary(kind, n.network.Keys), n.options, gossipOptions)
	}
	if err := n.protocol.Restore(n.disk.records); err != nil && n.isHonest() {
		n.fail("node %d cannot restore its WAL: %v", n.index, err)
	}
	if n.disk.deadline == 0 {
		// A node that opens late learns the deadline from the others' deadline events.
		n.disk.deadline = max(record.openedAt+n.Period, n.now+n.Period/2) + drawDuration(n.random, n.MaxLatency)
	}
	n.protocol.Tick(n.now)
	core := n.protocol.Consensus()
	core.SetDeadline(n.disk.deadline)
	if !n.isWiped {
		core.EnableSigning()
		if n.isHonest() {
			record.latestDeadline = max(record.latestDeadline, n.disk.deadline)
		}
	}
	for _, evidence := range n.knownEvidence {
		if n.options.Bans.CountsEvidence(evidence, n.options.Round) && n.options.Config.IsActive(evidence.Participant) {
			n.checkAccepted(core.AddEvidence(n.now, evidence))
		}
	}
	n.knownEvidence = nil
	for _, l := range n.links {
		n.addPeer(l)
	}
}

func (n *node) checkAccepted(err error) {
	if err != nil {
		n.fail("node %d refuses a valid input: %v", n.index, err)
	}
}

func (n *node) addPeer(l *link) {
	if n.protocol != nil && !l.isClosed {
		n.protocol.AddPeer(n.now, l.to.id)
	}
}

// pollDecision follows the rounds on a light node, which a change may promote.
func (n *node) pollDecision() {
	if other := n.nodes[n.random.IntN(n.FullNodeCount)]; other.isHonest() && n.canConnect(n, other) && len(other.disk.decisions) > len(n.disk.decisions) {
		n.finishRound(other.disk.decisions[len(n.disk.decisions)])
		return
	}
	n.setTimer(200*time.Millisecond, n.pollDecision)
}

func (n *node) receive(l *link, message []byte) {
	n.receivedBytes += len(message)
	round, _ := gossip.PeekRound(message)
	if round < n.options.Round {
		n.sendDecision(l.reverse, round)
	} else if round == n.options.Round && n.protocol != nil {
		if err := n.protocol.Receive(n.now, l.from.id, message); err != nil {
			n.dropFaulty(l.from.id, err)
		}
	}
}

func (n *node) dropFaulty(id genesis.Participant, cause error) {
	if n.nodes[id].isHonest() {
		n.fail("node %d takes honest node %d for faulty: %v", n.index, id, cause)
	}
	if l := n.findLink(id); l != nil {
		n.disconnect(l)
	}
}

// sendDecision pushes a certificate to a neighbour that lacks it. A Byzantine node pushes none.
func (n *node) sendDecision(l *link, round uint64) {
	if !n.isHonest() || l.to.options.Round != round {
		return
	}
	decision := n.disk.decisions[round-1]
	n.send(l, func() {
		if l.to.options.Round == round && l.to.protocol != nil {
			l.to.protocol.Tick(n.now)
			l.to.checkAccepted(l.to.protocol.Consensus().AdoptDecision(decision))
		}
	})
}

func (n *node) handleReady() {
	if n.protocol == nil {
		return
	}
	ready := n.protocol.Ready()
	if n.readsWAL {
		if n.disk.records = append(n.disk.records, ready.Records...); ready.MustSync {
			n.disk.syncedCount = len(n.disk.records)
		}
	}
	for _, message := range ready.Messages {
		if l := n.findLink(message.Peer); l != nil {
			n.send(l, func() { l.to.receive(l, message.Data) })
		}
	}
	for _, id := range ready.Faulty {
		n.dropFaulty(id, nil)
	}
	n.knownEvidence = append(n.knownEvidence, ready.Evidence...)
	if n.isHonest() {
		n.checkReady(&ready)
	}
	if ready.Decision != nil {
		n.finishRound(*ready.Decision)
		n.handleReady()
		return
	}
	n.fetchPayloads(ready.TimelyHeaders)
	if len(ready.Forks) > 0 {
		n.fetchPayloads(n.resolvedHeaders)
		n.resolvedHeaders = nil
	}
	if at, isSet := n.protocol.NextTick(); isSet && (n.tickAt < 0 || at < n.tickAt) {
		n.tickAt = at
		n.setTimer(at-n.now, func() {
			if n.tickAt == at {
				n.tickAt = -1
				n.protocol.Tick(n.now)
			}
		})
	}
}

func (n *node) finishRound(decision certificate.Decision) {
	n.disk = disk{decisions: append(n.disk.decisions, decision)}
	for _, l := range n.links {
		n.sendDecision(l, n.options.Round)
	}
	n.advanceOptions(decision)
	n.openRound()
}
