package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// The causes for which an update is refused. They are returned wrapped, with the round and the details in the message.
var (
	// ErrLate: the deadline of the round has passed.
	ErrLate = errors.New("update is late")
	// ErrRoundNotOpen: the round is later than the open round, or the node does not hold its base model yet.
	ErrRoundNotOpen = errors.New("round is not open")
	// ErrAlreadyPublished: the node has signed a different update for the round.
	ErrAlreadyPublished = errors.New("a different update is already published")
	// ErrNotSigning: the node abstains, has a failed disk, or is not a member.
	ErrNotSigning = errors.New("node is not signing")
	// ErrBanned: the lab is banned in the round.
	ErrBanned = errors.New("update refused")
)

// NewLateError returns the ErrLate of round.
func NewLateError(round uint64) error {
	return fmt.Errorf("%w: the deadline of round %d has passed", ErrLate, round)
}

// GetOwnHeader returns the header that the key is known to have signed in the open round, or nil.
func (r *Replica) GetOwnHeader() *certificate.Header { return r.signer.GetOwnHeader() }

// CheckPublication returns why the node cannot sign a new header for round number, or nil.
func (r *Replica) CheckPublication(now time.Duration, number uint64) error {
	r.now = now
	r.followChain()
	head, refusal, isCurrent := r.head, r.signer.GetRefusal(), r.catchUp.GetState() == catchup.StateCurrent
	switch {
	case number <= head.GetDecidedRound():
		return NewLateError(number)
	case number > head.CertifiedRound+1 && !isCurrent:
		return fmt.Errorf("%w: %s", ErrNotSigning, r.catchUp.ExplainState())
	case number > head.CertifiedRound+1:
		return fmt.Errorf("%w: round %d is in progress, not round %d", ErrRoundNotOpen, head.CertifiedRound+1, number)
	case refusal.Kind == signer.RefusedAsBanned:
		return fmt.Errorf("%w: %s", ErrBanned, refusal.Reason)
	case head.Config.Settings.State == genesis.Ended:
		return fmt.Errorf("%w: training is ended in round %d", ErrRoundNotOpen, number)
	case !head.Config.AcceptsUpdates() && isCurrent:
		return fmt.Errorf("%w: training is paused in round %d", ErrRoundNotOpen, number)
	case refusal.Kind != signer.NotRefused:
		return fmt.Errorf("%w: %s", ErrNotSigning, refusal.Reason)
	case r.diskFailure != nil:
		return fmt.Errorf("%w: a disk operation failed: %w", ErrNotSigning, r.diskFailure)
	case r.round == nil || r.round.Round != number:
		return fmt.Errorf("%w: the node does not hold the base model of round %d yet", ErrRoundNotOpen, number)
	case r.round.permission < signer.PermitHeader:
		return fmt.Errorf("%w: the node may not sign in round %d yet", ErrNotSigning, number)
	case r.isClosed() || r.round.consensus != nil && r.isPastDeadline():
		// A light node emits no deadline event, so its header can count after its own deadline.
		return NewLateError(number)
	}
	return nil
}

// Publish signs the header of the own payload that key opens, which must be durable, and starts to deliver both. DepositKey must follow.
func (r *Replica) Publish(now time.Duration, number uint64, key dispersal.Key, claims certificate.Claims) (certificate.Header, error) {
	if err := r.CheckPublication(now, number); err != nil {
		return certificate.Header{}, err
	}
	header, isSigned := r.signer.SignHeader(key.PayloadHash, claims)
	if !isSigned {
		return certificate.Header{}, fmt.Errorf("%w: round %d", ErrAlreadyPublished, number)
	}
	if !r.storeOwnHeader(header, key) {
		return certificate.Header{}, fmt.Errorf("%w: %w", ErrNotSigning, r.diskFailure)
	}
	r.round.ownReveal = &key.Reveal
	r.logger.Info("update published", "round", number, "payload_hash", key.PayloadHash.Short())
	r.emit(Event{Kind: EventPublish, Round: number, Header: &header})
	r.releaseHeader(header)
	r.ReleasePayload(now, number, key)
	return header, nil
}

// DepositKey starts to deliver the key shares of the own update of round number. Computing them takes tens of milliseconds with
// 600 full nodes, so a driver first sends the output of Publish, which has the header.
func (r *Replica) DepositKey(now time.Duration, number uint64) {
	if r.HasOpenPayloads(number) && r.round.ownReveal != nil && r.round.Config.AcceptsUpdates() {
		r.keyShares.Deposit(now, *r.round.ownReveal)
	}
}

// storeOwnHeader reports whether header is durable. On a full node it shares the fsync of the event that carries it.
func (r *Replica) storeOwnHeader(header certificate.Header, key dispersal.Key) bool {
	round := r.round
	if !r.checkWrite("write the WAL", round.Round, round.wal.AppendOwnHeader(header, key.Reveal)) {
		return false
	}
	if round.consensus != nil {
		r.logIgnoredInput("own header", round.consensus.AddHeader(r.now, header))
		r.advanceGossip(round)
	}
	if round.wal.hasUnsyncedHeader && r.diskFailure == nil {
		r.checkWrite("write the WAL", round.Round, round.wal.Sync())
	}
	return !round.wal.hasUnsyncedHeader
}

// ReleasePayload distributes a durable own payload, if the payloads of round number are open.
func (r *Replica) ReleasePayload(now time.Duration, number uint64, key dispersal.Key) {
	if r.HasOpenPayloads(number) {
		r.round.transfer.Release(now, key)
	}
}

// HasOpenPayloads reports whether Storage.OpenPayloads was last called for round number, and ClosePayloads has not followed.
func (r *Replica) HasOpenPayloads(number uint64) bool {
	return r.round != nil && r.round.Round == number && r.round.transfer != nil
}
