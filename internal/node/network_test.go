package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// With shortPeriod, rounds end although labs are absent. With longPeriod, a round ends only when every lab has published.
	shortPeriod = 400 * time.Millisecond
	longPeriod  = time.Hour
	testTimeout = 2 * time.Minute
	testRecipe  = `{"steps": 10}`
)

var testTensors = []genesis.Tensor{{Name: "weight", Shape: []int{64, 64}}}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNetwork runs real nodes in one process, on loopback sockets and crashable
// in-memory disks. It checks throughout that all nodes report the same decisions
// and models, and at the end that no node holds evidence.
type testNetwork struct {
	t      *testing.T
	ctx    context.Context
	config *genesis.Config
	labs   []*testLab
	// isEvidenceExpected disables the final check.
	isEvidenceExpected bool

	mutex sync.Mutex
	// listeners maps each advertised address to the socket that currently serves it.
	listeners map[string]string
	decisions map[uint64]signing.Hash
	models    map[uint64]signing.Hash
}

type testLab struct {
	*Node   // nil while the lab is stopped
	network *testNetwork
	index   int
	key     *signing.PrivateKey
	address string
	disk    *store.MemoryFS
	// isTraining makes the lab publish in every round.
	isTraining bool
	trainer    sync.WaitGroup
}

func formatTestAddress(index int) string { return fmt.Sprintf("127.0.0.1:%d", 1+index) }

// newTestNetwork initializes the labs' disks. It starts no node.
func newTestNetwork(t *testing.T, labCount, fullNodeCount int, period time.Duration) *testNetwork {
	t.Parallel()
	commitment, err := model.BuildGenesisModel(testTensors, buildVector(0, 0, 1), []byte(testRecipe))
	if err != nil {
		t.Fatal(err)
	}
	roster := testnetwork.New(labCount, fullNodeCount, func(file *genesis.File) {
		file.Model, file.Settings.RoundPeriod = commitment, genesis.Duration(period)
	})
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	network := &testNetwork{
		t: t, ctx: ctx, config: roster.Config,
		listeners: map[string]string{}, decisions: map[uint64]signing.Hash{}, models: map[uint64]signing.Hash{},
	}
	for range labCount {
		network.addLab().isTraining = period == shortPeriod
	}
	t.Cleanup(func() {
		defer cancel()
		for _, lab := range network.labs {
			if lab.Node == nil {
				continue
			}
			if evidence, _ := lab.ListEvidence(); len(evidence) > 0 && !network.isEvidenceExpected {
				t.Errorf("lab %d holds evidence against honest participant %d", lab.index, evidence[0].Participant)
			}
			lab.stop()
		}
	})
	return network
}

// addLab initializes the next lab. Only lab 0 is given the initial model and the recipe.
func (w *testNetwork) addLab() *testLab {
	index := len(w.labs)
	lab := &testLab{network: w, index: index, key: testnetwork.NewKey(index), address: formatTestAddress(index), disk: store.NewMemoryFS()}
	if index == 0 {
		w.require(InitDataDirectory(lab.disk, w.config, encodeVector(buildVector(0, 0, 1)), []byte(testRecipe)))
	} else {
		w.require(InitDataDirectory(lab.disk, w.config, nil, nil))
	}
	w.labs = append(w.labs, lab)
	return lab
}

func (w *testNetwork) require(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *testNetwork) startAll() {
	for _, lab := range w.labs {
		lab.start()
	}
	w.waitUntilAllSign()
}

// waitUntilAllSign waits for every running node, since one that misses round 1 abstains at first.
func (w *testNetwork) waitUntilAllSign() {
	w.t.Helper()
	for _, lab := range w.labs {
		w.waitUntil(fmt.Sprintf("lab %d signs", lab.index), func() bool {
			if lab.Node == nil {
				return true
			}
			isSigning, _ := callOnLoop(w.ctx, lab.Node, func() (bool, error) { return lab.round != nil && lab.round.isSigning, nil })
			return isSigning
		})
	}
}

