package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// startLabs schedules the publications of a round that has just opened.
func (s *simulation) startLabs(record *roundRecord) {
	// Most labs publish within a common window, as after equal training work.
	window := choose(s.random, s.Period/100, s.Period/3)
	if s.isLarge() {
		window = s.Period / 20
	}
	for index, kind := range s.Labs {
		participant := genesis.Participant(index)
		if !record.config.IsActive(participant) || record.bans.IsBanned(participant, record.number) || slices.Contains([]LabKind{Absent, Late, AtCut}, kind) {
			continue
		}
		delay := drawDuration(s.random, window)
		if kind == Borderline {
			delay = s.Period - drawDuration(s.random, 6*s.MaxLatency)
		}
		s.schedule(delay, func() { s.publish(record, index, 0) })
		if kind == Equivocator {
			delay = choose(s.random, delay, drawDuration(s.random, window+time.Second), s.Period+drawDuration(s.random, 6*s.MaxLatency))
			s.schedule(delay, func() { s.publish(record, index, 1) })
		}
	}
	for _, amendment := range s.Amendments {
		if record.number == 1 {
			change := certificate.Change{ConfigDigest: record.config.Digest, Amendment: amendment}
			change.Approvals = s.network.Certify(change.Message(record.config.NetworkID))
			s.schedule(drawDuration(s.random, window+time.Second), func() {
				s.submit(record, s.drawFullNode(record), func(core *consensus.Round) error { return core.AddChange(s.now, change) })
			})
		}
	}
}

func (s *simulation) drawFullNode(record *roundRecord) *node {
	return s.nodes[choose(s.random, record.config.FullNodes...)]
}

func (s *simulation) submit(record *roundRecord, n *node, add func(*consensus.Round) error) {
	n.execute(func() {
		if n.protocol != nil && n.options.Round == record.number {
			n.protocol.Tick(s.now)
			n.checkAccepted(add(n.protocol.Consensus()))
		}
	})
}

// publish gives a header to the lab's own node, or to a random full node. An honest lab resends until the round ends.
func (s *simulation) publish(record *roundRecord, lab, variant int) {
	header := certificate.Header{Participant: genesis.Participant(lab), Round: record.number, PayloadHash: signing.Sum(fmt.Append(nil, record.number, lab, variant))}
	header = header.Sign(record.config.NetworkID, s.network.Keys[lab])
	record.payloads[lab] = append(record.payloads[lab], header.PayloadHash)
	var send func()
	send = func() {
		target := s.nodes[lab]
		if variant > 0 || !record.config.IsFull(header.Participant) {
			target = s.drawFullNode(record)
		}
		s.submit(record, target, func(core *consensus.Round) error { return core.AddHeader(s.now, header) })
		if s.Labs[lab] == Honest && record.decision == nil && record.sightingCounts[lab] <= record.config.FaultBound() {
			s.schedule(s.Period/100, send)
		}
	}
	send()
}

// fetchPayloads models the data plane: after a delay the node judges the stripes that it holds.
func (n *node) fetchPayloads(headers []certificate.Header) {
	if len(headers) == 0 {
		return
	}
	schedule := timing.New(n.options.Config)
	n.setTimer(n.Period/32+5*n.MaxLatency+4*schedule.Feedback(), func() {
		for _, header := range headers {
			n.protocol.Consensus().SetWaiting(n.now, header.Participant, n.Labs[header.Participant] == Honest)
		}
	})
	n.setTimer(n.MaxLatency+drawDuration(n.random, choose(n.random, 4*n.MaxLatency, n.Period/32)), func() {
		n.judgePayloads(slices.Clone(headers), n.protocol.Consensus().Layout().MinDepth())
	})
}

// judgePayloads gives the verdicts at depth, and takes over at twice the depth on a shortfall.
func (n *node) judgePayloads(headers []certificate.Header, depth int) {
	n.protocol.Tick(n.now)
	core, record := n.protocol.Consensus(), n.rounds[n.options.Round-1]
	layout := core.Layout()
	creator, _ := n.options.Config.CreatorIndex(n.id)
	held := layout.HeldStripes(creator, depth) | layout.HomeStripes(creator)
	headers = slices.DeleteFunc(headers, func(header certificate.Header) bool {
		stripes := held
		if depth > layout.MinDepth() {
			if core.IsResolved(header.Participant) {
				n.resolvedHeaders = append(n.resolvedHeaders, header)
				return true
			}
			stripes &= core.Shortfall(header)
		}
		switch kind := n.Labs[header.Participant]; {
		case stripes == 0:
		case !n.isHonest():
			core.Approve(n.now, header)
			core.Endorse(n.now, header, layout.Stripes())
		case kind == Withholder:
			n.setTimer(n.Period/40, func() { core.Refuse(n.now, header, []byte("unavailable")) })
			return true
		case kind == Poisoner || kind == Controversial && signing.Sum(fmt.Append(nil, n.Seed, n.index, header.Participant))[0] < 112:
			core.Refuse(n.now, header, []byte("audit"))
			return true
		default:
			core.Approve(n.now, header)
			core.Endorse(n.now, header, stripes)
			record.honestStripes[header.PayloadHash] |= stripes
		}
		return depth == layout.NodeCount()
	})
	if depth == layout.NodeCount() {
		return
	}
	if len(headers) > 0 {
		// Like the real data plane, a node looks for shortfalls on one timer for all updates.
		step := timing.New(record.config).VerdictBatch()
		n.setTimer(2*step-n.now%step, func() { n.judgePayloads(headers, min(2*depth, layout.NodeCount())) })
	}
}
