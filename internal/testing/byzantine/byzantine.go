// Package byzantine implements faulty full nodes as wrappers of gossip.Round.
// They are deterministic, so the simulator and localnet run the same code.
package byzantine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// The kinds of adversary.
const (
	// Silent keeps its links and announces items, but delivers none.
	Silent = "silent"
	// Fork sends each neighbour one of several branches, of which only the first endorses.
	Fork = "fork"
	// ForkBomb hides a large ancestry of colluders' second branches behind a creator that does not fork.
	ForkBomb = "fork_bomb"
	// EventFlood emits all the events that the validity limit allows. In every other round it saves them for one
	// burst while the labs publish.
	EventFlood = "event_flood"
	// SplitVotes withholds its ticket, or reveals it with evidence while the honest nodes cut. It lets its witnesses see
	// arbitrary quorums, delays them per neighbour, and forks when it is well ranked.
	SplitVotes = "split_votes"
	// Frame sends forged events, hints and evidence against honest nodes.
	Frame = "frame"
	// RepeatMessages takes part honestly, and floods its neighbours with valid messages that hold nothing new.
	RepeatMessages = "repeat_messages"
	// WithholdVerdicts approves and refuses no update, but keeps emitting verdict events. Only fault plans use it, so Kinds omits it.
	WithholdVerdicts = "withhold_verdicts"
)

// ListKinds returns the kinds that a scenario can name.
func ListKinds() []string {
	return []string{Silent, Fork, ForkBomb, EventFlood, SplitVotes, Frame, RepeatMessages}
}

// Spec describes one adversary.
type Spec struct {
	Kind string
	Seed uint64
	// Colluders holds the keys of all nodes of this adversary, the node's own included.
	Colluders map[genesis.Participant]*signing.PrivateKey
	// Victims are the targets of Frame. The default is every creator outside Colluders.
	Victims []genesis.Participant
	// Branches is the number of branches of Fork (default 2), or of second-branch
	// events behind each carrier of ForkBomb (default 1,024).
	Branches int
	// IsTimedToCuts keeps the forks of ForkBomb secret until the honest nodes cut.
	IsTimedToCuts bool
	// OnAct, if set, is called when the adversary first deviates in the round.
	OnAct func()
}

// round is a gossip.Round whose output an adversary rewrites.
type round struct {
	*gossip.Round
	spec      Spec
	options   consensus.Options
	keyAuthor consensus.Author
	graph     *dag.Graph
	self      genesis.Creator
	random    *rand.Rand
	now       time.Duration
	// peers are the neighbours that have completed the handshake in this round.
	peers    []*peer
	hasActed bool

	// editDraft changes own events, filter changes each outgoing batch, and act adds
	// output and returns when it is next due, or 0. Each may be nil.
	editDraft func(draft *dag.Draft)
	filter    func(batch *gossip.Batch)
	act       func(ready *gossip.Ready) time.Duration
	nextActAt time.Duration
}

type peer struct {
	id genesis.Participant
	// sentCount is the number of own events sent to the peer, and sendAt when the next may follow.
	sentCount int
	sendAt    time.Duration
}

// New returns one round of a faulty full node. It panics on an unknown kind.
func New(spec Spec, options consensus.Options, gossipOptions gossip.Options) gossip.Protocol {
	r := &round{spec: spec, random: rand.New(rand.NewPCG(spec.Seed, options.Round<<32|uint64(options.Self)))}
	r.self, _ = options.Config.CreatorIndex(options.Self)
	r.options, r.keyAuthor = options, consensus.NewAuthor(options.Key)
	r.Round = gossip.Wrap(consensus.NewWithAuthor(options, author{r.keyAuthor, r}), gossipOptions)
	r.graph = r.GetConsensus().GetGraph()
	switch spec.Kind {
	case Silent:
		r.filter = r.withholdItems
	case Fork:
		r.startFork(max(spec.Branches, 2))
	case ForkBomb:
		r.startForkBomb()
	case EventFlood:
		r.editDraft = func(*dag.Draft) { r.reportAction() }
		return &busyRound{Protocol: r, interval: time.Second / floodRate, isBurst: (spec.Seed+options.Round)%2 == 1}
	case SplitVotes:
		r.startSplitVotes()
	case Frame:
		r.startFrame()
	case RepeatMessages:
		r.startRepeatMessages()
	case WithholdVerdicts:
		r.startWithholdVerdicts()
	default:
		panic(fmt.Sprintf("unknown Byzantine kind %q", spec.Kind))
	}
	return r
}

// floodRate is the events per second of EventFlood.
const floodRate = 200

func (r *round) reportAction() {
	if !r.hasActed && r.spec.OnAct != nil {
		r.spec.OnAct()
	}
	r.hasActed = true
}

func (r *round) withholdItems(batch *gossip.Batch) {
	r.reportAction()
	batch.Events, batch.Notes, batch.ForkProofs, batch.FetchReplies = nil, nil, nil, nil
}

func (r *round) Tick(now time.Duration) {
	r.now = now
	r.Round.Tick(now)
}

func (r *round) Receive(now time.Duration, id genesis.Participant, message []byte) error {
	r.now = now
	number, batch, err := gossip.DecodeBatch(message)
	if err == nil && number == r.options.Round && batch.Handshake != gossip.Batch_HANDSHAKE_NONE {
		r.removePeer(id)
		r.peers = append(r.peers, &peer{id: id})
	}
	// An adversary disconnects nobody.
	_ = r.Round.Receive(now, id, message)
	return nil
}

func (r *round) RemovePeer(now time.Duration, id genesis.Participant) {
	r.removePeer(id)
	r.Round.RemovePeer(now, id)
}

func (r *round) removePeer(id genesis.Participant) {
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool { return p.id == id })
}

func (r *round) GetNextTick() (time.Duration, bool) {
	at, isSet := r.Round.GetNextTick()
	if r.nextActAt > 0 && (!isSet || r.nextActAt < at) {
		return r.nextActAt, true
	}
	return at, isSet
}

func (r *round) Ready() gossip.Ready {
	ready := r.Round.Ready()
	ready.Disconnects, ready.UnknownOwnEvent = nil, false
	for index, message := range ready.Messages {
		if _, batch, err := gossip.DecodeBatch(message.Data); err == nil && r.filter != nil {
			r.filter(batch)
			ready.Messages[index].Data = gossip.EncodeBatch(r.options.Round, batch)
		}
	}
	if r.act != nil {
		r.nextActAt = r.act(&ready)
	}
	return ready
}

func (r *round) send(ready *gossip.Ready, to genesis.Participant, batch *gossip.Batch) {
	ready.Send(to, machine.ChannelGossip, gossip.EncodeBatch(r.options.Round, batch))
}

func (r *round) broadcast(ready *gossip.Ready, batch *gossip.Batch) {
	data := gossip.EncodeBatch(r.options.Round, batch)
	for _, p := range r.peers {
		ready.Send(p.id, machine.ChannelGossip, data)
	}
}

// newNonce returns an invalid decision signature, which makes an event differ without making it invalid.
func (r *round) newNonce() *signing.Signature {
	var nonce signing.Signature
	for index := range 16 {
		nonce[index] = byte(r.random.Uint32())
	}
	return &nonce
}
