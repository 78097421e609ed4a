package dispersal

import (
	"slices"
	"time"
)

// maxSendRecords bounds the work of sendWindow.measureSends.
const maxSendRecords = 256

// sendWindow bounds the unconfirmed chunks of a full node whose uplink may be slower than the slowest supported one. A sent chunk
// cannot be withdrawn, and the own payload would wait behind it (journal/bugs/bug-forwarding-delays-own-upload.md). The own first copies
// count towards the window, but never wait for it.
type sendWindow struct {
	*roundState
	advisor   *advisor
	publisher *publisher

	// records holds the latest sends, the oldest first.
	records []sendRecord
	// unconfirmedCount is the number of chunks that are probably queued on the uplink.
	unconfirmedCount int
	// previousMbit is the Machine.confirmedMbit of the previous round.
	previousMbit float64
}

// sendRecord is one Send of chunkCount chunks, which follow offset earlier ones on link.
type sendRecord struct {
	link               *link
	sentAt             time.Duration
	offset, chunkCount int
}

func (l *link) countUnconfirmedChunks() int { return l.linkSentCount - l.linkConfirmedCount }

func (w *sendWindow) recordSend(now time.Duration, p *peer, chunkCount int) {
	if !p.confirmsChunks {
		return
	}
	w.records = append(w.records[max(len(w.records)+1-maxSendRecords, 0):], sendRecord{p.link, now, p.linkSentCount, chunkCount})
	p.linkSentCount += chunkCount
	w.unconfirmedCount += chunkCount
}

// measureSends updates unconfirmedCount and Machine.confirmedMbit. A rate counts the chunks that were both sent and confirmed
// in an interval, so it is a lower bound even if parallel chunks are confirmed together.
func (w *sendWindow) measureSends(now time.Duration) {
	minInterval := w.timing.ChunkTimeout() / 2
	confirmedCount, lastConfirmedSentAt := 0, time.Duration(0)
	w.unconfirmedCount = 0
	for _, record := range slices.Backward(w.records) {
		count := min(max(record.link.linkConfirmedCount-record.offset, 0), record.chunkCount)
		if confirmedCount += count; count > 0 {
			lastConfirmedSentAt = max(lastConfirmedSentAt, record.sentAt)
			// minInterval keeps the burst of a traffic shaper from counting as the rate.
			mbit := float64(confirmedCount*w.Geometry.SegmentBytes*8) / float64(max(now-record.sentAt, minInterval).Microseconds())
			w.machine.confirmedMbit = max(w.machine.confirmedMbit, mbit)
		}
		// If a much later chunk is confirmed, this one waits for its receiver and not for the uplink. A very old one may have been unreadable.
		if record.sentAt+minInterval > lastConfirmedSentAt && now < record.sentAt+2*w.timing.MaxAcknowledgementGap() {
			w.unconfirmedCount += record.chunkCount - count
		}
	}
}

// isFullFor reports whether the window applies to p, and its chunks and addedCount more take a ProgressTimeout at the highest known rate.
func (w *sendWindow) isFullFor(p *peer, addedCount int) bool {
	if !p.confirmsChunks || w.Config.Weight(w.Self) == 0 || w.isCPUSaturated() {
		return false
	}
	mbit := max(w.advisor.getExpectedUplinkMbit(w.machine.measurements), w.previousMbit, w.machine.confirmedMbit)
	return mbit < w.getSlowestUplinkMbit() && getTransferTime((w.unconfirmedCount+addedCount)*w.Geometry.SegmentBytes, mbit) >= w.timing.ProgressTimeout()
}

// admitsSend reports whether a further chunk may be sent to p. A full window admits one send per half ChunkTimeout to a peer
// that has confirmed every chunk, because frozen or faulty receivers could otherwise keep it full. While own chunks are
// unacknowledged, the next attempt of the upload has that function.
func (w *sendWindow) admitsSend(now time.Duration, p *peer) bool {
	if !w.isFullFor(p, 0) {
		return true
	}
	isUploadBusy := w.publisher.isUploading() && w.publisher.publication.meter.busySince.IsSet() && !w.publisher.publication.wasComplete
	return !isUploadBusy && p.countUnconfirmedChunks() == 0 && now >= w.records[len(w.records)-1].sentAt+w.timing.ChunkTimeout()/2
}
