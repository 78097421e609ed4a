package payload

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
)

const testTimeout = time.Minute

type clusterOptions struct {
	labCount, fullNodeCount, stripeCount, parameterCount int
	// period scales all timeouts. The default is short, so that recovery is quick.
	period time.Duration
	// links, if not nil, holds every node's emulated link. The nodes then store their chunks in files.
	links []link.Profile
	// getHooks may be nil.
	getHooks func(c *cluster, id genesis.Participant) Hooks
}

// cluster runs data planes over loopback TLS. It stands in for consensus and gossip: it passes every
// header and attestation to all full nodes, and counts the verdicts.
type cluster struct {
	t       testing.TB
	options clusterOptions
	network testnetwork.Network
	config  *genesis.Config
	layout  *availability.Layout
	ctx     context.Context
	nodes   []*testNode

	mutex    sync.Mutex
	number   uint64
	pieces   map[updateKey][][]byte
	endorsed map[genesis.Participant][]availability.StripeSet
	refusals map[genesis.Participant]map[int]audit.Reason
	blobs    map[BlobID]*Blob
}

type testNode struct {
	id       genesis.Participant
	listener net.Listener
	fs       *store.MemoryFS
	host     *transport.Host
	service  *Service
	round    *Round // requires cluster.mutex to write
	err      error  // requires cluster.mutex
}

// passingAuditor passes every piece.
type passingAuditor struct{}

func (passingAuditor) AddHeader(certificate.Header) []audit.Verdict       { return nil }
func (passingAuditor) MarkUnavailable(certificate.Header) []audit.Verdict { return nil }
func (passingAuditor) Poll(time.Time) []audit.Verdict                     { return nil }
func (passingAuditor) Flush() []audit.Verdict                             { return nil }
func (passingAuditor) AddPiece(_ time.Time, header certificate.Header, index int, _ []byte) []audit.Verdict {
	return []audit.Verdict{{Header: header, Stripes: 1 << index}}
}

func startCluster(t testing.TB, options clusterOptions) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, options: options, blobs: map[BlobID]*Blob{}}
	c.network = testnetwork.New(options.labCount, options.fullNodeCount, func(file *genesis.File) {
		file.Settings.Stripes = options.stripeCount
		file.Settings.RoundPeriod = genesis.Duration(max(options.period, 2*time.Second))
		file.Model.Tensors = []genesis.Tensor{{Name: "weight", Shape: []int{max(options.parameterCount, 20_000)}}}
		for index := range file.Members {
			node := &testNode{id: genesis.Participant(index), fs: store.NewMemoryFS()}
			if file.Members[index].Full {
				var err error
				node.listener, err = net.Listen("tcp", "127.0.0.1:0")
				c.requireNoError(err)
				file.Members[index].Address = node.listener.Addr().String()
			}
			c.nodes = append(c.nodes, node)
		}
	})
	c.config, c.layout = c.network.Config, availability.NewLayout(c.network.Config)
	for _, node := range c.nodes {
		c.startNode(node)
	}
	return c
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startNode(node *testNode) {
	hostOptions := transport.Options{Config: c.config, Key: c.network.Keys[node.id], Listener: node.listener}
	var fileSystem store.FS = node.fs
	var err error
	if c.options.links != nil {
		c.emulateLink(node, &hostOptions)
		fileSystem, err = store.NewOSFS(c.t.TempDir())
		c.requireNoError(err)
	}
	host, err := transport.NewHost(hostOptions)
	c.requireNoError(err)
	options := Options{Host: host, FS: fileSystem, Directory: "payloads", Config: c.config, Self: node.id, OpenBlob: func(id BlobID) *Blob {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.blobs[id]
	}}
	if c.options.getHooks != nil {
		options.Hooks = c.options.getHooks(c, node.id)
	}
	service := NewService(options)
	node.host, node.service = host, service
	host.Start()
	c.t.Cleanup(func() {
		service.Close()
		host.Close()
	})
}

func (c *cluster) emulateLink(node *testNode, options *transport.Options) {
	var addresses []string
	for _, member := range c.config.Members {
		addresses = append(addresses, member.Address)
	}
	network := link.NewNetwork(int(node.id), c.options.links, addresses)
	options.Dial = func(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
		return network.Dial(ctx, address)
	}
	if node.listener != nil {
		options.Listener = network.WrapListener(node.listener)
	}
}

func (c *cluster) waitUntilConnected() {
	for _, node := range c.nodes {
		c.waitUntil("the neighbours are connected", func() bool {
			return len(node.host.Neighbors(transport.PurposePayload)) >= len(node.service.topology.neighbors)
		})
	}
}

// openRound closes the previous round, and opens number on all nodes but the excluded ones.
func (c *cluster) openRound(number uint64, excluded ...int) {
	for _, round := range c.listRounds() {
		c.requireNoError(round.Close(true))
	}
	c.mutex.Lock()
	c.number, c.pieces = number, map[updateKey][][]byte{}
	c.endorsed, c.refusals = map[genesis.Participant][]availability.StripeSet{}, map[genesis.Participant]map[int]audit.Reason{}
	for _, node := range c.nodes {
		node.round = nil
		c.endorsed[node.id], c.refusals[node.id] = make([]availability.StripeSet, c.layout.NodeCount()), map[int]audit.Reason{}
	}
	c.mutex.Unlock()
	for index, node := range c.nodes {
		if !slices.Contains(excluded, index) {
			c.openNodeRound(node)
		}
	}
}

