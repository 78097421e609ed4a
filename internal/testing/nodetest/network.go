// Package nodetest runs real nodes in one process and in virtual time (testing/synctest), with TLS over in-memory
// connections and crashable in-memory disks. time.Sleep in a test costs only the work that the nodes do meanwhile.
//
// Virtual time stands still while any goroutine computes or waits for a mutex. So it cannot measure CPU time, and a
// test hangs if one goroutine waits for a mutex whose holder sleeps. JINHOLLOW_TEST_LOG=1 prints the nodes' logs.
package nodetest

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testmodel"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// ShortPeriod ends rounds although labs are absent. With it, every lab trains by default.
	ShortPeriod = 400 * time.Millisecond
	// LongPeriod outlasts a test, so a round ends only when every lab has published.
	LongPeriod = time.Hour
	// Recipe is the training recipe of every network.
	Recipe = `{"steps": 10}`

	defaultTimeout   = 2 * time.Minute
	defaultRoundTrip = 2 * time.Millisecond
)

// Options describes a network. The first FullNodes of the Labs are full nodes.
type Options struct {
	Labs, FullNodes int
	Period          time.Duration
	// Timeout bounds the virtual time of the test. The default is two minutes.
	Timeout time.Duration
	// Link is every lab's access link. The default has no bandwidth limit and a round trip of 2 ms.
	Link link.Profile
	// FragmentCount is the setting fragment_count. Zero selects 1.
	FragmentCount int
	// EditGenesis, if set, changes the genesis file.
	EditGenesis func(*genesis.File)
}

// Network checks throughout that all nodes report the same decisions and models, and at the end that no node holds
// evidence. Its methods and those of its labs belong to the test's goroutine.
type Network struct {
	T *testing.T
	// Context ends at Options.Timeout.
	Context context.Context
	Config  *genesis.Config
	Labs    []*Lab
	// IsEvidenceExpected disables the final check.
	IsEvidenceExpected bool

	// hosts holds the labs and their clones.
	hosts          []*Lab
	linkProfile    link.Profile
	partitionCount int

	mutex sync.Mutex
	// listeners maps each advertised address to the process that serves it.
	listeners map[string]*pipeListener
	decisions map[uint64]signing.Hash
	models    map[uint64]signing.Hash
}

// Run calls test, in parallel with other tests, with a network whose disks are initialized. It starts no node.
func Run(t *testing.T, options Options, test func(t *testing.T, network *Network)) {
	t.Parallel()
	RunSerially(t, options, test)
}

// RunSerially is Run for a test that needs several networks, one after another.
func RunSerially(t *testing.T, options Options, test func(t *testing.T, network *Network)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(options.Timeout, defaultTimeout))
		defer cancel()
		network := &Network{
			T: t, Context: ctx, linkProfile: cmp.Or(options.Link, link.Profile{RoundTrip: defaultRoundTrip}),
			listeners: map[string]*pipeListener{}, decisions: map[uint64]signing.Hash{}, models: map[uint64]signing.Hash{},
		}
		defer network.close()
		network.Config = testnetwork.New(options.Labs, options.FullNodes, func(file *genesis.File) {
			if options.FragmentCount > 1 {
				file.Settings.FragmentCount = options.FragmentCount
			}
			file.Model = testmodel.BuildWithSettings(file.Settings, Tensors, BuildVector(0, 0, 1), []byte(Recipe))
			file.Settings.RoundPeriod = genesis.Duration(options.Period)
			if options.EditGenesis != nil {
				options.EditGenesis(file)
			}
		}).Config
		for range options.Labs {
			network.AddLab().IsTraining = options.Period == ShortPeriod
		}
		test(t, network)
	})
}

func (n *Network) close() {
	for _, lab := range n.hosts {
		if lab.Node == nil {
			continue
		}
		lab.Thaw()
		if evidence, _ := lab.ListEvidence(); len(evidence) > 0 && !n.IsEvidenceExpected {
			n.T.Errorf("lab %d holds evidence against honest participant %d", lab.Index, evidence[0].Participant)
		}
		lab.Stop()
	}
	time.Sleep(time.Minute) // Closed connections deliver their queued output.
}

// AddLab initializes the next lab, which need not be in the roster. Only lab 0 is given the initial model and the recipe.
func (n *Network) AddLab() *Lab {
	index := len(n.Labs)
	lab := n.addHost(&Lab{Index: index, Key: testnetwork.NewKey(index), Address: FormatAddress(index), Disk: memoryfs.New()})
	if index == 0 {
		n.Require(node.InitDataDirectory(lab.Disk, n.Config, EncodeVector(BuildVector(0, 0, 1)), []byte(Recipe)))
	} else {
		n.Require(node.InitDataDirectory(lab.Disk, n.Config, nil, nil))
	}
	n.Labs = append(n.Labs, lab)
	return lab
}

// StartAll starts every lab and waits until all sign.
func (n *Network) StartAll() {
	n.T.Helper()
	for _, lab := range n.Labs {
		lab.Start()
	}
	n.WaitUntilAllSign()
}

// RunRound publishes for every lab and waits for the model. The labs must not be training.
func (n *Network) RunRound(round uint64) {
	n.T.Helper()
	for _, lab := range n.Labs {
		lab.MustPublish(round)
	}
	n.WaitForRound(round)
}

func (n *Network) checkEvent(event node.Event) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reported, hash := n.models, event.ModelHash
	if event.Kind == node.EventDecision {
		reported, hash = n.decisions, event.Decision.Statement.Digest()
	} else if event.Kind != node.EventModel {
		return
	}
	if first, found := reported[event.Round]; found && first != hash {
		n.T.Errorf("round %d has %s %s and %s", event.Round, event.Kind, first, hash)
	}
	reported[event.Round] = hash
}

// Require ends the test if err is not nil.
func (n *Network) Require(err error) {
	n.T.Helper()
	if err != nil {
		n.T.Fatal(err)
	}
}

// RequireErrorIs ends the test unless err matches expected.
func (n *Network) RequireErrorIs(err, expected error) {
	n.T.Helper()
	if !errors.Is(err, expected) {
		n.T.Fatalf("error is %v, expected %v", err, expected)
	}
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
