package signer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

const (
	// AbstentionRounds is the distance from the last certified round that a quorum reports to the last round in which
	// the key may have signed: a signature in round r follows a quorum's signatures of model r-1, and an honest one of
	// those signers replies and holds the model certificate of round r-2.
	AbstentionRounds = 2
	// maxAttempts bounds Record.Attempts. A forgotten attempt looks like another process, which costs an abstention.
	maxAttempts = 64
	// maxRetryDoublings bounds the delay of abandonSession, to 4 s by default.
	maxRetryDoublings = 4
)

type registration struct {
	// session is zero until the first registration starts, and after it has met a greater one.
	session session
	// greatestGeneration bounds those of other directories, whose last attempts may have reached only a minority.
	greatestGeneration uint64
	hasCompleted       bool
	// lateReplyEnd is SlowCallAge after the process has first completed a registration, or 0 before that.
	lateReplyEnd time.Duration
	// rivalHolders are the full nodes that have shown a greater session after lateReplyEnd. hasSuperseded says that the
	// process has once replaced a completed registration.
	rivalHolders  []genesis.Participant
	hasSuperseded bool
	// supersededCount counts the sessions of this process that have met a greater one. The next begins at retryTime.
	supersededCount int
	retryTime       machine.Deadline
	// decidedRound is the last round that a replying node has decided, perhaps without a certificate.
	decidedRound uint64
	// wasRegistered says that the process was registered when the node last ceased to be current. hasMissedNoRound says
	// that the node has then become current from catchup.StateFollowing.
	wasRegistered, hasMissedNoRound bool

	query *fetch.Query[nodepb.SignerReply]
	tally
	// countTime is when the first registration stops expecting further replies.
	countTime machine.Deadline
	// mayClearUncertainty says that the round is uncertain only because of a process that has provably ended.
	mayClearUncertainty bool
}

// tally counts the replies to one query. otherCount is the number of other full nodes.
type tally struct {
	requiredCount, otherCount int
	replyCount, voterCount    int
	// decidedRounds holds the last round that each reply claims to have decided.
	decidedRounds []uint64
	// verifiedUncertainThrough is Record.UncertainThrough without those claims. It is 0 unless this query has set that field.
	verifiedUncertainThrough uint64
	// unsignedModelCounts counts, by round, the replies that claim to have signed no model of it.
	unsignedModelCounts map[uint64]int
	// rivalFreeCount counts the replies of nodes outside rivalHolders.
	rivalFreeCount int
	// replyTimeout ends the wait for further replies after those of a quorum.
	replyTimeout    machine.Deadline
	shortAbstention shortAbstention
}

func (s *Signer) suspendRegistration() {
	if s.state == stateRegistering || s.state == stateRegistered {
		s.state = stateCatchingUp
		s.registration.query.Cancel()
	}
}

// recordHistoryState runs before history replaces s.history.
func (s *Signer) recordHistoryState(history catchup.State) {
	r := &s.registration
	if s.history == catchup.StateCurrent {
		r.wasRegistered = s.state == stateRegistered
	}
	if history != s.history {
		r.hasMissedNoRound = r.wasRegistered && s.history == catchup.StateFollowing && history == catchup.StateCurrent
	}
}

// startRecovery stops all signing until a quorum has bounded the rounds in which another process may have signed.
func (s *Signer) startRecovery(cause string) {
	if s.record.Mode != ModeRecovering {
		s.record.Mode, s.record.Cause = ModeRecovering, cause+": the directory is old, or another process uses the key"
		s.isRecordChanged = true
		s.suspendRegistration()
	}
}

