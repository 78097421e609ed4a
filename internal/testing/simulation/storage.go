package simulation

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// storage implements replica.Storage on a disk.
type storage struct {
	*node
	head catchup.Head
	// contexts holds those of the rounds from 1 to head.CertifiedRound+1.
	contexts  []certificate.RoundContext
	proposals *proposals.Pool
}

func openStorage(n *node) *storage {
	s := &storage{node: n, contexts: []certificate.RoundContext{certificate.NewFirstRoundContext(n.genesis)}}
	s.updateHead()
	var err error
	if s.proposals, err = proposals.Load(n.disk.proposalFS, s.head.Config); err != nil {
		panic(fmt.Sprintf("simulation: node %d cannot read its proposals: %v", n.id, err))
	}
	return s
}

func (s *storage) updateHead() {
	certifiedCount := len(s.disk.models)
	for index := len(s.contexts) - 1; index < certifiedCount; index++ {
		s.contexts = append(s.contexts, s.advanceContext(s.contexts[index], s.disk.decisions[index]))
	}
	next := s.contexts[certifiedCount]
	s.head = catchup.Head{
		CertifiedRound: next.Round - 1, PreviousDigest: next.PreviousDigest, ModelHash: s.genesis.Model.InitialHash,
		Config: next.Config, Seed: next.Seed, Bans: next.Bans,
	}
	if certifiedCount > 0 {
		s.head.ModelHash = s.disk.models[certifiedCount-1].Statement.ModelHash
	}
	if len(s.disk.decisions) > certifiedCount {
		s.head.Decision = &s.disk.decisions[certifiedCount]
	}
}

func (s *storage) GetHead() catchup.Head { return s.head }

func (s *storage) GetConfig(round uint64) *genesis.Config {
	return s.contexts[min(max(round, 1), uint64(len(s.contexts)))-1].Config
}

func getOfRound[T any](values []T, round uint64) (value T, err error) {
	if round == 0 || round > uint64(len(values)) {
		return value, fs.ErrNotExist
	}
	return values[round-1], nil
}

func (s *storage) GetDecision(round uint64) (certificate.Decision, error) {
	return getOfRound(s.disk.decisions, round)
}
func (s *storage) GetModel(round uint64) (certificate.Model, error) {
	return getOfRound(s.disk.models, round)
}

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
	defer s.updateHead()
	return s.writeDurably(0, func() { s.disk.decisions = append(s.disk.decisions, decision) })
}

func (s *storage) AddTrustedModel(model certificate.Model) error {
	if !s.needsModel(model.Statement.Round) {
		return nil
	}
	defer s.updateHead()
	return s.writeDurably(0, func() { s.disk.models = append(s.disk.models, model) })
}

func (s *storage) AddEvidence(evidence certificate.Evidence) error {
	return s.writeDurably(0, func() {
		s.disk.evidence = append(s.disk.evidence, evidence)
		slices.SortStableFunc(s.disk.evidence, func(a, b certificate.Evidence) int { return cmp.Compare(a.Round, b.Round) })
	})
}

func (s *storage) ListEvidence() []certificate.Evidence          { return s.disk.evidence }
func (s *storage) ListHeaders(round uint64) []certificate.Header { return s.disk.headers[round] }

// No simulated network has a recipe, and no node changes its address.
func (s *storage) GetRecipe() []byte                { return nil }
func (s *storage) AddRecipe([]byte) error           { return nil }
func (s *storage) ListAddressRecords() [][]byte     { return nil }
func (s *storage) AddAddressRecords([][]byte) error { return nil }

func (s *storage) AddChanges(list [][]byte) error    { return s.proposals.AddEncoded(list) }
func (s *storage) ListChanges() []certificate.Change { return s.proposals.List() }
func (s *storage) SetConfig(config *genesis.Config)  { s.proposals.SetConfig(config) }

func (s *storage) SaveNewRecords() (changes []certificate.Change, addressRecords [][]byte, err error) {
	if changes = s.proposals.TakeNewApprovals(); len(changes) > 0 {
		err = s.proposals.Save(s.disk.proposalFS)
	}
	return changes, nil, err
}

func (s *storage) LoadMeasurements() ([]byte, error) { return s.disk.measurements, nil }

func (s *storage) SaveMeasurements(data []byte) error {
	return s.writeDurably(0, func() { s.disk.measurements = data })
}

func (s *storage) LoadSigner() replica.SignerState { return s.disk.signerState }

func (s *storage) SaveSignerRecord(record signer.Record) error {
	record.Attempts = slices.Clone(record.Attempts)
	return s.writeDurably(0, func() { s.disk.signerState.Record = &record })
}

func (s *storage) OpenWAL(round uint64) (_ replica.WAL, contents replica.WALContents, err error) {
	wals := s.disk.wals
	if err := s.writeDurably(0, func() { wals[round] = cmp.Or(wals[round], new(walFile)) }); err != nil {
		return nil, contents, err
	}
	maps.DeleteFunc(wals, func(earlier uint64, _ *walFile) bool { return earlier+1 < round })
	s.disk.signerState.LastWALRound = max(s.disk.signerState.LastWALRound, round)
	for _, appended := range wals[round].appends {
		contents.Records, contents.OwnHeader = append(contents.Records, appended.Records...), cmp.Or(contents.OwnHeader, appended.OwnHeader)
	}
	return &wal{node: s.node, file: wals[round]}, contents, nil
}

func (s *storage) Reopen() error { return s.writeError }
