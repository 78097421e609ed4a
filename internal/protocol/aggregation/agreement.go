package aggregation

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// The full nodes agree on a skip before any signs it. A request freezes a node's model
// statements for one attempt. Each attempt is a binary Byzantine agreement with a rotating coordinator. It ends with the skip,
// which needs so many requests that no other statement can get a quorum, or releases them and starts the next attempt.
// docs/internals/protocol.md has the rules and the proof.

// A skipMessage is the body of a gossip.NoteAttestation, and therefore durable:
//
//	skipMessageTag (1) | attempt (1) | kind (1) | step (1) | value (1)
type skipMessage struct{ attempt, kind, step, value byte }

const skipMessageTag = 0x81

// The kinds of a skipMessage. The value of a request is the number of its creator's model statements.
const (
	kindRequest byte = iota
	kindEstimate
	kindChoice
	kindOutcome
)

// The values of the other kinds.
const (
	valueSkip byte = iota
	valueResume
	valueCount
)

// A node must not exhaust gossip.MaxAttestationCount, or its request stays for good. A release takes about 8 notes, and a step up to 3.
const (
	// agreementTimeout bounds each wait for the coordinator and for equal choices in step 0. It doubles with each step, up
	// to maxTimeoutDoublingCount times. Of two steps without an outcome, one has a timeout on an honest node.
	agreementTimeout        = 2 * time.Second
	maxTimeoutDoublingCount = 20
	// maxReleasesWithoutModel is the attempt from which a node proposes to resume only if it has a model of the round.
	maxReleasesWithoutModel = 3
)

// skipAgreement follows from the notes, apart from its timers and hasSecondedResume. So a restarted node contradicts none of its messages.
type skipAgreement struct {
	attempt      byte
	senders      map[skipMessage]*lattice.Set[int]
	isSkipAgreed bool
	// ownAttemptCount is one more than the last attempt in which the node has requested the skip, or 0.
	ownAttemptCount int
	// hasSecondedResume says that this process has proposed to resume without a command, after it signed a model.
	hasSecondedResume bool
	// timeouts holds the time from which the node may send a message without further waiting.
	timeouts map[skipMessage]time.Duration
}

// isFrozen reports whether no attempt has released the node's last request.
func (r *round) isFrozen() bool { return r.ownAttemptCount > int(r.attempt) }

func (r *round) listSenders(kind, step, value byte) lattice.Set[int] {
	if senders := r.senders[skipMessage{r.attempt, kind, step, value}]; senders != nil {
		return *senders
	}
	return lattice.NewSet[int](len(r.config.Members))
}

func (r *round) hasSentAnyValue(kind, step byte) bool {
	return r.listSenders(kind, step, valueSkip).Has(int(r.self)) || r.listSenders(kind, step, valueResume).Has(int(r.self))
}

// addSkipMessage reports whether note is a skipMessage.
func (r *round) addSkipMessage(note gossip.Note) bool {
	if len(note.Body) != 5 || note.Body[0] != skipMessageTag {
		return false
	}
	message := skipMessage{note.Body[1], note.Body[2], note.Body[3], note.Body[4]}
	if r.senders == nil {
		r.senders, r.timeouts = map[skipMessage]*lattice.Set[int]{}, map[skipMessage]time.Duration{}
	}
	if r.senders[message] == nil {
		r.senders[message] = new(lattice.NewSet[int](len(r.config.Members)))
	}
	r.senders[message].Add(int(note.Creator))
	if note.Creator == r.self && message.kind == kindRequest {
		r.ownAttemptCount = max(r.ownAttemptCount, int(message.attempt)+1)
	}
	return true
}

// sendSkipMessage publishes a message of the present attempt, and reports whether it is new.
func (m *Machine) sendSkipMessage(kind, step, value byte) bool {
	r := m.round
	if r.listSenders(kind, step, value).Has(int(r.self)) {
		return false
	}
	body := []byte{skipMessageTag, r.attempt, kind, step, value}
	r.addSkipMessage(gossip.Note{Creator: r.self, Body: body})
	m.ready.Notes = append(m.ready.Notes, Note{Kind: gossip.NoteAttestation, Body: body})
	return true
}

// listRequesters returns the nodes that have requested the skip in the present attempt, and all of whose statements are known.
func (r *round) listRequesters() lattice.Set[int] {
	requesters, statementCounts := lattice.NewSet[int](len(r.config.Members)), r.countStatements()
	for count := range byte(gossip.MaxModelNoteCount) {
		for requester := range r.listSenders(kindRequest, 0, count).All() {
			if statementCounts[requester] >= int(count) {
				requesters.Add(requester)
			}
		}
	}
	return requesters
}

// countMissingRequests returns how many more full nodes must request the skip. At 0, no statement can get a quorum before
// the attempt ends, even if f nodes sign everything.
func (r *round) countMissingRequests() int {
	requesters := r.listRequesters()
	missingCount := max(r.config.Quorum()-requesters.Count(), 0)
	for _, model := range r.models {
		missingCount = max(missingCount, r.getBlockingCount()+r.config.FaultBound()-requesters.Without(r.listSignersOf(model.Statement)).Count())
	}
	return missingCount
}

