package aggregation

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// Every step of a cluster takes a fixed time, so that tests can count the steps on the critical path.
const (
	messageDelay = 100 * time.Millisecond
	gossipDelay  = 400 * time.Millisecond
	jobDelay     = 10 * time.Millisecond

	partChunks       = 2
	checkpointChunks = 64
)

var errNotStored = errors.New("not stored")

// cluster runs machines with executors that replace arithmetic by hashing.
type cluster struct {
	simnet.Clock
	t      *testing.T
	config *genesis.Config
	layout *availability.Layout
	nodes  []*testNode

	// certified holds the certified statement of each round, from 0.
	certified []certificate.ModelStatement
	// signers counts the nodes that have signed each statement.
	signers map[certificate.ModelStatement]int
	// partChunkCount starts as partChunks.
	partChunkCount int64
	// partBytes, if set, replaces partChunkCount.
	partBytes int64
	// drawNoteDelay, if set, replaces gossipDelay for notes.
	drawNoteDelay func() time.Duration
}

type testNode struct {
	*Machine
	cluster   *cluster
	id        genesis.Participant
	neighbors []*testNode

	// isDown nodes take no input. isSilent ones never answer a call. A nonzero resultSalt makes computed results wrong.
	isDown, isSilent bool
	resultSalt       byte
	// The downlink takes chunkTime per chunk, and is busy until downlinkFreeAt.
	chunkTime, downlinkFreeAt time.Duration
	// The node serves no blob of refusedRound, unless that is 0.
	refusedRound uint64
	// damagesNextDownload makes the next complete checkpoint damagedBlob, until it is released.
	damagesNextDownload bool
	damagedBlob         Blob
	// unreadable holds the stripes whose computation fails.
	unreadable availability.StripeSet

	memory, stored map[Blob]bool
	chunkCounts    map[Blob]int
	manifests      map[Blob][]signing.Hash
	// heldModel is the finalized one. It has no fragments while a Step modifies it.
	heldModel Model
	// step is the Step that waits for its parts, or nil.
	step *Step

	headRound                  uint64
	finalized                  *Model
	finalizedAt                time.Duration
	demand                     Demand
	notes                      []Note
	stepCount, wrongModelCount int
	fetches                    []Fetch
	retrievals                 []Retrieval
}

// newCluster returns nodes that hold the initial model. Every node is a neighbour of every full node.
func newCluster(t *testing.T, labCount, fullNodeCount, stripeCount int) *cluster {
	return newFragmentedCluster(t, labCount, fullNodeCount, stripeCount, 1)
}

func newFragmentedCluster(t *testing.T, labCount, fullNodeCount, stripeCount, fragmentCount int) *cluster {
	config := testnetwork.New(labCount, fullNodeCount, func(file *genesis.File) {
		file.Settings.Stripes, file.Settings.FragmentCount, file.Model.InitialHash = stripeCount, fragmentCount, signing.Hash{1}
	}).Config
	c := &cluster{t: t, config: config, layout: availability.NewLayout(config), signers: map[certificate.ModelStatement]int{}}
	c.partChunkCount = partChunks
	c.certified = []certificate.ModelStatement{GetInitialStatement(config)}
	for id := range genesis.Participant(labCount) {
		n := &testNode{cluster: c, id: id}
		n.start(new(c.getModel(0)))
		for _, other := range c.nodes[:min(len(c.nodes), fullNodeCount)] {
			n.connect(other)
		}
		c.nodes = append(c.nodes, n)
	}
	return c
}

func (c *cluster) GetConfig(uint64) *genesis.Config { return c.config }

func (c *cluster) GetModel(round uint64) (certificate.ModelStatement, error) {
	return c.certified[round], nil
}

func (c *cluster) getModel(round uint64) Model {
	return NewModel(round, c.certified[round].GetFragmentHashes())
}

func (c *cluster) GetBlobSize(blob Blob) int64 {
	if blob.Kind == BlobPart && c.partBytes > 0 {
		return c.partBytes
	}
	return ChunkBytes * map[BlobKind]int64{BlobPart: c.partChunkCount, BlobManifest: 1, BlobCheckpoint: checkpointChunks}[blob.Kind]
}

func (c *cluster) listFullNodes() []*testNode { return c.nodes[:len(c.config.FullNodes)] }

