package node

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
)

// maxRestoreInterval bounds the exponential backoff of restoreRetainedRecords. A read of a bad sector can block the event loop for seconds.
const maxRestoreInterval = time.Hour

// loadOrRetain calls load, and after a read error calls it again without the file name. Peers resend its records.
func loadOrRetain[T any](n *Node, name string, load func(store.FS, *genesis.Config) (T, error)) (T, error) {
	records, err := load(n.options.FS, n.GetConfig())
	if err != nil && n.retainIfUnreadable(name, err) == nil {
		return load(n.options.FS, n.GetConfig())
	}
	return records, err
}

// retainIfUnreadable retains the file name if readError is store.ErrUnreadable, and otherwise returns readError.
func (n *Node) retainIfUnreadable(name string, readError error) error {
	if !errors.Is(readError, store.ErrUnreadable) {
		return readError
	}
	n.logger.Warn("retaining an unreadable file", "name", name, "error", readError)
	return store.RetainFile(n.options.FS, name)
}

// restoreRetainedRecords merges the proposals and address records of retained files that have become readable.
func (s *storage) restoreRetainedRecords() {
	n, fileSystem := s.node, s.node.options.FS
	if s.hasRestoredRecords || s.hasUnloadedRecords || n.now() < s.nextRestoreTime {
		return
	}
	s.nextRestoreTime = n.now() + min(max(n.now()/2, time.Second), maxRestoreInterval)
	if names, err := fileSystem.ReadDir("."); err == nil && !slices.ContainsFunc(names, store.IsRetainedFile) {
		s.hasRestoredRecords = true
		return
	}
	lacksProposals, proposalError := n.proposals.RestoreRetainedFiles(fileSystem)
	lacksAddresses, addressError := n.addresses.RestoreRetainedFiles(fileSystem)
	if err := errors.Join(proposalError, addressError); err != nil {
		n.logger.Warn("restore the retained proposals and address records", "error", err)
	}
	s.hasRestoredRecords = !lacksProposals && !lacksAddresses
}
