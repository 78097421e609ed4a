package nodetest

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/signing"
)

// Lab is one host, with its node and trainer. The exported fields may be changed while it is stopped.
type Lab struct {
	*node.Node // nil while the lab is stopped
	Index      int
	Key        *signing.PrivateKey
	// Address is served by the host that was started with it last.
	Address string
	Disk    *memoryfs.FS
	// DiskFault fails one chosen operation on Disk.
	DiskFault disk.Countdown
	// IsTraining makes the lab publish in every round.
	IsTraining bool
	// Headers holds those of SendHeader.
	Headers adversary.HeaderQueue

	network   *Network
	hostIndex int
	link      *link.Network
	listener  *pipeListener
	trainer   sync.WaitGroup
	freeze    atomic.Pointer[freeze]
}

type freeze struct {
	ended chan struct{}
	heal  func()
}

// Clone returns another host, which is stopped and not in Network.Labs, with l's key and address and a copy of what
// its disk has synced. If it trains, its updates differ from l's.
func (l *Lab) Clone() *Lab {
	return l.network.addHost(&Lab{Index: l.Index, Key: l.Key, Address: l.Address, Disk: l.Disk.CrashClone(nil), IsTraining: l.IsTraining})
}

// BuildOptions returns the options of l's node, without a listener.
func (l *Lab) BuildOptions() node.Options {
	options := node.Options{
		Genesis: l.network.Config, Key: l.Key, FS: disk.Inject(l.Disk, l.DiskFault.CheckOperation), Dial: l.dial,
		Observer: func(event node.Event) {
			l.waitUntilThawed()
			l.network.checkEvent(event)
		},
	}
	if os.Getenv("JINHOLLOW_TEST_LOG") != "" {
		options.Logger = slog.New(slog.NewTextHandler(l.network.T.Output(), nil)).With("lab", l.Index, "host", l.hostIndex)
	}
	return options
}

// Listen returns a new listener for l.Address. Start calls it.
func (l *Lab) Listen() net.Listener {
	l.listener = &pipeListener{
		address: l.Address, hostName: strconv.Itoa(l.hostIndex), connections: make(chan net.Conn), closed: make(chan struct{}),
	}
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	l.network.listeners[l.Address] = l.listener
	return l.link.WrapListener(l.listener)
}

// Start starts the node, with edits applied to its options.
func (l *Lab) Start(edits ...func(*node.Options)) {
	n := l.network
	n.T.Helper()
	options := l.BuildOptions()
	options.Listener = l.Listen()
	for _, edit := range edits {
		edit(&options)
	}
	options.Factory = l.Headers.WrapFactory(options.Factory)
	started, err := node.Start(options)
	n.Require(err)
	l.Node = started
	if l.IsTraining {
		variant := uint64(l.hostIndex - n.Labs[l.Index].hostIndex)
		l.trainer.Go(func() { l.train(started, variant) })
	}
}

func (l *Lab) train(running *node.Node, variant uint64) {
	for round := uint64(1); running.WaitForModel(l.network.Context, round-1) == nil; round++ {
		l.waitUntilThawed()
		round = max(round, running.GetStatus().Round)
		// A refusal is expected while the node is late or abstains.
		_, _ = running.Publish(l.network.Context, round, l.BuildUpdate(round, variant))
	}
}

// Stop shuts down a node that must not have failed. Only synced writes survive.
func (l *Lab) Stop() {
	if err := l.closeNode(); err != nil {
		l.network.T.Errorf("close lab %d: %v", l.Index, err)
	}
}

// Kill ends the node as a power loss does: it cannot record its shutdown. It returns the error of Node.Close.
func (l *Lab) Kill() error {
	l.Disk.SetWriteError(syscall.EIO)
	return l.closeNode()
}

func (l *Lab) closeNode() error {
	n := l.network
	n.mutex.Lock()
	if n.listeners[l.listener.address] == l.listener {
		delete(n.listeners, l.listener.address)
	}
	n.mutex.Unlock()
	if frozen := l.freeze.Swap(nil); frozen != nil {
		close(frozen.ended)
		defer frozen.heal()
	}
	err := l.Close()
	l.trainer.Wait()
	l.Node, l.Disk = nil, l.Disk.CrashClone(nil)
	return err
}

// Freeze suspends the host until Thaw: no traffic passes, its trainer waits, and its event loop stops at the round's next step.
// Its clock keeps running, as that of a stopped process does.
func (l *Lab) Freeze() {
	l.freeze.Store(&freeze{ended: make(chan struct{}), heal: l.network.Partition(l)})
}

// Thaw resumes a frozen host.
func (l *Lab) Thaw() {
	if frozen := l.freeze.Swap(nil); frozen != nil {
		close(frozen.ended)
		frozen.heal()
	}
}

func (l *Lab) waitUntilThawed() {
	if frozen := l.freeze.Load(); frozen != nil {
		<-frozen.ended
	}
}

// IsRunning reports whether the node is started and not frozen.
func (l *Lab) IsRunning() bool { return l.Node != nil && l.freeze.Load() == nil }

// PublishVariant publishes BuildUpdate(round, variant).
func (l *Lab) PublishVariant(round, variant uint64) (certificate.Header, error) {
	return l.Publish(l.network.Context, round, l.BuildUpdate(round, variant))
}

// MustPublish publishes variant 0 as soon as the node signs in round.
func (l *Lab) MustPublish(round uint64) (header certificate.Header) {
	l.network.T.Helper()
	l.network.WaitUntil(fmt.Sprintf("lab %d publishes in round %d", l.Index, round), func() bool {
		var err error
		if header, err = l.PublishVariant(round, 0); !errors.Is(err, node.ErrRoundNotOpen) && !errors.Is(err, node.ErrNotSigning) {
			l.network.Require(err)
		}
		return err == nil
	})
	return header
}

// SendHeader submits any signed header, also of an earlier round, to the given full nodes, or else to the neighbours.
func (l *Lab) SendHeader(header certificate.Header, fullNodes ...genesis.Participant) {
	l.Headers.Add(header, fullNodes...)
	l.WakeLoop()
}