// newTable accepts the updates of the first acceptedCount labs.
func (c *cluster) newTable(acceptedCount int) certificate.Table {
	table := make(certificate.Table, len(c.nodes))
	for participant := range acceptedCount {
		hash := signing.Hash{byte(participant), byte(len(c.certified))}
		table[participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: hash}
	}
	return table
}

func (c *cluster) getOpenRound() uint64 { return uint64(len(c.certified)) }

// cutRound opens the next round, in which each full node expects table and stores its primary stripes except lostStripes.
func (c *cluster) cutRound(table certificate.Table, lostStripes availability.StripeSet) {
	round := c.getOpenRound()
	for creator, n := range c.listFullNodes() {
		n.input(0, func() {
			n.OpenRound(c.Now(), c.config, round, c.layout)
			n.SetSigning(c.Now(), round, true)
			n.ExpectTable(c.Now(), round, table)
			n.SetCompleteStripes(c.Now(), round, c.layout.GetPrimaryStripes(genesis.Creator(creator))&^lostStripes)
		})
	}
}

// decideRound makes the full nodes decide after delay, and hold the certificate one dissemination later.
func (c *cluster) decideRound(delay time.Duration, table certificate.Table, amendment string) {
	context := certificate.NewFirstRoundContext(c.config)
	context.Round = c.getOpenRound()
	decision := context.NewDecision(table, amendment, signing.Hash{})
	for _, n := range c.listFullNodes() {
		n.input(delay, func() { n.Decide(c.Now(), decision) })
		n.input(delay+gossipDelay, func() {
			if n.headRound == context.Round-1 {
				n.SetHead(c.Now(), n.headRound, &decision)
			}
		})
	}
}

// runRound runs a round that accepts every update for 30 s.
func (c *cluster) runRound() {
	table := c.newTable(len(c.nodes))
	c.cutRound(table, 0)
	c.decideRound(2*gossipDelay, table, "")
	c.RunFor(30 * time.Second)
}

// requireFinalized checks that every running node holds the model of round, and returns when the last one got it.
func (c *cluster) requireFinalized(round uint64) (last time.Duration) {
	c.t.Helper()
	if c.getOpenRound() <= round {
		c.t.Fatalf("round %d is not certified; node 0 has status %+v", round, c.nodes[0].GetStatus())
	}
	for _, n := range c.nodes {
		if expected := c.getModel(round); !n.isDown && (n.finalized == nil || *n.finalized != expected) {
			c.t.Fatalf("node %d holds model %v, expected %v", n.id, n.finalized, expected)
		}
		last = max(last, n.finalizedAt)
	}
	return last
}

func (c *cluster) requireStall(round uint64) {
	c.t.Helper()
	if c.getOpenRound() != round {
		c.t.Fatalf("round %d is open, expected a stall in round %d", c.getOpenRound(), round)
	}
}

// start replaces n by a process without neighbours that has only model, which may be nil.
func (n *testNode) start(model *Model) {
	c := n.cluster
	for _, neighbor := range slices.Clone(n.neighbors) {
		n.disconnect(neighbor)
	}
	*n = testNode{
		cluster: c, id: n.id, headRound: c.getOpenRound() - 1,
		memory: map[Blob]bool{}, stored: map[Blob]bool{}, chunkCounts: map[Blob]int{}, manifests: map[Blob][]signing.Hash{},
	}
	if model != nil {
		n.heldModel = *model
		n.storeCheckpoint(*model)
	}
	random := rand.New(rand.NewPCG(1, uint64(n.id)))
	n.Machine = New(Options{History: c, Key: c.config.Members[n.id].PublicKey, Model: model, Random: random})
	n.SetPeerConfig(c.Now(), c.config, nil)
	n.SetHead(c.Now(), n.headRound, nil)
	n.input(0, func() {})
}

func (n *testNode) storeCheckpoint(model Model) {
	for index := range model.Fragments.Len() {
		n.stored[model.GetCheckpoint(index)] = true
	}
}

func (n *testNode) connect(other *testNode) {
	for _, pair := range [][2]*testNode{{n, other}, {other, n}} {
		pair[0].neighbors = append(pair[0].neighbors, pair[1])
		pair[0].AddPeer(n.cluster.Now(), pair[1].id)
	}
}

func (n *testNode) disconnect(other *testNode) {
	for _, pair := range [][2]*testNode{{n, other}, {other, n}} {
		pair[0].neighbors = slices.DeleteFunc(pair[0].neighbors, func(neighbor *testNode) bool { return neighbor == pair[1] })
		pair[0].RemovePeer(n.cluster.Now(), pair[1].id)
	}
}

