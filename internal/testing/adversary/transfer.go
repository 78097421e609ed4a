package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	// DefaultServeDelay is the delay of slow_serve in round periods.
	DefaultServeDelay = 0.1
	// maxGreedyRequests keeps fetch_only below the number of pending requests at which a neighbour disconnects it.
	maxGreedyRequests = 8000
)

// TransferKinds are the adversaries that Transfer implements, or of which it implements the serving of chunks.
var TransferKinds = []string{
	scenario.AdversarySilent, scenario.AdversaryCensor, scenario.AdversarySlowServe, scenario.AdversaryFetchOnly,
	scenario.AdversaryWithhold, scenario.AdversaryWithholdKey, scenario.AdversarySlowUpload, scenario.AdversaryEquivocate,
	scenario.AdversaryWithholdPiece, scenario.AdversaryStaggerKeys,
}

// Transfer is a dispersal.Protocol that runs the scenario's TransferKinds on one node.
type Transfer struct {
	dispersal.Protocol
	factory *Factory

	now     time.Duration
	options dispersal.RoundOptions
	// delayed is ordered by time.
	delayed            []delayedSend
	slowUploadTimes    map[int]time.Duration
	lastSlowUploadTime time.Duration
	requestCounts      map[genesis.Participant]int
	greedyOutput       machine.Output
	reveals            delayedReveals
}

type delayedSend struct {
	at time.Duration
	dispersal.Send
}

func (t *Transfer) startAttack(kind string) *scenario.Adversary {
	return t.factory.StartAttack(t.options.Round, kind)
}

// OpenRound implements dispersal.Protocol.
func (t *Transfer) OpenRound(now time.Duration, options dispersal.RoundOptions) *dispersal.Round {
	t.options, t.delayed, t.lastSlowUploadTime, t.reveals = options, nil, 0, delayedReveals{}
	t.slowUploadTimes, t.requestCounts = map[int]time.Duration{}, map[genesis.Participant]int{}
	return t.Protocol.OpenRound(now, options)
}

// CloseRound implements dispersal.Protocol.
func (t *Transfer) CloseRound() {
	t.delayed, t.reveals = nil, delayedReveals{}
	t.Protocol.CloseRound()
}

// Receive makes fetch_only request every chunk that a full neighbour has, whether or not the node lacks it. From Factor 2 on, that includes light nodes.
func (t *Transfer) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	t.now = now
	message, err := dispersal.DecodeMessage(data)
	if err != nil || message.Round != t.options.Round {
		return t.Protocol.Receive(now, peer, data)
	}
	if attack := t.startAttack(scenario.AdversaryFetchOnly); attack != nil && (t.options.Config.IsFull(peer) || attack.Factor >= 2) {
		reply := dispersal.Message{Round: message.Round}
		if message.IsHello || message.IsReply {
			reply.Interest, t.requestCounts[peer] = t.options.Geometry.GetAllChunks(), 0
		}
		for participant, index := range message.Announcements.All() {
			segment, end := t.options.Geometry.GetSegmentRange(index)
			for ; segment < end && t.requestCounts[peer] < maxGreedyRequests && reply.Requests.Count() < maxGreedyRequests/2; segment++ {
				t.requestCounts[peer]++
				reply.Requests.Add(participant, segment)
			}
		}
		if encoded := reply.Encode(); encoded != nil {
			t.greedyOutput.Send(peer, machine.ChannelPayloadControl, encoded)
		}
	}
	return t.Protocol.Receive(now, peer, data)
}

// Tick implements dispersal.Protocol.
func (t *Transfer) Tick(now time.Duration) {
	t.now = now
	t.Protocol.Tick(now)
}

// GetNextTick implements dispersal.Protocol.
func (t *Transfer) GetNextTick() (at time.Duration, ok bool) {
	next := t.reveals.revealAt
	if next.Merge(t.Protocol.GetNextTick()); len(t.delayed) > 0 {
		next.Arm(t.delayed[0].at)
	}
	return next.Get()
}

