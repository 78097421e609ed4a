package aggregation

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// signatures holds a round's model signatures.
type signatures struct {
	// models has one entry per statement that any full node has signed. Like ownStatements, they have no FragmentHashes.
	models []*certificate.Model
	// fragmentHashes are those that the notes state for the round's fragment.
	fragmentHashes []signing.Hash
	// ownStatements includes those whose note gossip has not reported yet.
	ownStatements []certificate.ModelStatement
	// maySignAgain allows one more own statement. Only Recompute and advanceSkip set it.
	maySignAgain bool
	// isSkipped is true once the node's model of the round is its base model. It never becomes false again.
	isSkipped   bool
	isCertified bool
}

// addSignature reports whether the note may allow progress.
func (r *round) addSignature(note gossip.Note) bool {
	statement := note.GetModelStatement(r.config, r.number)
	index := slices.IndexFunc(r.models, func(model *certificate.Model) bool { return model.Statement == statement })
	if index < 0 {
		index, r.models = len(r.models), append(r.models, &certificate.Model{Statement: statement})
	}
	if hash := note.GetFragmentHash(r.config); !slices.Contains(r.fragmentHashes, hash) {
		r.fragmentHashes = append(r.fragmentHashes, hash)
	}
	list := &r.models[index].Certificate.Signatures
	if !slices.ContainsFunc(*list, func(other certificate.Signature) bool { return other.Signer == note.Creator }) {
		*list = append(*list, certificate.Signature{Signer: note.Creator, Signature: note.Signature})
	}
	if note.Creator == r.self && !slices.Contains(r.ownStatements, statement) {
		r.ownStatements = append(r.ownStatements, statement)
	}
	return len(*list) >= r.config.Quorum()
}

// advanceCertificate signs the computed model, and outputs the certificate once the chain can take it.
func (m *Machine) advanceCertificate() {
	r := m.round
	if r.decision == nil || r.isCertified || r.number <= m.certifiedRound {
		return
	}
	statement := certificate.ModelStatement{
		NetworkID: r.config.NetworkID, Round: r.number, DecisionDigest: r.decision.Digest(),
		ModelHash: m.model.Hash, AggregateRoot: m.model.aggregateRoot, Standings: m.model.standings.Value,
	}
	if m.model.state == stateComputed && m.model.Round == r.number && m.isModelSigner() && r.maySign() && m.inheritStandings(&statement) {
		r.maySignAgain = false
		if !slices.Contains(r.ownStatements, statement) {
			r.ownStatements = append(r.ownStatements, statement)
			statement.SetFragmentHashes(m.model.Fragments)
			m.ready.Notes = append(m.ready.Notes, Note{Kind: gossip.NoteModel, Body: gossip.EncodeModelNote(statement)})
		}
	}
	quorum := r.config.Quorum()
	for _, model := range r.models {
		if len(model.Certificate.Signatures) < quorum || m.decision == nil || model.Statement.DecisionDigest != statement.DecisionDigest {
			continue
		}
		if certified := model.Statement; m.addFragmentHashes(&certified) {
			r.isCertified = true
			m.ready.Certificate = &certificate.Model{Statement: certified}
			m.ready.Certificate.Certificate.Signatures = slices.Clone(model.Certificate.Signatures[:quorum])
		}
	}
}

// addFragmentHashes completes a signed statement of the open round. A round changes only its own fragment, whose hash the
// note of every correct signer states, unless it is a rollback. It fails while the archive is damaged.
func (m *Machine) addFragmentHashes(statement *certificate.ModelStatement) (ok bool) {
	r := m.round
	if r.config.Settings.GetFragmentCount() == 1 {
		return true
	}
	if r.rollback != nil && r.rollback.ModelHash == statement.ModelHash {
		target, ok := m.readRollback()
		statement.FragmentHashes = target.Fragments
		return ok
	}
	previous, ok := m.readStatement(r.number - 1)
	return ok && slices.ContainsFunc(r.fragmentHashes, func(hash signing.Hash) bool {
		statement.FragmentHashes = previous.FragmentHashes.With(r.config.FragmentIndex(r.number), hash)
		return statement.FragmentHashes.ModelHash() == statement.ModelHash
	})
}

