package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
)

var (
	// ErrNotFound reports a round that the Archive does not hold.
	ErrNotFound = errors.New("not in the archive")
	// ErrLost is the ErrNotFound of a round that precedes a stored one.
	ErrLost = fmt.Errorf("%w: its record is damaged or deleted", ErrNotFound)
	// ErrConflict reports two different certified statements for one round.
	ErrConflict = errors.New("conflicts with the archived statement")
)

// Archive durably stores what is never pruned: certified decisions, model
// certificates, configuration transitions and evidence, below "archive/".
//
// Every Put is durable when it returns, no value is readable before it is
// durable, and a repeated Put keeps the first value. Rounds may arrive in any
// order and with gaps. The caller verifies values first. An Archive is safe for
// concurrent use.
type Archive struct {
	// OnLost, if set before the first read, is called for each ErrLost. It must not block.
	OnLost func()

	decisions, models *roundLog

	writeMutex    sync.Mutex // held across an fsync; taken before mutex
	transitionLog *Log
	evidenceLog   *Log
	isClosed      bool

	mutex       sync.Mutex
	transitions map[uint64]certificate.Transition
	evidence    map[evidenceKey]certificate.Evidence
}

type evidenceKey struct {
	round       uint64
	participant genesis.Participant
}

// OpenArchive opens or creates the archive. Its time and memory do not grow
// with the number of rounds. Damaged records are dropped, and may be put again.
func OpenArchive(fileSystem FS) (*Archive, error) {
	a := &Archive{transitions: map[uint64]certificate.Transition{}, evidence: map[evidenceKey]certificate.Evidence{}}
	var errs [4]error
	a.decisions, errs[0] = openRoundLog(fileSystem, "archive/decisions")
	a.models, errs[1] = openRoundLog(fileSystem, "archive/models")
	a.transitionLog, errs[2] = SalvageLog(fileSystem, "archive/transitions.log", func(_ int64, record []byte) error {
		transition, err := certificate.Decode(record, certificate.ReadTransition)
		a.transitions[transition.Statement.Round] = transition
		return err
	})
	a.evidenceLog, errs[3] = SalvageLog(fileSystem, "archive/evidence.log", func(_ int64, record []byte) error {
		evidence, err := certificate.Decode(record, certificate.ReadEvidence)
		a.evidence[evidenceKey{evidence.Round, evidence.Participant}] = evidence
		return err
	})
	if err := errors.Join(errs[:]...); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Reopen returns a new Archive of fileSystem that has the transitions and evidence of a, also if their files have
// lost them, and that reports the rounds that its files have lost as ErrLost. It first closes a, also if it then fails,
// because a read can rewrite a damaged file, and two Archives that do so at once can delete its records.
func (a *Archive) Reopen(fileSystem FS) (*Archive, error) {
	if err := a.Close(); err != nil {
		return nil, err
	}
	next, err := OpenArchive(fileSystem)
	if err != nil {
		return nil, err
	}
	next.OnLost = a.OnLost
	next.decisions.lastRound.Store(max(next.GetLastDecisionRound(), a.GetLastDecisionRound()))
	next.models.lastRound.Store(max(next.GetLastModelRound(), a.GetLastModelRound()))
	for _, transition := range a.ListTransitions(math.MaxUint64) {
		err = cmp.Or(err, next.PutTransition(transition))
	}
	for _, evidence := range a.ListEvidence() {
		err = cmp.Or(err, next.PutEvidence(evidence))
	}
	if err != nil {
		return nil, errors.Join(err, next.Close())
	}
	return next, nil
}

// Close waits for the running writes and scans, and ends all access that could change a file. The indexed rounds, the
// transitions and the evidence stay readable. A second call does nothing.
func (a *Archive) Close() error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if a.isClosed {
		return nil
	}
	a.isClosed = true
	err := errors.Join(a.decisions.closeSegments(), a.models.closeSegments())
	for _, log := range []*Log{a.transitionLog, a.evidenceLog} {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}

// PutDecision stores a certified decision, and its transition if it has an
// amendment. Another statement for the same round gives ErrConflict.
func (a *Archive) PutDecision(decision certificate.Decision) error {
	return a.PutRounds([]certificate.Decision{decision}, nil)
}

// PutRounds is PutDecision for each of decisions and then PutModel for each of models, with fewer fsyncs.
func (a *Archive) PutRounds(decisions []certificate.Decision, models []certificate.Model) error {
	var decisionRecords, modelRecords []roundRecord
	for _, decision := range decisions {
		// The transition goes first, so that no stored decision lacks it after a crash.
		if decision.Amendment != "" {
			if err := a.PutTransition(decision.Transition()); err != nil {
				return err
			}
		}
		decisionRecords = append(decisionRecords, roundRecord{decision.Statement.Round, decision.Append(nil), func(stored []byte) bool {
			other, err := certificate.Decode(stored, certificate.ReadDecision)
			return err == nil && other.Statement == decision.Statement
		}})
	}
	for _, model := range models {
		modelRecords = append(modelRecords, roundRecord{model.Statement.Round, model.Append(nil), func(stored []byte) bool {
			other, err := certificate.Decode(stored, certificate.ReadModel)
			return err == nil && other.Statement == model.Statement
		}})
	}
	if err := a.decisions.putRecords(decisionRecords...); err != nil {
		return err
	}
	return a.models.putRecords(modelRecords...)
}

// GetDecision returns a round's decision, or ErrNotFound.
func (a *Archive) GetDecision(round uint64) (certificate.Decision, error) {
	return getDecoded(a, a.decisions, round, certificate.ReadDecision)
}

// GetLastDecisionRound returns the highest round with a decision, or 0.
func (a *Archive) GetLastDecisionRound() uint64 { return a.decisions.lastRound.Load() }

// PutModel stores a model certificate. Another statement for the same round gives ErrConflict.
func (a *Archive) PutModel(model certificate.Model) error {
	return a.PutRounds(nil, []certificate.Model{model})
}

// GetModel returns a round's model certificate, or ErrNotFound.
func (a *Archive) GetModel(round uint64) (certificate.Model, error) {
	return getDecoded(a, a.models, round, certificate.ReadModel)
}

// GetLastModelRound returns the highest round with a model certificate, or 0.
func (a *Archive) GetLastModelRound() uint64 { return a.models.lastRound.Load() }

// LacksRound reports whether a certificate of round is known to be absent.
func (a *Archive) LacksRound(round uint64) bool {
	return slices.ContainsFunc([]*roundLog{a.decisions, a.models}, func(log *roundLog) bool {
		found, err := log.hasRecord(round)
		return err == nil && !found
	})
}

// DropIndexes makes the next access to each segment read and check all of it.
func (a *Archive) DropIndexes() {
	for _, segment := range append(a.decisions.listSegments(), a.models.listSegments()...) {
		segment.index.Store(nil)
	}
}

// RetryUnreadableBlocks reads the blocks of the segments of round again that were unreadable. It reports whether there were any.
func (a *Archive) RetryUnreadableBlocks(round uint64) (hasRetried bool) {
	for _, log := range []*roundLog{a.decisions, a.models} {
		if log.dropIncompleteIndex(round) {
			hasRetried = true
			_, _ = log.hasRecord(round) // After an error the next access scans the segment.
		}
	}
	return hasRetried
}

// RetryUnreadableEvidence stores the evidence that was unreadable when a was opened. It reports whether any may remain.
func (a *Archive) RetryUnreadableEvidence() (isIncomplete bool) {
	fileSystem, name := a.evidenceLog.fileSystem, a.evidenceLog.name
	retainedNames, err := listRetainedFiles(fileSystem, name)
	for _, retainedName := range retainedNames {
		isComplete, _ := scanIntactRecords(fileSystem, path.Join(path.Dir(name), retainedName), func(record []byte) error {
			if evidence, decodeError := certificate.Decode(record, certificate.ReadEvidence); decodeError == nil {
				err = cmp.Or(err, a.PutEvidence(evidence))
			}
			return nil
		})
		isIncomplete = isIncomplete || !isComplete
	}
	return isIncomplete || err != nil
}

func getDecoded[T any](a *Archive, log *roundLog, round uint64, read func(*wire.Reader) T) (value T, err error) {
	record, err := log.getRecord(round)
	if errors.Is(err, ErrLost) && a.OnLost != nil {
		a.OnLost()
	}
	if err != nil {
		return value, err
	}
	return certificate.Decode(record, read)
}

// PutTransition stores a configuration change, for a round whose table the node may lack.
func (a *Archive) PutTransition(transition certificate.Transition) error {
	round := transition.Statement.Round
	stored, err := putEntry(a, a.transitionLog, a.transitions, round, transition, transition.Append(nil))
	if err == nil && stored.Statement != transition.Statement {
		return fmt.Errorf("transition of round %d %w", round, ErrConflict)
	}
	return err
}

// ListTransitions returns the transitions of all rounds before round, in order:
// the chain from the genesis file to that round's configuration.
func (a *Archive) ListTransitions(round uint64) []certificate.Transition {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var transitions []certificate.Transition
	for _, earlier := range slices.Sorted(maps.Keys(a.transitions)) {
		if earlier < round {
			transitions = append(transitions, a.transitions[earlier])
		}
	}
	return transitions
}

// PutEvidence stores evidence, one per participant and round.
func (a *Archive) PutEvidence(evidence certificate.Evidence) error {
	_, err := putEntry(a, a.evidenceLog, a.evidence, evidenceKey{evidence.Round, evidence.Participant}, evidence, evidence.Append(nil))
	return err
}

// ListEvidence returns all evidence, ordered by round and participant.
func (a *Archive) ListEvidence() []certificate.Evidence {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.SortedFunc(maps.Values(a.evidence), func(x, y certificate.Evidence) int {
		return cmp.Or(cmp.Compare(x.Round, y.Round), cmp.Compare(x.Participant, y.Participant))
	})
}

// putEntry makes record durable and then adds value to entries, unless entries
// has key. It returns the value that entries holds.
func putEntry[K comparable, V any](a *Archive, log *Log, entries map[K]V, key K, value V, record []byte) (V, error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if stored, found := entries[key]; found {
		return stored, nil
	}
	if a.isClosed {
		return value, errArchiveClosed
	}
	if _, err := appendDurably(log, record); err != nil {
		return value, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entries[key] = value
	return value, nil
}

func appendDurably(log *Log, parts ...[]byte) (offset int64, err error) {
	if offset, err = log.Append(parts...); err != nil {
		return 0, err
	}
	return offset, log.Sync()
}
