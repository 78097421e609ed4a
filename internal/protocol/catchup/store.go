package catchup

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// Store is what a node keeps on disk for its peers. It is safe for concurrent use. The Add methods verify their
// argument, ignore one that is of no use, and return an error only if it is invalid.
type Store interface {
	GetHead() Head
	// GetConfig returns the configuration of a round up to Head.CertifiedRound+1.
	GetConfig(round uint64) *genesis.Config
	GetDecision(round uint64) (certificate.Decision, error)
	GetModel(round uint64) (certificate.Model, error)
	AddDecision(certificate.Decision) error
	AddModel(certificate.Model) error
	// ListEvidence returns the evidence of Ready.Evidence, ordered by round.
	ListEvidence() []certificate.Evidence
	// ListHeaders returns the headers of Ready.FinishedHeaders, if it still has those of round.
	ListHeaders(round uint64) []certificate.Header
	// GetRecipe returns nil if the recipe is not stored.
	GetRecipe() []byte
	AddRecipe([]byte) error
	ListAddressRecords() [][]byte
	AddAddressRecords([][]byte) error
	AddChanges([][]byte) error
}

// BatchStore is a Store whose head the Machine can see move while a Server adds certificates. The Machine then requests the
// following ones, so the head must move only once per batch.
type BatchStore interface {
	// AddRounds stores the longest sequence of rounds that verify and extend the history. decisions and models hold the same rounds.
	AddRounds(decisions []certificate.Decision, models []certificate.Model)
}

// Head is the durable end of the certified history.
type Head struct {
	// CertifiedRound is the last round with a model certificate. PreviousDigest
	// is the digest of its decision, and ModelHash the hash of its model.
	CertifiedRound            uint64
	PreviousDigest, ModelHash signing.Hash
	// Config, Seed, Bans, PeriodState and Activity are in force in round CertifiedRound+1. Decision is that round's, or nil.
	Config      *genesis.Config
	Seed        signing.Hash
	Bans        certificate.Bans
	Sessions    certificate.Sessions
	PeriodState certificate.PeriodState
	Activity    certificate.Activity
	Decision    *certificate.Decision
	// FirstDamagedRound, if not 0, is a certified round whose certificates the Store has lost.
	FirstDamagedRound uint64
}

// GetRoundContext returns the context of round CertifiedRound+1.
func (h Head) GetRoundContext() certificate.RoundContext {
	return certificate.RoundContext{
		Config: h.Config, Round: h.CertifiedRound + 1, PreviousDigest: h.PreviousDigest, Seed: h.Seed, Bans: h.Bans, PeriodState: h.PeriodState,
		Activity: h.Activity, Sessions: h.Sessions,
	}
}

// GetDecidedRound returns the last round with a decision certificate.
func (h Head) GetDecidedRound() uint64 {
	if h.Decision != nil {
		return h.CertifiedRound + 1
	}
	return h.CertifiedRound
}

// IsBehind reports whether progress claims a certificate that h lacks.
func (h Head) IsBehind(progress *nodepb.Progress) bool {
	return progress.GetCertifiedRound() > h.CertifiedRound || progress.GetDecidedRound() > h.GetDecidedRound()
}

func (h Head) getDecisionDigest() signing.Hash {
	if h.Decision != nil {
		return h.Decision.Statement.Digest()
	}
	return h.PreviousDigest
}
