package simulation

import (
	"errors"
	"log/slog"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// storage implements replica.Storage on a disk.
type storage struct {
	*node
	archive *store.Archive
	head    catchup.Head
	// contexts holds those of the rounds from 1 to head.CertifiedRound+1.
	contexts  []certificate.RoundContext
	proposals *proposals.Pool
}

func openStorage(n *node) *storage {
	s := &storage{node: n, archive: mustRead(store.OpenArchive(n.disk.files))}
	s.appendRound(certificate.NewFirstRoundContext(n.genesis), n.genesis.Model.InitialHash)
	for round := uint64(1); round <= s.archive.GetLastDecisionRound(); round++ {
		s.setDecision(mustRead(s.archive.GetDecision(round)))
		if round <= s.archive.GetLastModelRound() {
			s.setModel(mustRead(s.archive.GetModel(round)))
		}
	}
	s.proposals = mustRead(proposals.Load(n.disk.files, s.head.Config))
	return s
}

// appendRound moves the head to the start of next.
func (s *storage) appendRound(next certificate.RoundContext, baseModelHash signing.Hash) {
	s.contexts = append(s.contexts, next)
	s.head = catchup.Head{
		CertifiedRound: next.Round - 1, PreviousDigest: next.PreviousDigest, ModelHash: baseModelHash,
		Config: next.Config, Seed: next.Seed, Bans: next.Bans, PeriodState: next.PeriodState, Activity: next.Activity, Sessions: next.Sessions,
	}
}

func (s *storage) setDecision(decision certificate.Decision) {
	s.head.Decision, s.disk.decidedRound = &decision, decision.Statement.Round
}

func (s *storage) setModel(model certificate.Model) {
	s.appendRound(s.advanceContext(s.contexts[s.head.CertifiedRound], *s.head.Decision), model.Statement.ModelHash)
}

func (s *storage) GetHead() catchup.Head { return s.head }

func (s *storage) GetConfig(round uint64) *genesis.Config {
	return s.contexts[min(max(round, 1), uint64(len(s.contexts)))-1].Config
}

func (s *storage) GetDecision(round uint64) (certificate.Decision, error) {
	return s.archive.GetDecision(round)
}
func (s *storage) GetModel(round uint64) (certificate.Model, error) { return s.archive.GetModel(round) }

func (s *storage) needsDecision(round uint64) bool {
	return s.head.Decision == nil && round == s.head.CertifiedRound+1
}
func (s *storage) needsModel(round uint64) bool {
	return s.head.Decision != nil && round == s.head.CertifiedRound+1
}

func (s *storage) AddDecision(decision certificate.Decision) error {
	if !s.needsDecision(decision.Statement.Round) {
		return nil
	}
	err := s.verifyOnce(decision.Append(nil), func() error { return decision.Verify(s.head.Config) })
	if err == nil {
		s.reportFailure(s.AddTrustedDecision(decision))
	}
	return err
}

func (s *storage) AddModel(model certificate.Model) error {
	if !s.needsModel(model.Statement.Round) {
		return nil
	}
	err := s.verifyOnce(model.Append(nil), func() error { return model.Verify(s.head.Config, s.head.Decision.Statement) })
	if err == nil {
		s.reportFailure(s.AddTrustedModel(model))
	}
	return err
}

// reportFailure gives the replica the error, if any, of a write outside the event loop.
func (n *node) reportFailure(err error) {
	if err != nil {
		n.replica.HandleDiskFailure(err)
	}
}

func (s *storage) AddTrustedDecision(decision certificate.Decision) error {
	if !s.needsDecision(decision.Statement.Round) {
		return nil
	}
	err := s.writeDurably(0, func() error { return s.archive.PutDecision(decision) })
	if err == nil {
		s.setDecision(decision)
	}
	return err
}

func (s *storage) AddTrustedModel(model certificate.Model) error {
	if !s.needsModel(model.Statement.Round) {
		return nil
	}
	err := s.writeDurably(0, func() error { return s.archive.PutModel(model) })
	if err == nil {
		s.setModel(model)
	}
	return err
}

func (s *storage) AddEvidence(evidence certificate.Evidence) error {
	return s.writeDurably(0, func() error { return s.archive.PutEvidence(evidence) })
}

func (s *storage) ListEvidence() []certificate.Evidence          { return s.archive.ListEvidence() }
func (s *storage) ListHeaders(round uint64) []certificate.Header { return s.disk.headers[round] }

// No simulated network has a recipe, and no node changes its address.
func (s *storage) GetRecipe() []byte                { return nil }
func (s *storage) AddRecipe([]byte) error           { return nil }
func (s *storage) ListAddressRecords() [][]byte     { return nil }
func (s *storage) AddAddressRecords([][]byte) error { return nil }

func (s *storage) AddChanges(list [][]byte) error                { return s.proposals.AddEncoded(list) }
func (s *storage) EncodeChange(change certificate.Change) []byte { return s.proposals.Encode(change) }

func (s *storage) ListChanges() []certificate.Change { return s.proposals.List() }
func (s *storage) SetConfig(config *genesis.Config)  { s.proposals.SetConfig(config) }

func (s *storage) SaveNewRecords() (changes []certificate.Change, addressRecords [][]byte, err error) {
	if changes = s.proposals.TakeNewApprovals(); len(changes) > 0 {
		err = s.proposals.Save(s.disk.files)
	}
	return changes, nil, err
}

func (s *storage) LoadMeasurements() ([]byte, error) { return s.disk.measurements, nil }

func (s *storage) SaveMeasurements(data []byte) { s.replaceFile(&s.disk.measurements, data) }

func (s *storage) LoadTimer() ([]byte, error) { return s.disk.timer, nil }

func (s *storage) SaveTimer(data []byte) { s.replaceFile(&s.disk.timer, data) }

// replaceFile writes an advisory file, for which the event loop does not wait.
func (s *storage) replaceFile(file *[]byte, data []byte) {
	if s.writeError == nil {
		*file = data
	}
}

func (s *storage) LoadSigner() replica.SignerState {
	return mustRead(signerfiles.ReadState(s.disk.files, s.genesis.NetworkID, slog.Default()))
}

func (s *storage) SaveSignerRecord(record signer.Record) error {
	return s.writeDurably(0, func() error { return signerfiles.WriteRecord(s.disk.files, record) })
}

func (s *storage) OpenWAL(round uint64) (_ replica.WAL, contents replica.WALContents, err error) {
	timed := &timedWAL{node: s.node}
	err = s.writeDurably(0, func() (err error) {
		timed.WAL, contents, err = wal.Open(s.disk.files, round)
		return err
	})
	if errors.Is(err, store.ErrCorrupt) {
		s.fail("node %d cannot replay its WAL: %v", s.id, err)
	}
	s.walRecords.resolveReferences(contents.Records)
	return timed, contents, err
}

func (s *storage) GetFsyncTime() time.Duration { return s.host.FsyncDelay }

// Reopen replaces the archive, which refuses all writes after one has failed.
func (s *storage) Reopen() error {
	if s.writeError == nil {
		s.archive = mustRead(store.OpenArchive(s.disk.files))
	}
	return s.writeError
}