// input calls apply after delay, and then executes the machine's output.
func (n *testNode) input(delay time.Duration, apply func()) {
	process := n.Machine
	n.cluster.Schedule(delay, func() {
		if n.isDown || n.Machine != process {
			return
		}
		previousTick, _ := n.GetNextTick()
		apply()
		ready := n.Ready()
		n.executeJobs(&ready.Jobs)
		n.executeOutput(&ready)
		if at, ok := n.GetNextTick(); ok && (at != previousTick || at <= n.cluster.Now()) {
			n.input(max(at-n.cluster.Now(), 0), func() { n.Tick(n.cluster.Now()) })
		}
	})
}

func (n *testNode) executeOutput(ready *Ready) {
	c := n.cluster
	for _, message := range ready.Messages {
		receiver := c.nodes[message.Peer]
		receiver.input(messageDelay, func() {
			if err := receiver.Receive(c.Now(), n.id, message.Data); err != nil {
				c.t.Error(err)
			}
		})
	}
	if ready.Demand != nil {
		n.demand = *ready.Demand
	}
	if ready.WrongModel != nil {
		n.wrongModelCount++
	}
	for _, own := range ready.Notes {
		n.publishNote(own)
	}
	if ready.Certificate != nil {
		n.storeCertificate(ready.Certificate)
	}
}

func (n *testNode) publishNote(own Note) {
	c, round := n.cluster, n.round.number
	n.notes = append(n.notes, own)
	note := gossip.Note{Kind: own.Kind, Creator: n.id, Body: own.Body}
	if note.Kind == gossip.NoteModel {
		statement := note.GetModelStatement(c.config, round)
		c.signers[statement]++
		for other, count := range c.signers {
			if other.Round == round && other != statement && min(count, c.signers[statement]) >= c.config.Quorum() {
				c.t.Errorf("quorums have signed two models of round %d", round)
			}
		}
	}
	for _, receiver := range c.listFullNodes() {
		delay := gossipDelay
		if c.drawNoteDelay != nil {
			delay = c.drawNoteDelay()
		}
		receiver.input(delay, func() { receiver.AddNotes(c.Now(), round, []gossip.Note{note}) })
	}
}

func (n *testNode) storeCertificate(model *certificate.Model) {
	c, round := n.cluster, model.Statement.Round
	signed := model.Statement
	signed.FragmentHashes = ""
	if err := model.Statement.Validate(c.config); err != nil || c.signers[signed] < c.config.Quorum() || n.decision == nil {
		c.t.Fatalf("node %d certifies a model that %d nodes signed, with decision %v and error %v", n.id, c.signers[signed], n.decision, err)
	}
	c.certified = append(c.certified[:round], model.Statement)
	for _, receiver := range c.nodes {
		delay := messageDelay
		if receiver == n {
			delay = 0
		}
		receiver.input(delay, func() {
			receiver.headRound = max(receiver.headRound, round)
			receiver.SetHead(c.Now(), receiver.headRound, nil)
		})
	}
}

func (n *testNode) executeJobs(jobs *Jobs) {
	c := n.cluster
	for _, blob := range jobs.Releases {
		if blob == n.damagedBlob {
			n.damagedBlob = Blob{}
		}
		if n.step != nil && !n.memory[blob] && slices.Contains(n.step.Parts, blob) {
			n.step = nil
			n.input(jobDelay, func() { n.HandleModel(c.Now(), "", certificate.Optional[certificate.Standings]{}, errNotStored) })
		}
		delete(n.memory, blob)
		delete(n.chunkCounts, blob)
	}
	if model := jobs.Finalized; model != nil {
		n.heldModel, n.finalized, n.finalizedAt = *model, model, c.Now()
		if model.Round%GetCheckpointInterval(c.config) == 0 {
			n.storeCheckpoint(*model)
		}
		if n.round != nil && n.round.number <= model.Round {
			n.input(0, func() { n.CloseRound(c.Now()) })
		}
	}
	if job := jobs.Computation; job != nil {
		n.input(jobDelay, func() { n.computeParts(job) })
	}
	for _, job := range jobs.Fetches {
		n.fetchChunk(job)
	}
	n.step = cmp.Or(jobs.Step, n.step)
	isArriving := func(part Blob) bool { return !n.memory[part] && part.Round <= n.headRound }
	if job := n.step; job != nil && !slices.ContainsFunc(job.Parts, isArriving) {
		n.step = nil
		fragments := n.stepModel(job)
		n.input(jobDelay, func() { n.HandleModel(c.Now(), fragments, certificate.Optional[certificate.Standings]{}, nil) })
	}
	if job := jobs.Load; job != nil {
		err := n.loadModel(job)
		if err == nil {
			n.heldModel = job.Source
		}
		n.input(jobDelay, func() {
			n.HandleModel(c.Now(), job.Source.Fragments, certificate.Optional[certificate.Standings]{}, err)
		})
	}
	n.retrievals = append(n.retrievals, jobs.Retrievals...)
}