func (c *cluster) openNodeRound(node *testNode) {
	notifications := make(chan struct{}, 1)
	round, err := node.service.OpenRound(RoundOptions{Config: c.config, Round: c.number, Audit: passingAuditor{}, Notify: func() {
		select {
		case notifications <- struct{}{}:
		default:
		}
	}})
	c.requireNoError(err)
	c.mutex.Lock()
	node.round = round
	c.mutex.Unlock()
	go func() {
		for {
			select {
			case <-notifications:
				c.recordOutput(node, round, round.Poll(c))
			case <-round.ctx.Done():
				return
			}
		}
	}()
}

func (c *cluster) listRounds() (rounds []*Round) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		if node.round != nil {
			rounds = append(rounds, node.round)
		}
	}
	return rounds
}

func getKey(header certificate.Header) updateKey {
	return updateKey{header.Participant, header.PayloadHash}
}

func (c *cluster) recordOutput(node *testNode, round *Round, output Output) {
	c.mutex.Lock()
	node.err = output.Err
	for _, verdict := range output.Verdicts {
		if key := verdict.Header.Participant; verdict.Header.Round == c.number {
			c.endorsed[key][node.id] |= verdict.Stripes
			if verdict.Refusal != nil {
				c.refusals[key][int(node.id)] = verdict.Refusal.Reason
			}
		}
	}
	c.mutex.Unlock()
	for _, other := range c.listRounds() {
		if output.Attestation != nil && other.number == round.number && other.isFull() {
			if err := other.AddAttestation(int(node.id), output.Attestation); err != nil {
				c.t.Error(err)
			}
		}
	}
}

func (c *cluster) EndorsedStripes(participant genesis.Participant) []availability.StripeSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.endorsed[participant])
}

func (c *cluster) IsResolved(participant genesis.Participant) bool {
	return c.isEndorsed(participant) || 2*c.countRefusals(participant) >= c.layout.NodeCount()
}

func (c *cluster) isEndorsed(participant genesis.Participant) bool {
	endorsed := c.EndorsedStripes(participant)
	for index := range c.layout.Count() {
		if _, ok := c.layout.FindSufficientDepth(index, func(creator int) bool { return endorsed[creator].Contains(index) }); !ok {
			return false
		}
	}
	return true
}

func (c *cluster) IsJudgedByHalf(participant genesis.Participant) bool {
	endorsers := slices.DeleteFunc(c.EndorsedStripes(participant), func(stripes availability.StripeSet) bool { return stripes == 0 })
	return 2*(len(endorsers)+c.countRefusals(participant)) >= c.layout.NodeCount()
}

func (c *cluster) countRefusals(participant genesis.Participant) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.refusals[participant])
}

// storeUpdate stores a random update on a node, and returns its header.
func (c *cluster) storeUpdate(index int, seed uint64) certificate.Header {
	return c.storePieces(index, c.generatePieces(index, seed))
}

func (c *cluster) generatePieces(index int, seed uint64) [][]byte {
	random := rand.New(rand.NewPCG(seed, uint64(index)))
	values := make([]float32, c.config.Model.ParameterCount())
	for position := range values {
		values[position] = (random.Float32() - 0.5) / 100
	}
	pieces, err := GetCodecLayout(c.config).Encode(values)
	c.requireNoError(err)
	return pieces
}

func (c *cluster) storePieces(index int, pieces [][]byte) certificate.Header {
	hash, err := c.nodes[index].round.StoreOwn(pieces)
	c.requireNoError(err)
	header := certificate.Header{Participant: genesis.Participant(index), Round: c.number, PayloadHash: hash}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pieces[getKey(header)] = pieces
	return header
}

func (c *cluster) addHeaders(headers ...certificate.Header) {
	for _, round := range c.listRounds() {
		round.AddHeaders(headers)
	}
}

// publishAll publishes an update on every node whose round is open.
func (c *cluster) publishAll() (headers []certificate.Header) {
	for _, round := range c.listRounds() {
		header := c.storeUpdate(int(round.self), c.number)
		round.Release(header, nil)
		headers = append(headers, header)
	}
	c.addHeaders(headers...)
	return headers
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for !condition() {
		select {
		case <-time.After(5 * time.Millisecond):
		case <-c.ctx.Done():
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *cluster) waitUntilEndorsed(headers ...certificate.Header) {
	c.t.Helper()
	c.waitUntil("every update has enough endorsements", func() bool {
		return !slices.ContainsFunc(headers, func(header certificate.Header) bool { return !c.isEndorsed(header.Participant) })
	})
}

// checkAggregate decides a table that accepts headers, and compares the aggregate of every full node
// but the faulty ones with that of the published pieces.
func (c *cluster) checkAggregate(headers []certificate.Header, faulty ...int) *Aggregate {
	c.t.Helper()
	table := make(certificate.Table, len(c.nodes))
	for _, header := range headers {
		table[header.Participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: header.PayloadHash}
	}
	var expected []byte
	for index := range c.layout.Count() {
		var pieces []io.ReaderAt
		for _, header := range headers {
			pieces = append(pieces, bytes.NewReader(c.pieces[getKey(header)][index]))
		}
		result, err := getRules(c.config).AggregateStripe(index, pieces)
		c.requireNoError(err)
		expected = append(expected, result...)
	}
	rounds := slices.DeleteFunc(c.listRounds(), func(round *Round) bool { return !round.isFull() })
	for _, round := range rounds {
		round.startAggregation(table)
	}
	var last *Aggregate
	for _, round := range rounds {
		if slices.Contains(faulty, int(round.self)) {
			continue
		}
		aggregate, err := round.Aggregate(c.ctx, table)
		if err != nil || !bytes.Equal(aggregate.Data, expected) {
			c.t.Fatalf("node %d: error %v, or the aggregate differs from that of the published pieces", round.self, err)
		}
		last = aggregate
	}
	return last
}

func (c *cluster) getReceivedChunkBytes(index int) int {
	return int(c.nodes[index].host.Traffic().Channels[transport.ChannelPayload].BytesReceived)
}