// Ready implements dispersal.Protocol.
func (t *Transfer) Ready() dispersal.Ready {
	ready := t.Protocol.Ready()
	for _, send := range machine.Take(&ready.Sends) {
		for _, segment := range send.Segments {
			t.delaySegment(send.Peer, segment)
		}
		// The wrapped machine would take the delayed segments for a slow uplink, and send fewer than the attack schedules.
		confirmation := dispersal.Message{Round: t.options.Round, ReceivedCount: uint64(len(send.Segments))}
		_ = t.Protocol.Receive(t.now, send.Peer, confirmation.Encode()) // It is valid.
	}
	for ; len(t.delayed) > 0 && t.delayed[0].at <= t.now; t.delayed = t.delayed[1:] {
		ready.Sends = append(ready.Sends, t.delayed[0].Send)
	}
	ready.Reveals = slices.DeleteFunc(ready.Reveals, func(key dispersal.Key) bool {
		return key.Participant == t.options.Self && t.startAttack(scenario.AdversaryWithholdKey) != nil
	})
	t.staggerReveals(&ready)
	for index := range ready.Messages {
		t.alterReveal(&ready.Messages[index])
		t.accuseHonestHolders(&ready.Messages[index])
	}
	ready.Messages = slices.DeleteFunc(ready.Messages, func(message machine.Message) bool { return message.Data == nil })
	ready.Messages = append(ready.Messages, machine.Take(&t.greedyOutput).Messages...)
	return ready
}

func (t *Transfer) findVariant(peer genesis.Participant) (dispersal.Key, bool) {
	if t.factory.FindVariant == nil {
		return dispersal.Key{}, false
	}
	return t.factory.FindVariant(t.options.Round, peer)
}

// delaySegment queues a segment for the time at which the node sends it, if it ever does.
func (t *Transfer) delaySegment(peer genesis.Participant, segment update.SegmentID) {
	delay := t.factory.GetServeDelay(t.options.Round, peer)
	if delay < 0 {
		return
	}
	at, schedule := t.now+delay, timing.New(t.options.Config)
	if segment.Participant == t.options.Self {
		if withhold := t.startAttack(scenario.AdversaryWithhold); withhold != nil && segment.Index >= int(withhold.Factor) {
			return
		}
		lastPiece := t.options.Geometry.GetPieceChunks(t.options.Geometry.Layout.StripeCount - 1)
		if lastPiece.Contains(t.options.Geometry.GetChunkIndex(segment.Index)) && t.startAttack(scenario.AdversaryWithholdPiece) != nil {
			return
		}
		if slowUpload := t.startAttack(scenario.AdversarySlowUpload); slowUpload != nil {
			if _, isScheduled := t.slowUploadTimes[segment.Index]; !isScheduled {
				interval := cmp.Or(slowUpload.Factor, 1) * float64(schedule.Grace()) / float64(t.options.Geometry.SegmentCount)
				t.lastSlowUploadTime = max(t.lastSlowUploadTime, t.now) + time.Duration(interval)
				t.slowUploadTimes[segment.Index] = t.lastSlowUploadTime
			}
			at = max(at, t.slowUploadTimes[segment.Index])
		}
		if variant, isFound := t.findVariant(peer); isFound {
			segment.ID = variant.ID
		}
	}
	index, _ := slices.BinarySearchFunc(t.delayed, at+1, func(send delayedSend, at time.Duration) int { return cmp.Compare(send.at, at) })
	t.delayed = slices.Insert(t.delayed, index, delayedSend{at, dispersal.Send{Peer: peer, Segments: []update.SegmentID{segment}}})
}

// alterReveal removes or replaces a light node's reveal. It leaves Data nil if nothing else remains.
func (t *Transfer) alterReveal(outgoing *machine.Message) {
	message, err := dispersal.DecodeMessage(outgoing.Data)
	if err != nil || len(message.Reveal) == 0 {
		return
	}
	if variant, isFound := t.findVariant(outgoing.Peer); isFound {
		message.Reveal = variant.Reveal[:]
	}
	if t.startAttack(scenario.AdversaryWithholdKey) != nil {
		message.Reveal = nil
	}
	outgoing.Data = message.Encode()
}

// accuseHonestHolders makes fetch_only, from Factor 1 on, report all correct full nodes as failed holders, and none of its colluders.
func (t *Transfer) accuseHonestHolders(outgoing *machine.Message) {
	message, err := dispersal.DecodeMessage(outgoing.Data)
	if attack := t.startAttack(scenario.AdversaryFetchOnly); err != nil || attack == nil || attack.Factor < 1 {
		return
	}
	memberCount := len(t.options.Config.Members)
	accused := lattice.NewBits(memberCount)
	for _, id := range t.options.Config.FullNodes {
		if !t.factory.Scenario.IsByzantine(int(id), t.options.Round) {
			accused.Add(lattice.Slot(id))
		}
	}
	message.FailedHolders = accused.AppendBitmap(nil, memberCount)
	outgoing.Data = message.Encode()
}