func (n *testNode) loadModel(job *Load) error {
	var missing MissingFragmentsError
	for index := range job.Source.Fragments.Len() {
		fragment := job.Source.GetCheckpoint(index)
		if n.memory[fragment] && n.damagesNextDownload {
			n.damagedBlob, n.damagesNextDownload = fragment, false
		}
		if fragment == n.damagedBlob {
			missing.Indexes, missing.Damaged = append(missing.Indexes, index), append(missing.Damaged, fragment)
		} else if n.memory[fragment] {
			n.stored[fragment] = true
		} else if !n.stored[fragment] && (n.heldModel.Fragments == "" || n.heldModel.Fragments.Get(index) != fragment.Root) {
			missing.Indexes = append(missing.Indexes, index)
		}
	}
	if missing.Indexes != nil {
		return &missing
	}
	n.storeCheckpoint(NewModel(job.Round, job.Source.Fragments))
	return nil
}

func (n *testNode) computeParts(job *Computation) {
	for _, index := range job.Indexes {
		root, err := signing.Sum(fmt.Append(nil, job.Round, index, job.Table.Accepted(), n.resultSalt)), errNotStored
		if !n.unreadable.Contains(index) {
			n.memory[newPart(job.Round, index, root)], err = true, nil
		}
		n.HandlePart(n.cluster.Now(), job, index, root, err)
	}
}

func (n *testNode) stepModel(job *Step) genesis.FragmentHashes {
	n.stepCount++
	manifest := Blob{Kind: BlobManifest, Round: job.Round, Root: ComputeAggregateRoot(n.cluster.config, job.Parts)}
	n.stored[manifest], n.manifests[manifest] = true, nil
	for _, part := range job.Parts {
		if !n.memory[part] {
			n.cluster.t.Errorf("node %d applies %v, which is not in its memory", n.id, part)
		}
		n.stored[part], n.manifests[manifest] = true, append(n.manifests[manifest], part.Root)
	}
	base, index := machine.Take(&n.heldModel).Fragments, n.cluster.config.FragmentIndex(job.Round)
	result := base.With(index, signing.Sum(fmt.Append(nil, base.Get(index), manifest.Root)))
	if job.Deferred != "" && job.Deferred != result {
		n.cluster.t.Errorf("node %d defers round %d with hashes %v, expected %v", n.id, job.Round, job.Deferred.List(), result.List())
	}
	return result
}

func (n *testNode) fetchChunk(job Fetch) {
	c, server := n.cluster, n.cluster.nodes[job.Peer]
	n.fetches = append(n.fetches, job)
	if server.isSilent || server.isDown {
		n.input(time.Minute, func() { n.HandleFetch(c.Now(), job, nil, errNotStored) })
		return
	}
	n.downlinkFreeAt = max(n.downlinkFreeAt, c.Now()) + n.chunkTime
	n.input(n.downlinkFreeAt-c.Now()+2*messageDelay, func() {
		if !server.memory[job.Blob] && !server.stored[job.Blob] || job.Blob.Round > 0 && job.Blob.Round == server.refusedRound {
			n.HandleFetch(c.Now(), job, nil, machine.ErrRefused)
			return
		}
		n.chunkCounts[job.Blob]++
		if int64(n.chunkCounts[job.Blob])*ChunkBytes >= c.GetBlobSize(job.Blob) {
			n.memory[job.Blob] = true
		}
		n.HandleFetch(c.Now(), job, server.manifests[job.Blob], nil)
	})
}

func (n *testNode) countNotes(kind gossip.NoteKind) int {
	return len(slices.DeleteFunc(slices.Clone(n.notes), func(note Note) bool { return note.Kind != kind }))
}
