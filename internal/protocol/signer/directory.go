package signer

import (
	"slices"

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

// GetDirectoryState tells the driver whether it may act on stored decisions of the operator, which a later process may have reversed.
func (s *Signer) GetDirectoryState() DirectoryState {
	switch s.checkDirectory(); {
	case s.wasDirectoryOutdated:
		return DirectoryOutdated
	case s.GetPermission() == PermitHeader:
		return DirectoryConfirmed
	}
	return DirectoryUnconfirmed
}

// checkDirectory must run before a handover clears the evidence from the record.
func (s *Signer) checkDirectory() {
	lacksSession := (s.history == catchup.StateCurrent || s.history == catchup.StateOverdue) && s.role.IsMember && !slices.Contains(s.record.Sessions, s.head.Sessions.Get(s.role.Self))
	s.wasDirectoryOutdated = s.wasDirectoryOutdated || lacksSession || s.record.Cause != ""
}
