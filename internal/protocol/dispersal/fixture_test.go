package dispersal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// Each stripe is one chunk of 244 kB, and has 6 primary holders. The node at ring position p has rank p-s in stripe s.
const (
	labCount, fullNodeCount, stripeCount = 48, 16, 16
	// testedPosition is that of the tested full node, whose primary stripes are 10 to 15.
	testedPosition = 15

	allChunks     update.ChunkSet = 0xffff
	primaryChunks update.ChunkSet = 0xfc00

	lightLab   genesis.Participant = 40
	validProof                     = "proof"
)

// fakeConsensus is a DAG whose contents the test sets.
type fakeConsensus struct {
	timely, resolved lattice.Bits
	// endorsedStripes have enough endorsements for every update but those in unendorsed.
	endorsedStripes availability.StripeSet
	unendorsed      lattice.Bits
	pieceCounts     [fullNodeCount]int
	// stripeCounts, if set, replaces pieceCounts: each creator has endorsed that many pieces of each of its heldStripes.
	stripeCounts []int
	heldStripes  []availability.StripeSet
	// refusers refuse every update, and endorse none.
	refusers                                    []genesis.Creator
	cutCreators, lostCreators, excludedCreators []genesis.Creator
	graceEnd                                    machine.Deadline
	approvalCount                               int
	lag, auditLatency                           time.Duration
}

func (c *fakeConsensus) GetTimely() lattice.Bits                { return c.timely }
func (c *fakeConsensus) GetAcceptable() lattice.Bits            { return c.resolved }
func (c *fakeConsensus) GetResolved() lattice.Bits              { return c.resolved }
func (c *fakeConsensus) CountApprovals(genesis.Participant) int { return c.approvalCount }
func (c *fakeConsensus) IsContested(genesis.Participant) bool   { return false }
func (c *fakeConsensus) CountRefusals(genesis.Participant) int  { return len(c.refusers) }
func (c *fakeConsensus) HasDeclined(creator genesis.Creator, _ genesis.Participant, _ int) bool {
	return slices.Contains(c.refusers, creator)
}
func (c *fakeConsensus) CountEndorsedPieces(creator genesis.Creator, stripes availability.StripeSet) int {
	if c.stripeCounts != nil {
		return c.stripeCounts[creator] * (stripes & c.heldStripes[creator]).Count()
	}
	return c.pieceCounts[creator]
}
func (c *fakeConsensus) IsExcluded(creator genesis.Creator) bool {
	return slices.Contains(c.excludedCreators, creator)
}

func (c *fakeConsensus) IsLost(creator genesis.Creator) bool {
	return slices.Contains(c.lostCreators, creator)
}
func (c *fakeConsensus) HasCut(creator genesis.Creator) bool {
	return slices.Contains(c.cutCreators, creator)
}
func (c *fakeConsensus) SetAuditLoad(_ lattice.Bits, latency time.Duration) { c.auditLatency = latency }
func (c *fakeConsensus) GetLag() time.Duration                              { return c.lag }
func (c *fakeConsensus) GetGraceEnd() (time.Duration, bool)                 { return c.graceEnd.Get() }
func (c *fakeConsensus) GetClosingProof() []byte                            { return []byte(validProof) }
func (c *fakeConsensus) GetEnoughEndorsed(stripe int) lattice.Bits {
	if c.endorsedStripes.Contains(stripe) {
		return c.timely.Without(c.unendorsed)
	}
	return nil
}

// fixture is one machine. The test plays its neighbours, and audits complete at once.
type fixture struct {
	*Round
	t   testing.TB
	dag *fakeConsensus
	now time.Duration
	// confirmsSends makes the neighbours confirm every segment at once, so that the send window holds nothing back.
	confirmsSends bool

	// These fields accumulate the output. requests holds those that the test has not answered.
	requests                     map[genesis.Participant][]segmentKey
	messages                     map[genesis.Participant][]Message
	sentSegments                 map[genesis.Participant][]update.SegmentID
	sentCounts                   map[genesis.Participant]int
	neighbors, unavailable       []genesis.Participant
	abandoned                    []genesis.Participant
	reveals                      []Key
	complete                     availability.StripeSet
	early                        EarlyStripes
	noteCount, verdictFlushCount int
}

