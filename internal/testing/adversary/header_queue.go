package adversary

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

const (
	// maxHeaderReceivers bounds the full nodes that a lab calls with one header in each headerRetryInterval.
	maxHeaderReceivers  = 8
	headerRetryInterval = 2 * time.Second
	// firstHeaderCallID is above those of every machine, and below those of the other adversaries.
	firstHeaderCallID = 1 << 61
)

// HeaderQueue holds the headers that a lab has signed without its node, until the node's event loop takes them.
// It is safe for concurrent use.
type HeaderQueue struct {
	mutex   sync.Mutex
	headers []queuedHeader
}

type queuedHeader struct {
	encoding  []byte
	receivers []genesis.Participant
}

// Add queues any signed header, also of an earlier round, for the given full nodes, or else for the neighbours.
// The caller must then wake the event loop.
func (q *HeaderQueue) Add(header certificate.Header, fullNodes ...genesis.Participant) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.headers = append(q.headers, queuedHeader{header.Append(nil), fullNodes})
}

func (q *HeaderQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.headers) == 0
}

func (q *HeaderQueue) takeAll() []queuedHeader {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return machine.Take(&q.headers)
}

// WrapFactory returns the factory of a node that sends q's headers. factory may be nil.
func (q *HeaderQueue) WrapFactory(factory node.Factory) node.Factory {
	return headerFactory{cmp.Or[node.Factory](factory, node.DefaultFactory{}), q}
}

type headerFactory struct {
	node.Factory
	queue *HeaderQueue
}

func (f headerFactory) NewCatchUp(now time.Duration, options catchup.Options) replica.CatchUp {
	return f.queue.wrapCatchUp(f.Factory.NewCatchUp(now, options), options.Store, func(genesis.Participant) bool { return false })
}

// wrapCatchUp returns a machine that also sends q's headers. It repeats a header for given full nodes until one that is
// not isByzantine has it: first among those nodes, then among all. An equivocation that nobody has seen cannot be punished.
func (q *HeaderQueue) wrapCatchUp(catchUp replica.CatchUp, store catchup.Store, isByzantine func(genesis.Participant) bool) replica.CatchUp {
	return &headerSender{CatchUp: catchUp, queue: q, store: store, isByzantine: isByzantine}
}

type headerSender struct {
	replica.CatchUp
	queue       *HeaderQueue
	store       catchup.Store
	isByzantine func(genesis.Participant) bool
	neighbors   []genesis.Participant
	// earlyHeader is one for the neighbours that preceded all links. Each new neighbour gets it.
	earlyHeader []byte
	pending     []*pendingHeader
	nextCallID  machine.CallID
	output      machine.Output
}

type pendingHeader struct {
	request   []byte
	receivers []genesis.Participant
	callIDs   []machine.CallID
	retryAt   time.Duration
}

func (s *headerSender) AddPeer(now time.Duration, peer genesis.Participant, purpose machine.Purpose) {
	s.neighbors = append(s.neighbors, peer)
	s.CatchUp.AddPeer(now, peer, purpose)
	if s.earlyHeader != nil {
		s.output.Send(peer, machine.ChannelNode, nodepb.Encode(&nodepb.Message{Header: s.earlyHeader}))
	}
}

func (s *headerSender) RemovePeer(now time.Duration, peer genesis.Participant) {
	s.neighbors = slices.DeleteFunc(s.neighbors, func(neighbor genesis.Participant) bool { return neighbor == peer })
	s.CatchUp.RemovePeer(now, peer)
}

func (s *headerSender) startSending(now time.Duration, header queuedHeader) {
	if len(header.receivers) == 0 {
		if s.earlyHeader = nil; len(s.neighbors) == 0 {
			s.earlyHeader = header.encoding
		}
		for _, neighbor := range s.neighbors {
			s.output.Send(neighbor, machine.ChannelNode, nodepb.Encode(&nodepb.Message{Header: header.encoding}))
		}
		return
	}
	submission := &nodepb.Request_Headers{Headers: &nodepb.HeaderSubmission{Headers: [][]byte{header.encoding}}}
	s.pending = append(s.pending, &pendingHeader{request: nodepb.Encode(&nodepb.Request{Kind: submission}), receivers: header.receivers, retryAt: now})
}

func (s *headerSender) Tick(now time.Duration) {
	for _, header := range s.queue.takeAll() {
		s.startSending(now, header)
	}
	for _, header := range s.pending {
		if header.retryAt > now {
			continue
		}
		if len(header.receivers) == 0 {
			header.receivers = s.store.GetHead().Config.FullNodes
		}
		count := min(len(header.receivers), maxHeaderReceivers)
		for _, peer := range header.receivers[:count] {
			s.nextCallID++
			call := machine.Call{ID: firstHeaderCallID + s.nextCallID, Peer: peer, Channel: machine.ChannelSync, Request: header.request, Timeout: 4 * headerRetryInterval}
			s.output.Calls, header.callIDs = append(s.output.Calls, call), append(header.callIDs, call.ID)
		}
		header.receivers, header.retryAt = header.receivers[count:], now+headerRetryInterval
	}
	s.CatchUp.Tick(now)
}

func (s *headerSender) GetNextTick() (time.Duration, bool) {
	var next machine.Deadline
	next.Merge(s.CatchUp.GetNextTick())
	next.Merge(0, !s.queue.isEmpty())
	for _, header := range s.pending {
		next.Arm(header.retryAt)
	}
	return next.Get()
}

func (s *headerSender) HandleReply(now time.Duration, id machine.CallID, peer genesis.Participant, input *catchup.Input) {
	if input != nil && !s.isByzantine(peer) {
		s.pending = slices.DeleteFunc(s.pending, func(header *pendingHeader) bool { return slices.Contains(header.callIDs, id) })
	}
	s.CatchUp.HandleReply(now, id, peer, input)
}

func (s *headerSender) Ready() catchup.Ready {
	ready := s.CatchUp.Ready()
	output := machine.Take(&s.output)
	ready.Messages, ready.Calls = append(output.Messages, ready.Messages...), append(ready.Calls, output.Calls...)
	return ready
}