func (w *testNetwork) dial(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
	w.mutex.Lock()
	socket, found := w.listeners[address]
	w.mutex.Unlock()
	if !found {
		return nil, fmt.Errorf("no node listens at %s", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", socket)
}

func (w *testNetwork) observe(event Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reported, hash := w.models, event.ModelHash
	if event.Kind == EventDecision {
		reported, hash = w.decisions, event.Decision.Statement.Digest()
	} else if event.Kind != EventModel {
		return
	}
	if first, found := reported[event.Round]; found && first != hash {
		w.t.Errorf("round %d has %s %s and %s", event.Round, event.Kind, first, hash)
	}
	reported[event.Round] = hash
}

// waitUntil polls isDone, and fails with every node's status at the test's timeout.
func (w *testNetwork) waitUntil(description string, isDone func() bool) {
	w.t.Helper()
	for !isDone() {
		if !parallel.Sleep(w.ctx, 5*time.Millisecond) {
			for _, lab := range w.labs {
				if lab.Node != nil {
					w.t.Logf("lab %d: %+v", lab.index, lab.Status())
					lab.logUnresolvedUpdates()
				}
			}
			w.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitForRound waits until every running node holds the model of round.
func (w *testNetwork) waitForRound(round uint64) {
	w.t.Helper()
	w.waitUntil(fmt.Sprintf("round %d is finalized", round), func() bool {
		return !slices.ContainsFunc(w.labs, func(lab *testLab) bool { return lab.Node != nil && lab.Status().FinalizedRound < round })
	})
}

// runRound publishes for every lab and waits for the model. It needs longPeriod.
func (w *testNetwork) runRound(round uint64) {
	w.t.Helper()
	for _, lab := range w.labs {
		lab.mustPublish(round)
	}
	w.waitForRound(round)
}

// waitForAccept waits for a new round that accepts lab's update, and returns it.
func (w *testNetwork) waitForAccept(lab *testLab) uint64 {
	w.t.Helper()
	var round uint64
	for _, other := range w.labs {
		if other.Node != nil {
			round = max(round, other.Status().DecidedRound+1)
		}
	}
	w.waitUntil(fmt.Sprintf("an update of lab %d is accepted", lab.index), func() bool {
		for ; ; round++ {
			record, err := lab.GetRound(round)
			if err != nil {
				return false
			}
			if table := record.Decision.Table; lab.index < len(table) && table[lab.index].Kind == certificate.Accept {
				return true
			}
		}
	})
	return round
}

func (l *testLab) buildOptions() Options {
	w := l.network
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.require(err)
	options := Options{Genesis: w.config, Key: l.key, FS: l.disk, Listener: listener, Dial: w.dial, Observer: w.observe}
	if os.Getenv("JINHOLLOW_TEST_LOG") != "" {
		options.Logger = slog.New(slog.NewTextHandler(w.t.Output(), nil)).With("lab", l.index)
	}
	return options
}

func (l *testLab) start(edits ...func(*Options)) {
	w := l.network
	w.t.Helper()
	options := l.buildOptions()
	for _, edit := range edits {
		edit(&options)
	}
	w.mutex.Lock()
	w.listeners[l.address] = options.Listener.Addr().String()
	w.mutex.Unlock()
	started, err := Start(options)
	w.require(err)
	l.Node = started
	if l.isTraining {
		l.trainer.Go(func() { l.train(started) })
	}
}

func (l *testLab) train(running *Node) {
	for round := uint64(1); running.WaitForModel(l.network.ctx, round-1) == nil; round++ {
		round = max(round, running.Status().Round)
		// A refusal is expected while the node is late or abstains.
		_, _ = running.Publish(l.network.ctx, round, l.buildUpdate(round, 0))
	}
}

// stop ends the node as a power loss does: only synced writes survive.
func (l *testLab) stop() {
	l.network.mutex.Lock()
	delete(l.network.listeners, l.address)
	l.network.mutex.Unlock()
	if err := l.Close(); err != nil {
		l.network.t.Errorf("close lab %d: %v", l.index, err)
	}
	l.trainer.Wait()
	l.Node, l.disk = nil, l.disk.CrashClone(nil)
}

func (l *testLab) publish(round, variant uint64) (certificate.Header, error) {
	return l.Publish(l.network.ctx, round, l.buildUpdate(round, variant))
}

func (l *testLab) mustPublish(round uint64) (header certificate.Header) {
	l.network.t.Helper()
	l.network.waitUntil(fmt.Sprintf("lab %d publishes in round %d", l.index, round), func() bool {
		var err error
		if header, err = l.publish(round, 0); !errors.Is(err, ErrRoundNotOpen) && !errors.Is(err, ErrNotSigning) {
			l.network.require(err)
		}
		return err == nil
	})
	return header
}

// buildUpdate returns a direction that all labs share in round, plus the lab's own noise.
func (l *testLab) buildUpdate(round, variant uint64) *bytes.Buffer {
	values := buildVector(round, 0, 0.005)
	for index, noise := range buildVector(round, 1+uint64(l.index)+variant<<32, 0.01) {
		values[index] += noise
	}
	return encodeVector(values)
}

func (l *testLab) logUnresolvedUpdates() {
	_, _ = callOnLoop(context.Background(), l.Node, func() (struct{}, error) {
		if r := l.round; r != nil && r.protocol != nil {
			for participant, explanation := range r.protocol.Consensus().ExplainAll() {
				if len(explanation.Headers) > 0 && explanation.Shortfall != 0 {
					l.network.t.Logf("  update of lab %d: endorsers %v, refusers %v", participant, explanation.Endorsers, explanation.Refusers)
				}
			}
		}
		return struct{}{}, nil
	})
}

func (l *testLab) readModel(round uint64) ([]byte, error) {
	var buffer bytes.Buffer
	err := l.WriteModel(l.network.ctx, round, &buffer)
	return buffer.Bytes(), err
}

func buildVector(round, stream uint64, scale float64) []float32 {
	random := rand.New(rand.NewPCG(round, stream))
	values := make([]float32, testTensors[0].ElementCount())
	for index := range values {
		values[index] = float32(scale * random.NormFloat64())
	}
	return values
}

func encodeVector(values []float32) *bytes.Buffer {
	var buffer bytes.Buffer
	if err := model.WriteSafetensors(&buffer, testTensors, values); err != nil {
		panic(err)
	}
	return &buffer
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}
