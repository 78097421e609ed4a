package simulation

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// startLabs draws the publication times of a round that has just opened, and schedules what needs no node of the lab.
func (s *simulation) startLabs(record *roundRecord) {
	// Most labs publish within a common window, as after equal training work.
	window := choose(s.random, s.Period/100, s.Period/3)
	if s.isLarge() {
		window = s.Period / 20
	}
	for lab, kind := range s.Labs {
		delay := drawDuration(s.random, window)
		record.publishTimes = append(record.publishTimes, s.Now()+delay)
		if kind == Withholder || kind == Equivocator {
			s.Schedule(delay, func() { s.publishWithoutNode(record, lab, 1) })
		}
		if kind == Equivocator {
			delay = choose(s.random, delay, drawDuration(s.random, window+time.Second), s.Period+s.drawDeadlineOffset(record))
			s.Schedule(delay, func() { s.publishWithoutNode(record, lab, 1) })
		}
	}
	for _, amendment := range s.Amendments {
		if record.number == 1 {
			change := certificate.Change{ConfigDigest: record.config.Digest, Amendment: amendment}
			change.Approvals = s.network.Certify(change.Message(record.config.NetworkID))
			s.Schedule(drawDuration(s.random, window+time.Second), func() { s.drawFullNode(record).injectChange(change) })
		}
	}
}

// drawDeadlineOffset returns a time after the labs' deadline, around that at which the full nodes mark theirs and cut.
func (s *simulation) drawDeadlineOffset(record *roundRecord) time.Duration {
	return drawDuration(s.random, 2*timing.New(record.config).HeaderSpread()+6*s.MaxLatency)
}

// driveLab is the trainer of a node that has opened a round. After a restart it publishes another update.
func (s *simulation) driveLab(n *node, record *roundRecord) {
	kind := s.Labs[n.id]
	if kind == Borderline {
		n.runBeforeDeadline(func() time.Duration { return 0 }, func() {
			s.Schedule(s.drawDeadlineOffset(record)/2, func() { s.publishWithoutNode(record, int(n.id), 1) })
		})
	}
	quality, usesNode := map[LabKind]quality{Honest: qualityGood, HalfRefused: qualityBorderline, Poisoner: qualityMalformed}[kind]
	if kind == Poisoner {
		quality = choose(s.random, qualityMalformed, qualityNearReplay)
	}
	if usesNode {
		n.host.After(record.publishTimes[n.id]-s.Now(), func() { n.publish(record.number, quality, func(error) {}) })
	}
}

func (s *simulation) drawFullNode(record *roundRecord) *node {
	return s.nodes[choose(s.random, record.config.FullNodes...)]
}

// publishWithoutNode gives a new header of lab to copyCount random full nodes. Only an equivocator signs a second one.
func (s *simulation) publishWithoutNode(record *roundRecord, lab, copyCount int) {
	id, kind := genesis.Participant(lab), s.Labs[lab]
	if record.config.Weight(id) == 0 || record.bans.IsBanned(id, record.number) || (record.payloads[lab] != nil && kind != Equivocator) {
		return
	}
	header := s.nodes[lab].signWithoutNode(record.number, kind != Withholder)
	record.payloads[lab] = append(record.payloads[lab], header.PayloadHash)
	for range copyCount {
		s.drawFullNode(record).injectHeader(header)
	}
}

// publishAll lets each lab of a kind publish its header to copyCount nodes.
func (s *simulation) publishAll(record *roundRecord, kind LabKind, copyCount int) {
	for lab := range s.Labs {
		if s.Labs[lab] == kind {
			s.Schedule(1, func() { s.publishWithoutNode(record, lab, copyCount) })
		}
	}
}