func newFixture(t testing.TB, isFull bool, linkMbit float64, edits ...func(*genesis.File)) *fixture {
	config := testnetwork.New(labCount, fullNodeCount, func(file *genesis.File) {
		file.Settings.Stripes, file.Settings.LinkMbit = stripeCount, linkMbit
		file.Model.Tensors[0].Shape = []int{10_000_000}
		for _, edit := range edits {
			edit(file)
		}
	}).Config
	options := RoundOptions{
		Config: config, Round: 1, Self: lightLab, Layout: availability.NewRoundLayout(certificate.NewFirstRoundContext(config)),
		Geometry: update.NewGeometry(availability.GetCodecLayout(config, 1)),
	}
	if g := options.Geometry; g.SegmentsPerChunk == 1 {
		// The fewest chunks of one segment keep the expected sets short.
		g.ChunksPerPiece = (g.GetPieceSize(0)-1)/update.MaxSegmentBytes + 1
		g.ChunkBytes, g.ChunkCount = (g.GetPieceSize(0)-1)/g.ChunksPerPiece+1, g.Layout.StripeCount*g.ChunksPerPiece
		g.SegmentBytes, g.SegmentCount = g.ChunkBytes, g.ChunkCount
	}
	f := &fixture{
		t:        t,
		dag:      &fakeConsensus{timely: lattice.NewBits(labCount), resolved: lattice.NewBits(labCount)},
		requests: map[genesis.Participant][]segmentKey{}, messages: map[genesis.Participant][]Message{},
		sentCounts: map[genesis.Participant]int{}, sentSegments: map[genesis.Participant][]update.SegmentID{}, confirmsSends: true,
	}
	for creator := range f.dag.pieceCounts {
		f.dag.pieceCounts[creator] = labCount * stripeCount
	}
	if isFull {
		options.Self = genesis.Participant(options.Layout.GetCreatorAt(testedPosition))
		options.Consensus, options.AuditStripes = f.dag, availability.StripeSet(primaryChunks)
	} else {
		options.VerifyClosingProof = func(proof []byte) error {
			if string(proof) != validProof {
				return errors.New("invalid proof")
			}
			return nil
		}
	}
	f.Round = New(rand.New(rand.NewPCG(1, 2))).OpenRound(0, options)
	f.collectOutput()
	return f
}

func (f *fixture) getPeerAt(position int) genesis.Participant {
	return genesis.Participant(f.Layout.GetCreatorAt(position))
}

// listLightLabs returns count light labs in the round's order.
func (f *fixture) listLightLabs(count int) []genesis.Participant {
	return slices.DeleteFunc(slices.Clone(f.order), f.Config.IsFull)[:count]
}

func (f *fixture) collectOutput() {
	ready := f.machine.Ready()
	for _, outgoing := range ready.Messages {
		message, err := DecodeMessage(outgoing.Data)
		if err != nil {
			f.t.Fatal(err)
		}
		f.messages[outgoing.Peer] = append(f.messages[outgoing.Peer], message)
		for participant, index := range message.Requests.All() {
			f.requests[outgoing.Peer] = append(f.requests[outgoing.Peer], segmentKey{participant, index})
		}
	}
	for _, request := range ready.Neighbors {
		f.neighbors = request.Peers
	}
	for _, send := range ready.Sends {
		f.sentCounts[send.Peer] += len(send.Segments)
		if f.sentSegments[send.Peer] = append(f.sentSegments[send.Peer], send.Segments...); f.confirmsSends {
			f.receive(send.Peer, Message{ReceivedCount: uint64(len(send.Segments))})
			defer f.collectOutput()
		}
	}
	for _, job := range ready.Audits {
		f.HandleAudit(f.now, job.Header.Participant, job.Stripes)
	}
	for _, header := range ready.Unavailable {
		f.unavailable = append(f.unavailable, header.Participant)
	}
	f.abandoned = append(f.abandoned, ready.Abandoned...)
	if ready.Complete != nil {
		f.complete = *ready.Complete
	}
	if ready.Early != nil {
		f.early = *ready.Early
	}
	if ready.FlushVerdicts {
		f.verdictFlushCount++
	}
	if ready.ProgressNote != nil {
		f.noteCount++
	}
	f.reveals = append(f.reveals, ready.Reveals...)
}

