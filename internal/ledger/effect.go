package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

// Rollback is a change of the model that has taken effect.
type Rollback struct {
	// AgreedRound ended with the model of TargetRound.
	AgreedRound uint64 `json:"agreed_round"`
	TargetRound uint64 `json:"target_round"`
}

// Rollbacks is in ascending order of AgreedRound.
type Rollbacks []Rollback

// History is the certified record of the rounds so far.
type History struct {
	GetConfig func(round uint64) *genesis.Config
	// GetModelHash returns zero for a round whose model is not known to be certified.
	GetModelHash func(round uint64) (signing.Hash, error)
}

// RollbackOutcome says what became of an agreed rollback.
type RollbackOutcome uint8

const (
	// RollbackPending means that the model of the round is not certified.
	RollbackPending RollbackOutcome = iota
	RollbackApplied
	RollbackSkipped
	// RollbackWithoutEffect is a rollback to an older checkpoint format that was skipped, or whose target the model already was.
	RollbackWithoutEffect
)

// GetRollbackOutcome takes the rollback on which round has agreed.
func (h History) GetRollbackOutcome(round uint64, rollback *genesis.Rollback) (RollbackOutcome, error) {
	modelHash, err := h.GetModelHash(round)
	switch {
	case err != nil || modelHash.IsZero():
		return RollbackPending, err
	case modelHash == rollback.ModelHash:
		return RollbackApplied, nil
	case h.GetConfig(rollback.Round).CheckpointFormat(rollback.Round) == h.GetConfig(round).CheckpointFormat(round):
		return RollbackSkipped, nil
	}
	// The migration of the target's checkpoint changes its hash.
	previousHash, err := h.GetModelHash(round - 1)
	if err != nil || modelHash == previousHash {
		return RollbackWithoutEffect, err
	}
	return RollbackApplied, nil
}

// ListRollbacks returns those that have taken effect from firstRound on, and precede config.
func (h History) ListRollbacks(firstRound uint64, config *genesis.Config) (rollbacks Rollbacks, _ error) {
	for ; config.FirstRound > max(firstRound, 1); config = h.GetConfig(config.FirstRound - 1) {
		if config.Rollback == nil {
			continue
		}
		outcome, err := h.GetRollbackOutcome(config.FirstRound-1, config.Rollback)
		if err != nil {
			return nil, err
		}
		if outcome == RollbackApplied {
			rollbacks = append(rollbacks, Rollback{config.FirstRound - 1, config.Rollback.Round})
		}
	}
	slices.Reverse(rollbacks)
	return rollbacks, nil
}

// FindUndoing returns the rollback because of which the latest model does not descend from the model of round, or nil.
// A rollback to an undone round restores that round.
func (r Rollbacks) FindUndoing(round uint64) *Rollback {
	var later *Rollback
	for index, rollback := range slices.Backward(r) {
		if later != nil && rollback.AgreedRound > later.TargetRound {
			continue
		}
		if later = &r[index]; rollback.TargetRound < round && round <= rollback.AgreedRound {
			return later
		}
	}
	return nil
}

// Effect says what became of a round's accepted updates. It changes no credit.
type Effect struct {
	// Time is when the reporting node saw the decision. It is not certified, and zero if that node was not running.
	Time time.Time `json:"time,omitzero"`
	// ModelMoved is false with too few updates, if the round's own rollback or skip discarded them, and until the model is certified.
	ModelMoved bool `json:"model_moved"`
	Undone     bool `json:"undone"`
	Paused     bool `json:"paused"`
}

// NewEffect returns the Effect, without a Time, of a verified round document. config is the Config of its round.
func NewEffect(config *genesis.Config, document certificate.RoundDocument, rollbacks Rollbacks) Effect {
	table := make(certificate.Table, len(config.Members))
	for _, decision := range document.Decisions {
		table[decision.Participant], _ = decision.Value() // The document is verified.
	}
	isApplied := document.AggregateRoot != nil && !document.AggregateRoot.IsZero()
	return Effect{
		ModelMoved: model.MovesModel(config, document.Activity, table) && isApplied,
		Undone:     rollbacks.FindUndoing(document.Round) != nil, Paused: config.Settings.State == genesis.Paused,
	}
}

// DetailedEntry is an Entry with the Effect of its round. Unlike an Entry, it depends on the node and on later rounds.
type DetailedEntry struct {
	Entry
	Effect
}

func (e DetailedEntry) listColumns() []string {
	return e.listColumnsWith("time", "model_moved", "undone", "paused", "reputation", "note")
}

func (e DetailedEntry) listCells() []string {
	timeText := ""
	if !e.Time.IsZero() {
		timeText = e.Time.UTC().Format(time.RFC3339)
	}
	return e.listCellsWith(timeText, fmt.Sprint(e.ModelMoved), fmt.Sprint(e.Undone), fmt.Sprint(e.Paused), fmt.Sprintf("%.3g", e.Reputation), e.Note)
}