func (s *Signer) updateRegistration() {
	isRunning := s.role.IsMember && s.head.Config.Settings.State != genesis.Ended
	mayBlockRound := s.history == catchup.StateOverdue && s.rounds.authorizedThrough <= s.head.CertifiedRound
	s.registration.retryTime.Expire(s.now)
	if r := &s.registration; r.replyTimeout.Expire(s.now) && s.state == stateRegistering {
		if len(r.rivalHolders) > 0 {
			s.yieldToRival(r.rivalHolders[0])
		} else {
			s.completeRegistration()
		}
	}
	if s.state == stateCatchingUp && !s.registration.retryTime.IsSet() && isRunning && (s.history == catchup.StateCurrent || mayBlockRound) &&
		!s.keyCheck.search.query.IsActive() && (s.options.ConfirmStart == nil || s.options.ConfirmStart()) {
		s.beginSession()
		s.startRegistration()
	}
	// An earlier process that has not heard of the session by now has missed a round, and asks before it signs.
	if s.state == stateRegistered && s.head.CertifiedRound > max(s.record.AbstainThrough, s.record.UncertainThrough) {
		s.registration.query.Cancel()
	}
}

func (s *Signer) beginSession() {
	r, record := &s.registration, &s.record
	if r.session != (session{}) {
		return
	}
	generation := max(r.greatestGeneration, record.Registered.Generation)
	for _, attempt := range record.Attempts {
		generation = max(generation, attempt.Generation)
	}
	id := SessionID{Generation: generation + 1, Nonce: s.options.Random.Uint64()}
	r.session = session{id: id, signature: s.options.Key.Sign(id.buildMessage(record.NetworkID))}
	record.Attempts = append(slices.Clip(record.Attempts[max(len(record.Attempts)+1-maxAttempts, 0):]), id)
	// A copy of the directory that has the session must not claim to hold all that the session signs.
	if record.Mode != ModeRecovering {
		record.Mode = ModeActive
	}
	if record.LockID != s.options.LockID {
		record.LockID = ""
	}
	record.Participant, s.isRecordChanged = new(s.role.Self), true
}

// startRegistration asks a quorum. A sample suffices for a renewal, since a superseding session is at a quorum, and at
// the founding, when all nodes ask at once. If an earlier process may still run, the query continues to all full nodes.
func (s *Signer) startRegistration() {
	r, otherCount := &s.registration, len(s.head.Config.FullNodes)-(s.head.Config.Quorum()-s.role.GetQuorumSize())
	required, target := s.role.GetQuorumSize(), otherCount
	switch {
	case s.record.Mode == ModeRecovering || s.history == catchup.StateOverdue:
	case r.hasCompleted && r.hasMissedNoRound:
		// Its neighbours have had a whole round to show it a later session.
		required, target = 1, s.role.GetSampleSize()
	case r.hasCompleted || s.startMode == ModeFirstStart && s.head.GetDecidedRound() == 0:
		required, target = s.role.GetSampleSize(), s.role.GetSampleSize()
	case s.startMode != ModeActive && s.head.GetDecidedRound() >= max(s.record.AbstainThrough, s.record.UncertainThrough):
		target = required
	}
	request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Session{Session: r.session.encode()}})
	s.state, r.tally = stateRegistering, tally{requiredCount: required, otherCount: otherCount, unsignedModelCounts: map[uint64]int{}}
	r.query = s.queries.Start(&fetch.Query[nodepb.SignerReply]{
		Peers: s.role.OrderPeers(), Required: target, BuildRequest: func() []byte { return request },
		Accept: func(peer genesis.Participant, reply *nodepb.SignerReply) bool {
			isCounted := s.checkRegistrationReply(peer, reply.GetRegistration()) && r.query.IsActive()
			if isCounted && len(r.rivalHolders) > 0 {
				s.countRivalReply(peer)
			} else if isCounted {
				s.countRegistrationReply(reply.Registration)
			}
			return isCounted
		},
	})
}