// advance lets duration pass, during which servers answer every request at once.
func (f *fixture) advance(duration time.Duration, servers ...genesis.Participant) {
	end := f.now + duration
	for {
		f.collectOutput()
		for _, peer := range servers {
			f.deliver(peer, len(f.requests[peer]))
		}
		at, ok := f.machine.GetNextTick()
		if !ok || at > end {
			f.now = end
			return
		}
		f.now = max(f.now, at)
		f.machine.Tick(f.now)
	}
}

// deliver answers the oldest count requests to peer.
func (f *fixture) deliver(peer genesis.Participant, count int) {
	count = min(count, len(f.requests[peer]))
	for _, key := range f.requests[peer][:count] {
		f.HandleSegment(f.now, peer, update.SegmentID{ID: f.entries[key.participant].id, Index: key.index}, true)
	}
	f.requests[peer] = f.requests[peer][count:]
}

func (f *fixture) tryReceive(peer genesis.Participant, message Message) error {
	message.Round = 1
	return f.machine.Receive(f.now, peer, message.Encode())
}

func (f *fixture) receive(peer genesis.Participant, message Message) {
	f.t.Helper()
	if err := f.tryReceive(peer, message); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) connect(peers ...genesis.Participant) {
	for _, peer := range peers {
		f.machine.AddPeer(f.now, peer)
		f.receive(peer, Message{IsReply: true, Interest: allChunks})
	}
}

func listChunks(chunks update.ChunkSet, labs ...genesis.Participant) (list ChunkList) {
	for _, lab := range labs {
		list.Add(lab, chunks)
	}
	return list
}

// listSegments is listChunks for requests. Each chunk of the fixture is one segment.
func listSegments(chunks update.ChunkSet, labs ...genesis.Participant) (list SegmentList) {
	for lab, index := range listChunks(chunks, labs...).All() {
		list.Add(lab, index)
	}
	return list
}

func (f *fixture) announce(peer genesis.Participant, chunks update.ChunkSet, labs ...genesis.Participant) {
	f.receive(peer, Message{Announcements: listChunks(chunks, labs...)})
}

func getPayloadID(lab genesis.Participant) update.ID {
	return update.ID{Participant: lab, PayloadHash: signing.Hash{1, byte(lab)}}
}

func (f *fixture) addHeaders(labs ...genesis.Participant) {
	for _, lab := range labs {
		f.AddHeaders(f.now, []certificate.Header{{Participant: lab, Round: 1, PayloadHash: getPayloadID(lab).PayloadHash}})
		f.dag.timely.Add(lattice.Slot(lab))
	}
}

// closeRound adds the headers of labs, closes the round and reveals their keys.
func (f *fixture) closeRound(labs ...genesis.Participant) {
	f.addHeaders(labs...)
	f.dag.graceEnd.Arm(f.now + f.timing.Grace())
	f.HandleConsensus(f.now)
	for _, lab := range labs {
		f.AddKey(f.now, Key{ID: getPayloadID(lab)})
	}
}

// storeChunks makes the node store chunks that it has not requested.
func (f *fixture) storeChunks(chunks update.ChunkSet, labs ...genesis.Participant) {
	for lab, index := range listChunks(chunks, labs...).All() {
		f.HandleSegment(f.now, f.Self, update.SegmentID{ID: getPayloadID(lab), Index: index}, true)
	}
}

func buildTable(accepted ...update.ID) certificate.Table {
	table := make(certificate.Table, labCount)
	for _, id := range accepted {
		table[id.Participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: id.PayloadHash}
	}
	return table
}

func (f *fixture) requireStored(lab genesis.Participant, expected update.ChunkSet) {
	f.t.Helper()
	if stored := f.entries[lab].stored; stored != expected {
		f.t.Fatalf("at %v the node stores chunks %#x of lab %d, expected %#x", f.now, stored, lab, expected)
	}
}

func (f *fixture) requireUnavailable(expected ...genesis.Participant) {
	f.t.Helper()
	if !slices.Equal(f.unavailable, expected) {
		f.t.Fatalf("at %v the node has refused labs %v, expected %v", f.now, f.unavailable, expected)
	}
}

// getOffer returns the chunks of the own payload that were announced to peer.
func (f *fixture) getOffer(peer genesis.Participant) (offer update.ChunkSet) {
	for _, message := range f.messages[peer] {
		for _, index := range message.Announcements.All() {
			offer |= 1 << index
		}
	}
	return offer
}