// inheritStandings gives statement the previous round's standings, unless its aggregate has any. It fails while the archive is damaged.
func (m *Machine) inheritStandings(statement *certificate.ModelStatement) (ok bool) {
	if m.model.standings.IsPresent {
		return true
	}
	previous, ok := m.readStatement(statement.Round - 1)
	statement.Standings = previous.Standings
	return ok
}

// listSigners returns the participants that have signed any statement of which isSelected is true.
func (r *round) listSigners(isSelected func(certificate.ModelStatement) bool) lattice.Set[int] {
	signers := lattice.NewSet[int](len(r.config.Members))
	for _, model := range r.models {
		if isSelected(model.Statement) {
			for _, signature := range model.Certificate.Signatures {
				signers.Add(int(signature.Signer))
			}
		}
	}
	return signers
}

// Status says what the open round's model certificate is waiting for.
type Status struct {
	// LackingStripes have no own result, and either too few matching attestations or an attested result that no peer supplies.
	LackingStripes availability.StripeSet
	// Rollback is the model that the round returns to, while the node lacks it.
	Rollback *genesis.Rollback
	// Signers have signed the statement with the most signatures. OtherSignerCount full nodes have signed only others.
	Signers          []genesis.Participant
	OtherSignerCount int
	// IsOutvoted is true if this node is one of those.
	IsOutvoted bool
	// MissingSkipCount more full nodes must skip the round before this node, whose operator has, signs the skip.
	MissingSkipCount int
}

// GetStatus returns the Status of the open round.
func (m *Machine) GetStatus() Status {
	r := m.round
	if r == nil {
		return Status{}
	}
	status := Status{LackingStripes: r.demand.Stripes | r.unsupplied}
	if m.model.state != stateComputed {
		status.Rollback = r.rollback
	}
	if r.isFrozen() && !r.isSkipAgreed {
		status.MissingSkipCount = r.countMissingRequests()
	}
	if len(r.models) > 0 {
		leading := slices.MaxFunc(r.models, func(a, b *certificate.Model) int {
			return len(a.Certificate.Signatures) - len(b.Certificate.Signatures)
		})
		for _, signature := range leading.Certificate.Signatures {
			status.Signers = append(status.Signers, signature.Signer)
		}
	}
	allSigners := r.listSigners(func(certificate.ModelStatement) bool { return true })
	status.OtherSignerCount = allSigners.Count() - len(status.Signers)
	status.IsOutvoted = allSigners.Has(int(r.self)) && !slices.Contains(status.Signers, r.self)
	return status
}

// Explain describes why a decided round under config has no model certificate.
func (s Status) Explain(config *genesis.Config) string {
	text := fmt.Sprintf("%d of %d full nodes have signed the same model, and the quorum is %d",
		len(s.Signers), len(config.FullNodes), config.Quorum())
	switch {
	case s.MissingSkipCount > 0 && config.NeedsUpgrade():
		text += fmt.Sprintf("; an upgrade has interrupted the round, so start %d more full nodes with this release", s.MissingSkipCount)
	case s.MissingSkipCount > 0:
		text += fmt.Sprintf("; this node signs the skip once %d more full nodes that have not signed its model skip too", s.MissingSkipCount)
		text += fmt.Sprintf("; `jinhollow model recompute` on %d full nodes releases the requests", config.FaultBound()+1)
	case s.Rollback != nil:
		text += fmt.Sprintf("; no peer has supplied the checkpoint of round %d for the rollback", s.Rollback.Round)
	case s.LackingStripes != 0:
		text += fmt.Sprintf("; no peer has supplied all accepted pieces of stripes %v", slices.Collect(s.LackingStripes.All()))
	case s.IsOutvoted:
		text += fmt.Sprintf("; %d have signed other models, this node among them", s.OtherSignerCount)
	case s.OtherSignerCount > 0:
		text += fmt.Sprintf("; %d have signed other models", s.OtherSignerCount)
	}
	return text
}
