package node

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
)

// The disk counts as writable again once a file of this size can be synced.
const (
	diskProbeFileName = "disk-probe"
	diskProbeBytes    = 1 << 20
)

var errDataLost = errors.New("the data directory was emptied or replaced while the node ran")

// storage implements replica.Storage. It belongs to the event loop.
type storage struct {
	sharedStore
	signerState replica.SignerState
	advisory    *advisoryFiles
	// chunks are those of the open payloads, or nil.
	chunks *chunkstore.Round
	// hasUnsavedRecords says that the last SaveNewRecords failed, so the next one stores and returns all records.
	hasUnsavedRecords bool
	// hasUnloadedRecords says that the archive lacked rounds at the start, so stored records may belong to a later config.
	hasUnloadedRecords bool
	// hasRestoredRecords says that no retained file has proposals or address records. Until then they are read again at nextRestoreTime.
	hasRestoredRecords bool
	nextRestoreTime    time.Duration
	walOpener          wal.Opener
	fsyncTime          time.Duration
	// unsavedConflict is the proof that saveConflict has yet to store, or nil.
	unsavedConflict *catchup.Conflict
}

func (s *storage) AddTrustedDecision(decision certificate.Decision) error {
	return s.node.chain.AddTrustedDecision(decision)
}

func (s *storage) AddTrustedModel(model certificate.Model) error {
	return s.node.chain.AddTrustedModel(model)
}

func (s *storage) AddEvidence(evidence certificate.Evidence) error {
	return s.node.chain.GetArchive().PutEvidence(evidence)
}

func (s *storage) LoadSigner() replica.SignerState { return s.signerState }

func (s *storage) SaveSignerRecord(record signer.Record) error {
	if err := s.checkSignerRecord(); err != nil {
		return err
	}
	err := signerfiles.WriteRecord(s.node.options.FS, record)
	if err == nil {
		s.signerState.Record = &record
	}
	return err
}

// checkSignerRecord returns errDataLost if the stored record is gone: the directory was emptied, or its volume detached.
func (s *storage) checkSignerRecord() error {
	if s.signerState.Record != nil && !store.HasFile(s.node.options.FS, signerfiles.RecordName) {
		return fmt.Errorf("%w: %s is missing", errDataLost, signerfiles.RecordName)
	}
	return nil
}

func (s *storage) OpenWAL(round uint64) (replica.WAL, replica.WALContents, error) {
	// Once per round, so that a restart of all nodes finds an intact copy.
	if err := s.saveRecipe(); err != nil {
		return nil, replica.WALContents{}, err
	}
	start := s.node.now()
	log, contents, err := s.walOpener.Open(s.node.options.FS, round)
	// It syncs the file and its directory.
	s.fsyncTime = (s.node.now() - start) / 2
	return log, contents, err
}

func (s *storage) GetFsyncTime() time.Duration { return s.fsyncTime }

// isChainBehindWAL reports whether an earlier process had certificates that the chain lacks.
func (s *storage) isChainBehindWAL() bool {
	return s.node.chain.GetHead().CertifiedRound+1 < s.signerState.LastWALRound
}

func (s *storage) SetConfig(config *genesis.Config) {
	s.node.setProposalConfig(config)
	s.node.addresses.SetConfig(config)
	if n := s.node; s.hasUnloadedRecords {
		proposalError := n.retainIfUnreadable(proposals.FileName, n.proposals.MergeFile(n.options.FS))
		addressError := n.retainIfUnreadable(addressbook.FileName, n.addresses.MergeFile(n.options.FS))
		if err := errors.Join(proposalError, addressError); err != nil {
			n.logger.Warn("read the proposals and the address records again", "error", err)
		}
	}
}

func (s *storage) EncodeChange(change certificate.Change) []byte {
	return s.node.proposals.Encode(change)
}

func (s *storage) ListChanges() []certificate.Change { return s.node.proposals.List() }

func (s *storage) SaveNewRecords() (changes []certificate.Change, addressRecords [][]byte, err error) {
	n := s.node
	if s.hasUnloadedRecords && !s.isChainBehindWAL() {
		s.SetConfig(n.GetConfig())
		s.hasUnloadedRecords, s.hasUnsavedRecords = false, true
	}
	s.restoreRetainedRecords()
	changes, records := n.proposals.TakeNewApprovals(), n.addresses.TakeChanges()
	if s.hasUnloadedRecords {
		return changes, encodeAddressRecords(records), nil
	}
	if s.hasUnsavedRecords {
		changes, records = n.proposals.List(), n.addresses.List()
	}
	s.hasUnsavedRecords = true
	if len(changes) > 0 {
		n.wakeAutomaticVotes()
		if err := n.proposals.Save(n.options.FS); err != nil {
			return nil, nil, fmt.Errorf("store the proposals: %w", err)
		}
	}
	if len(records) > 0 {
		if err := n.addresses.Save(n.options.FS); err != nil {
			return nil, nil, fmt.Errorf("store the address records: %w", err)
		}
	}
	s.hasUnsavedRecords = false
	for _, record := range records {
		n.logger.Debug("address changed", "participant", record.Participant, "address", record.Address)
	}
	return changes, encodeAddressRecords(records), nil
}

func (s *storage) Reopen() (err error) {
	defer func() {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = errors.Join(err, s.node.models.FreeSpace())
		}
	}()
	if err := s.checkSignerRecord(); err != nil {
		return err
	}
	fileSystem := s.node.options.FS
	err = store.WriteFileAtomic(fileSystem, diskProbeFileName, make([]byte, diskProbeBytes))
	if err = errors.Join(err, fileSystem.RemoveAll(diskProbeFileName), fileSystem.RemoveAll(diskProbeFileName+".tmp")); err != nil {
		return err
	}
	if err := s.node.chain.Reopen(); err != nil {
		return err
	}
	return errors.Join(s.node.models.Reopen(), s.saveConflict(), s.saveRecipe())
}
