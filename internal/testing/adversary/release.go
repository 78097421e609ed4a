package adversary

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const (
	// maxHeaderReceivers bounds the full nodes that a lab calls with one header in each headerRetryInterval.
	maxHeaderReceivers  = 8
	headerRetryInterval = 2 * time.Second
	// firstHeaderCallID is above those of every machine, and below those of the other adversaries.
	firstHeaderCallID = 1 << 61
)

// Releaser is what a lab that signs its own headers needs of its node.
type Releaser interface {
	SendHeader(header certificate.Header, fullNodes ...genesis.Participant)
	ReleasePayload(round uint64, key dispersal.Key)
}

// Variants remembers which payload a lab gives to which peer. It is safe for concurrent use.
type Variants struct{ keys sync.Map }

type receiver struct {
	round uint64
	peer  genesis.Participant
}

// FindVariant is Factory.FindVariant.
func (v *Variants) FindVariant(round uint64, peer genesis.Participant) (dispersal.Key, bool) {
	value, _ := v.keys.Load(receiver{round, peer})
	key, isFound := value.(dispersal.Key)
	return key, isFound
}

// Release gives header and the stored payload of key to peers, or to the neighbours if that is nil.
func (v *Variants) Release(node Releaser, header certificate.Header, key dispersal.Key, peers []genesis.Participant) {
	for _, peer := range peers {
		v.keys.LoadOrStore(receiver{header.Round, peer}, key)
	}
	node.SendHeader(header, peers...)
	node.ReleasePayload(header.Round, key)
}

// SplitFullNodes returns the receivers of each payload of an equivocator. The split differs from lab to lab and from
// round to round. Shares that sum to more than 1 overlap.
func SplitFullNodes(config *genesis.Config, lab genesis.Participant, round uint64, shares []float64) [][]genesis.Participant {
	peers := slices.DeleteFunc(slices.Clone(config.FullNodes), func(peer genesis.Participant) bool { return peer == lab })
	groups, nextIndex := make([][]genesis.Participant, len(shares)), int(lab)+int(round)
	for index, share := range shares {
		for range max(1, int(math.Round(share*float64(len(peers))))) {
			groups[index] = append(groups[index], peers[nextIndex%len(peers)])
			nextIndex++
		}
	}
	return groups
}

// headerSender is a replica.CatchUp whose SendHeader goes on until a correct full node has the header: first among the
// given nodes, then among all. An equivocation that nobody has seen cannot be punished.
type headerSender struct {
	replica.CatchUp
	factory    *Factory
	pending    []*pendingHeader
	nextCallID machine.CallID
	calls      []machine.Call
}

type pendingHeader struct {
	request   []byte
	receivers []genesis.Participant
	callIDs   []machine.CallID
	retryAt   time.Duration
}

func (s *headerSender) SendHeader(now time.Duration, header certificate.Header, peers []genesis.Participant) {
	submission := &nodepb.Request_Headers{Headers: &nodepb.HeaderSubmission{Headers: [][]byte{header.Append(nil)}}}
	s.pending = append(s.pending, &pendingHeader{request: nodepb.Encode(&nodepb.Request{Kind: submission}), receivers: peers, retryAt: now})
}

func (s *headerSender) Tick(now time.Duration) {
	for _, header := range s.pending {
		if header.retryAt > now {
			continue
		}
		if len(header.receivers) == 0 {
			header.receivers = s.factory.store.GetHead().Config.FullNodes
		}
		count := min(len(header.receivers), maxHeaderReceivers)
		for _, peer := range header.receivers[:count] {
			s.nextCallID++
			call := machine.Call{ID: firstHeaderCallID + s.nextCallID, Peer: peer, Channel: machine.ChannelSync, Request: header.request, Timeout: 4 * headerRetryInterval}
			s.calls, header.callIDs = append(s.calls, call), append(header.callIDs, call.ID)
		}
		header.receivers, header.retryAt = header.receivers[count:], now+headerRetryInterval
	}
	s.CatchUp.Tick(now)
}

func (s *headerSender) NextTick() (time.Duration, bool) {
	var next machine.Deadline
	next.Merge(s.CatchUp.NextTick())
	for _, header := range s.pending {
		next.Arm(header.retryAt)
	}
	return next.Get()
}

func (s *headerSender) HandleReply(now time.Duration, id machine.CallID, peer genesis.Participant, input *catchup.Input) {
	if input != nil && !s.factory.Scenario.IsByzantine(int(peer), scenario.LastPossibleRound) {
		s.pending = slices.DeleteFunc(s.pending, func(header *pendingHeader) bool { return slices.Contains(header.callIDs, id) })
	}
	s.CatchUp.HandleReply(now, id, peer, input)
}

func (s *headerSender) Ready() catchup.Ready {
	ready := s.CatchUp.Ready()
	ready.Calls = append(ready.Calls, machine.Take(&s.calls)...)
	return ready
}
