package signer

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
)

// DirectoryState says whether the data directory with which the process started held the last state of its key.
type DirectoryState uint8

// The values of DirectoryState. DirectoryOutdated is final.
const (
	DirectoryUnconfirmed DirectoryState = iota
	DirectoryConfirmed
	DirectoryOutdated
)

// Loss is evidence that the data directory lacks state of its key.
type Loss string

// unidentifiedLoss cannot be told from an earlier loss of the same kind, so ListLosses omits it.
const unidentifiedLoss Loss = "unidentified"

// GetDirectoryState tells the driver whether it may act on a stored decision of the operator, which a later process may have reversed.
// earlierLosses is the result of ListLosses at the time of that decision.
func (s *Signer) GetDirectoryState(earlierLosses []Loss) DirectoryState {
	switch s.checkDirectory(); {
	case slices.ContainsFunc(s.losses, func(loss Loss) bool { return !slices.Contains(earlierLosses, loss) }):
		return DirectoryOutdated
	case s.GetPermission() == PermitHeader:
		return DirectoryConfirmed
	}
	return DirectoryUnconfirmed
}

// RenewSession makes every earlier copy of the data directory outdated, once IsSessionRegistered is true. A copy of a running node
// could not otherwise be told from a crash. The permissions do not change.
func (s *Signer) RenewSession(now time.Duration) {
	h := &s.handover
	if s.Tick(now); s.head.Config.Settings.Has(genesis.RuleSessions) && slices.Contains(s.record.Sessions, h.session) {
		namedRound := h.namedRound
		h.renewed = append(h.renewed, h.session)
		s.drawSession()
		h.namedRound = namedRound
	}
}

// IsSessionRegistered reports whether a decision names the process's newest session, or a quorum has it before its round has closed.
// It is also true where no session can be named.
func (s *Signer) IsSessionRegistered() bool {
	r, h, settings := &s.registration, &s.handover, s.head.Config.Settings
	if !settings.Has(genesis.RuleSessions) || settings.State == genesis.Ended || !s.role.IsMember {
		return true
	}
	return h.decided == h.session || r.Session == h.session && r.Round == s.rounds.open.Number && !s.rounds.isClosed && r.requiredCount > 0 && r.replyCount >= r.requiredCount
}

// ListLosses returns the losses for which the key abstains at present.
func (s *Signer) ListLosses() (losses []Loss) {
	if s.record.Cause != "" {
		losses = append(losses, Loss(s.record.Cause))
	}
	if session, isLacking := s.findLackingSession(); isLacking && session != 0 {
		losses = append(losses, Loss(fmt.Sprintf("session %d", session)))
	}
	return losses
}

func (s *Signer) findLackingSession() (session certificate.Session, isLacking bool) {
	if !s.role.IsMember || s.history != catchup.StateCurrent && s.history != catchup.StateOverdue {
		return 0, false
	}
	session = s.head.Sessions.Get(s.role.Self)
	return session, !slices.Contains(s.record.Sessions, session)
}

// checkDirectory must run before a handover clears the evidence from the record.
func (s *Signer) checkDirectory() {
	losses := s.ListLosses()
	// Any number of processes can have signed under session 0.
	if session, isLacking := s.findLackingSession(); isLacking && session == 0 || s.options.Recovery == RecoveryRestored {
		losses = append(losses, unidentifiedLoss)
	}
	for _, loss := range losses {
		if !slices.Contains(s.losses, loss) {
			s.losses = append(s.losses, loss)
		}
	}
}