func (s *Signer) countRegistrationReply(reply *nodepb.RegistrationReply) {
	r := &s.registration
	r.replyCount++
	s.countRoundAge(reply)
	if reply.IsVoting {
		r.voterCount++
	}
	decidedRound := max(reply.Progress.GetDecidedRound(), s.head.CertifiedRound)
	if reply.HasDecided {
		decidedRound = s.head.CertifiedRound + 1
		r.decidedRound = decidedRound
	}
	r.decidedRounds = append(r.decidedRounds, decidedRound)
	// A quorum of nodes with lost disks knows neither the round nor the key's events, so the override asks all.
	awaitsAllReplies := s.options.Recovery == RecoveryForceSigning && !r.hasCompleted && r.replyCount < r.otherCount
	if r.replyCount >= r.requiredCount && awaitsAllReplies {
		r.replyTimeout.Arm(s.now + s.timing.CallTimeout)
	} else if r.replyCount >= r.requiredCount && s.state == stateRegistering {
		s.completeRegistration()
	}
	if r.hasRefutedClaims() && s.record.UncertainThrough > r.verifiedUncertainThrough && s.options.Recovery == RecoveryAutomatic {
		s.record.UncertainThrough, s.isRecordChanged = r.verifiedUncertainThrough, true
	}
	if lastSignedRound := reply.Progress.GetSignedModelRound(); lastSignedRound > 0 {
		r.unsignedModelCounts[lastSignedRound+1]++
	}
	// The ended process cannot have held a model that a quorum has not signed, so it has not opened the next round.
	if round := s.head.CertifiedRound + 1; r.mayClearUncertainty && r.unsignedModelCounts[round] >= s.head.Config.Quorum() && s.record.UncertainThrough > round {
		s.record.UncertainThrough, s.isRecordChanged = round, true
	}
	// What the ended process may have signed and lost has reached nobody.
	if r.mayClearUncertainty && r.replyCount == r.otherCount {
		s.record.UncertainThrough, s.isRecordChanged = 0, true
	}
	if maxVoterCount := r.voterCount + r.otherCount - r.replyCount; r.countTime.IsSet() && maxVoterCount < s.head.Config.Quorum() {
		r.countTime.Arm(s.now)
	}
}

// hasRefutedClaims reports whether a quorum has replied without having decided round verifiedUncertainThrough. Those
// replies alone would have completed the registration with that bound, whatever the others claim.
func (t *tally) hasRefutedClaims() bool {
	undecidedCount := 0
	for _, round := range t.decidedRounds {
		if round < t.verifiedUncertainThrough {
			undecidedCount++
		}
	}
	return undecidedCount >= t.requiredCount
}

// checkRegistrationReply reports whether reply, which may be nil, counts. It must come from a node that has this
// round's DAG, in which to find the key's messages, and claim no certificate that this node lacks.
func (s *Signer) checkRegistrationReply(peer genesis.Participant, reply *nodepb.RegistrationReply) bool {
	s.checkOwnSessions(peer, reply.GetCallerSessions())
	s.checkOwnMessages(reply.GetCallerHeader(), reply.GetCallerEvent())
	return reply.GetProgress().GetOpenRound() > s.head.CertifiedRound && !s.head.IsBehind(reply.GetProgress())
}

func (s *Signer) completeRegistration() {
	r, record := &s.registration, &s.record
	r.replyTimeout.Clear()
	switch {
	case record.Mode == ModeRecovering:
		s.startShortAbstention()
		record.Mode, record.AbstainThrough = ModeActive, max(record.AbstainThrough, s.head.CertifiedRound+AbstentionRounds)
		s.isRecordChanged = true
	case !r.hasCompleted && s.startMode == ModeActive:
		r.mayClearUncertainty = record.LockID != "" && record.UncertainThrough <= s.head.CertifiedRound &&
			s.options.Recovery == RecoveryAutomatic
		r.verifiedUncertainThrough = max(record.UncertainThrough, s.head.GetDecidedRound()+1)
		record.UncertainThrough = max(r.verifiedUncertainThrough, r.decidedRound+1)
	}
	if !r.hasCompleted {
		record.Registered, record.Attempts = r.session.id, nil
		record.LockID = s.options.LockID
		r.hasCompleted, s.isRecordChanged = true, true
		r.countTime = machine.At(s.now + s.timing.SlowCallAge)
		r.lateReplyEnd = cmp.Or(r.lateReplyEnd, s.now+s.timing.SlowCallAge)
	}
	s.state = stateRegistered
	s.extendAuthorization()
}