// proposeResume is the part of Recompute that withdraws the requests. It reports whether the proposal is new.
func (m *Machine) proposeResume(now time.Duration, number uint64) (bool, error) {
	r := m.findRound(now, number)
	if r == nil || !m.isAgreementOpen() || r.listRequesters().IsEmpty() && !r.isFrozen() {
		return false, nil
	}
	if r.attempt >= maxReleasesWithoutModel && len(r.ownStatements) == 0 && !m.hasComputedModel() {
		return false, fmt.Errorf("the requests to skip round %d were released %d times; this node proposes another release "+
			"only once it has computed the round's model", number, r.attempt)
	}
	return m.sendSkipMessage(kindEstimate, 0, valueResume), nil
}

func (m *Machine) hasComputedModel() bool {
	return m.model.state == stateComputed && m.model.Round == m.round.number
}

func (m *Machine) isAgreementOpen() bool {
	r := m.round
	return r.senders != nil && m.isModelSigner() && !r.isSkipAgreed && r.number > m.certifiedRound
}

// advanceAgreement sends the messages that are due, and adopts the outcome of each finished attempt.
func (m *Machine) advanceAgreement() {
	r := m.round
	for ; m.isAgreementOpen(); r.attempt++ {
		if r.listRequesters().Count() >= r.config.Quorum() && r.countMissingRequests() == 0 {
			m.sendSkipMessage(kindEstimate, 0, valueSkip)
		}
		if m.hasDataReturned() && m.sendSkipMessage(kindEstimate, 0, valueResume) && len(r.ownStatements) > 0 {
			r.hasSecondedResume = true
		}
		for step := byte(0); m.advanceStep(step); step++ {
		}
		for value := range valueCount {
			if r.listSenders(kindOutcome, 0, value).Count() > r.config.FaultBound() {
				m.sendSkipMessage(kindOutcome, 0, value)
			}
		}
		r.isSkipAgreed = r.listSenders(kindOutcome, 0, valueSkip).Count() >= r.config.Quorum()
		if r.listSenders(kindOutcome, 0, valueResume).Count() < r.config.Quorum() {
			return
		}
	}
}

// hasDataReturned reports whether the node's request withholds its first model, or it has signed one and another node proposes to resume.
// The latter counts only once, because faulty nodes could otherwise release the requests again and again.
func (m *Machine) hasDataReturned() bool {
	r := m.round
	if len(r.ownStatements) == 0 {
		return r.isFrozen() && m.hasComputedModel()
	}
	return !r.hasSecondedResume && !r.isFrozen() && !r.listSenders(kindEstimate, 0, valueResume).IsEmpty()
}

// advanceStep reports whether the node has an estimate in step.
func (m *Machine) advanceStep(step byte) bool {
	r, quorum, defaultValue := m.round, m.round.config.Quorum(), step%valueCount
	var validValues []byte
	for value := range valueCount {
		if r.listSenders(kindEstimate, step, value).Count() > r.config.FaultBound() {
			m.sendSkipMessage(kindEstimate, step, value)
		}
		if r.listSenders(kindEstimate, step, value).Count() >= quorum {
			validValues = append(validValues, value)
		}
	}
	coordinator, choosers := r.getCoordinator(step), lattice.NewSet[int](len(r.config.Members))
	for _, value := range validValues {
		isCoordinated := coordinator == r.self || r.listSenders(kindChoice, step, value).Has(int(coordinator))
		if !r.hasSentAnyValue(kindChoice, step) && (isCoordinated || m.checkOrArmTimeout(kindChoice, step)) {
			m.sendSkipMessage(kindChoice, step, value)
		}
		senders := r.listSenders(kindChoice, step, value)
		if choosers.AddAll(senders); senders.Count() < quorum {
			continue
		}
		if m.sendSkipMessage(kindEstimate, step+1, value); value == defaultValue {
			m.sendSkipMessage(kindOutcome, 0, value)
		}
	}
	if choosers.Count() >= quorum && !r.hasSentAnyValue(kindEstimate, step+1) && m.checkOrArmTimeout(kindEstimate, step) {
		m.sendSkipMessage(kindEstimate, step+1, defaultValue)
	}
	return r.hasSentAnyValue(kindEstimate, step)
}

func (r *round) getCoordinator(step byte) genesis.Participant {
	hash := signing.NewMessage("skip-coordinator", r.config.NetworkID).Hash(r.decision.Digest()).Uint8(r.attempt).Uint8(step).Digest()
	return r.config.FullNodes[binary.BigEndian.Uint32(hash[:])%uint32(len(r.config.FullNodes))]
}

// checkOrArmTimeout reports whether the timeout has passed since the first call with these arguments in the present attempt.
func (m *Machine) checkOrArmTimeout(kind, step byte) bool {
	r, key := m.round, skipMessage{attempt: m.round.attempt, kind: kind, step: step}
	if _, isArmed := r.timeouts[key]; !isArmed {
		r.timeouts[key] = m.now + agreementTimeout<<min(step, maxTimeoutDoublingCount)
	}
	return m.checkOrArmTimer(r.timeouts[key])
}
