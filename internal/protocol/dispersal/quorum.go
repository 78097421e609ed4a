package dispersal

import (
	"encoding/binary"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// maxProbeNoteCount bounds the notes of a quorumProbe, which share gossip.MaxProgressCount with those before the closing.
const maxProbeNoteCount = 48

// maxSilenceNoteCount is the number of notes after which checkSilence sends no probe, which leaves the others to confirmQuorum.
const maxSilenceNoteCount = maxProbeNoteCount / 4

// probeFlag follows the progress in a note that requests a note of every full node.
const probeFlag = 1

// quorumProbe tells an update that does not arrive from a partition, in which none of the other side does. A node that has given its
// verdicts is silent, so the probe requests a progress note of every node that has sent neither a note nor an event for a HolderTimeout.
type quorumProbe struct {
	*roundState
	holders *holders

	// notedAt holds the time at which each creator's newest note arrived.
	notedAt []machine.Deadline
	// startedAt is set while the node has updates to refuse. isConfirmed says that a quorum has been active since one HolderTimeout before that.
	startedAt           machine.Deadline
	isConfirmed, isSent bool
	isRequested         bool
	noteCount           int
	// refusableAt is one ProgressTimeout after a timed-out update last waited without a sign of a quorum. At the end of a partition
	// notes and events arrive before the chunks.
	refusableAt time.Duration
	// silenceProbedAt is when checkSilence found the quorum silent, and isSilenceProbeDue says that its probe is unsent.
	silenceProbedAt   machine.Deadline
	isSilenceProbeDue bool
}

func (q *quorumProbe) isActiveSince(creator genesis.Creator, since time.Duration) bool {
	notedAt, hasNote := q.notedAt[creator].Get()
	return q.Consensus.GetActiveTime(creator) >= since || hasNote && notedAt >= since
}

func (q *quorumProbe) isQuorumActiveSince(since time.Duration) bool {
	activeCount := 0
	for creator := range genesis.Creator(len(q.notedAt)) {
		if creator == q.creator || q.isActiveSince(creator, since) {
			activeCount++
		}
	}
	return activeCount >= q.Config.Quorum()
}

// confirmQuorum starts the probe unless it runs, and reports whether a quorum has answered.
func (q *quorumProbe) confirmQuorum(now time.Duration) bool {
	if !q.startedAt.IsSet() {
		q.startedAt, q.isConfirmed, q.isSent = machine.At(now), false, false
	}
	startedAt, _ := q.startedAt.Get()
	q.isConfirmed = q.isQuorumActiveSince(startedAt - q.timing.HolderTimeout())
	if !q.isConfirmed && now >= startedAt+2*q.timing.Dissemination() {
		q.refusableAt = now + q.timing.ProgressTimeout()
	}
	return q.isConfirmed
}

// checkSilence defers the refusals while no quorum has been active for ProgressTimeout. An idle quorum is silent too, so with mayProbe
// a probe precedes that by the time that its answers take. Unlike the probe of confirmQuorum, it restarts no timeout.
func (q *quorumProbe) checkSilence(now time.Duration, mayProbe bool) {
	mayProbe = mayProbe && q.noteCount < maxSilenceNoteCount
	timeout, answerTime := q.timing.ProgressTimeout(), 2*q.timing.Dissemination()
	switch {
	case q.isQuorumActiveSince(now - max(timeout-answerTime, q.timing.HolderTimeout())):
		q.silenceProbedAt.Clear()
	case mayProbe && !q.silenceProbedAt.IsSet():
		q.silenceProbedAt, q.isSilenceProbeDue = machine.At(now), true
	case (!mayProbe || q.silenceProbedAt.IsDue(now-answerTime)) && !q.isQuorumActiveSince(now-timeout):
		q.refusableAt = now + timeout
	}
}

// isOverdue reports whether the probe has lacked a quorum for longer than its answers take.
func (q *quorumProbe) isOverdue(now time.Duration) bool {
	return q.startedAt.IsDue(now-2*q.timing.Feedback()) && !q.confirmQuorum(now)
}

// sendNote publishes the own probe, or answers those of other nodes.
func (q *quorumProbe) sendNote(now time.Duration) {
	isProbing := q.startedAt.IsSet() && !q.isConfirmed
	isAnswerDue := machine.Take(&q.isRequested) && !q.isActiveSince(q.creator, now-q.timing.HolderTimeout())
	isSilenceProbeDue := machine.Take(&q.isSilenceProbeDue)
	if !isAnswerDue && !isSilenceProbeDue && (!isProbing || q.isSent) || q.isDecided || q.noteCount == maxProbeNoteCount {
		return
	}
	q.ready.ProgressNote = binary.BigEndian.AppendUint16(nil, uint16(q.holders.noted[q.creator]))
	if isProbing || isSilenceProbeDue {
		q.ready.ProgressNote, q.isSent = append(q.ready.ProgressNote, probeFlag), true
	}
	q.notedAt[q.creator], q.noteCount = machine.At(now), q.noteCount+1
}

// AddProgressNote takes the body of a creator's Ready.ProgressNote: u16(progress), and probeFlag in a probe.
func (r *Round) AddProgressNote(now time.Duration, creator genesis.Participant, body []byte) {
	index, isFull := r.Config.CreatorIndex(creator)
	isProbe := len(body) == 3 && body[2] == probeFlag
	if !isFull || len(body) != 2 && !isProbe {
		return
	}
	r.holders.noted[index] = int(binary.BigEndian.Uint16(body))
	if r.holders.noted[index] < r.holders.noted[r.creator] && !r.closedAt.IsSet() {
		r.advisor.transferMeter.slowerHolderAt = now
	}
	// An own note of an earlier process says nothing about when the others last heard from this node.
	if index != r.creator {
		r.probe.notedAt[index], r.probe.isRequested = machine.At(now), r.probe.isRequested || isProbe
	}
}