// checkOwnSessions takes the sessions that peer has registered for this node's key.
func (s *Signer) checkOwnSessions(peer genesis.Participant, list [][]byte) {
	for _, data := range list[:min(len(list), maxSessionsPerKey)] {
		other, err := certificate.Decode(data, readSession)
		isAccountedFor := other.id.compare(s.record.Registered) <= 0 || slices.Contains(s.record.Attempts, other.id)
		if err == nil && !isAccountedFor && s.role.IsMember && other.isSignedBy(s.head.Config, s.role.Self) {
			s.handleUnknownSession(peer, other.id)
		}
	}
}

func (s *Signer) handleUnknownSession(peer genesis.Participant, id SessionID) {
	r := &s.registration
	// A process that ended during its registration leaves its session at a minority, which may answer after the quorum.
	// Registering again is as safe as a restart. It happens once, so that one of two running processes still stops.
	if r.hasCompleted && s.now < r.lateReplyEnd {
		r.discardCompletion(s.now)
	}
	r.greatestGeneration = max(r.greatestGeneration, id.Generation+maxAttempts)
	if r.hasCompleted {
		s.handleRivalSession(peer)
		return
	}
	if id.compare(r.session.id) > 0 {
		s.abandonSession()
	}
	if s.options.Recovery != RecoveryForceSigning {
		s.startRecovery("a process that the data directory does not record has run with this key")
	}
}

// abandonSession waits a random time before the third and each later session. Two processes that start together would
// otherwise supersede each other before either has completed its registration.
func (s *Signer) abandonSession() {
	r := &s.registration
	if r.session != (session{}) {
		if r.supersededCount++; r.supersededCount > 1 {
			limit := s.timing.ScanInterval << min(r.supersededCount, maxRetryDoublings)
			r.retryTime = machine.At(s.now + time.Duration(s.options.Random.Int64N(int64(limit))))
		}
	}
	r.session = session{}
	s.suspendRegistration()
}

func (r *registration) discardCompletion(now time.Duration) {
	r.hasCompleted, r.hasSuperseded, r.lateReplyEnd = false, true, now
	r.countTime.Clear()
}

// handleRivalSession takes a full node that shows a greater session long after the registration. If it is that of a
// process that ended earlier, only the full nodes outside the registration's quorum can hold it. So the node stops
// signing, asks a quorum again, and exits once more nodes than those have shown one.
func (s *Signer) handleRivalSession(peer genesis.Participant) {
	r, config := &s.registration, s.head.Config
	if len(r.rivalHolders) == 0 {
		s.suspendRegistration()
	}
	if !slices.Contains(r.rivalHolders, peer) {
		r.rivalHolders = append(r.rivalHolders, peer)
	}
	if len(r.rivalHolders) > len(config.FullNodes)-config.Quorum() || r.hasSuperseded || s.options.Recovery == RecoveryForceSigning {
		s.yieldToRival(peer)
		return
	}
	s.startRecovery("a process that the data directory does not record has run with this key")
}

// countRivalReply supersedes the rival session once too many full nodes lack it for its process to have registered.
// If the replies prove neither that nor the opposite, replyTimeout stops the node.
func (s *Signer) countRivalReply(peer genesis.Participant) {
	r := &s.registration
	if r.replyCount++; !slices.Contains(r.rivalHolders, peer) {
		r.rivalFreeCount++
	}
	if r.rivalFreeCount > r.otherCount-s.role.GetQuorumSize() {
		r.rivalHolders, r.session = nil, session{}
		r.discardCompletion(s.now)
		s.suspendRegistration()
	} else if r.replyCount >= r.requiredCount {
		r.replyTimeout.Arm(s.now + s.timing.CallTimeout)
	}
}

func (s *Signer) yieldToRival(holder genesis.Participant) { s.stop(newRivalError(holder)) }

func newRivalError(holder genesis.Participant) error {
	return fmt.Errorf("%w: it started after this one and has registered with participant %d; "+
		"start this node again only if that one is gone", ErrKeyInUse, holder)
}

// CheckRivalSession returns ErrKeyInUse if a full node has shown a greater session that the process has not superseded.
func (s *Signer) CheckRivalSession() error {
	if holders := s.registration.rivalHolders; len(holders) > 0 {
		return newRivalError(holders[0])
	}
	return nil
}
