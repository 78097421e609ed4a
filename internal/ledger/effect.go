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

// ListRollbacks returns those that precede config. getConfig returns the Config of an earlier round, and getModelHash its
// certified model hash. A rollback whose round was skipped is agreed, but has not taken effect.
func ListRollbacks(
	config *genesis.Config, getConfig func(round uint64) *genesis.Config, getModelHash func(round uint64) (signing.Hash, error),
) (rollbacks Rollbacks, _ error) {
	for ; config.FirstRound > 1; config = getConfig(config.FirstRound - 1) {
		if config.Rollback == nil {
			continue
		}
		modelHash, err := getModelHash(config.FirstRound - 1)
		if err != nil {
			return nil, err
		}
		if modelHash == config.Rollback.ModelHash {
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
		ModelMoved: model.MovesModel(config, table) && isApplied,
		Undone:     rollbacks.FindUndoing(document.Round) != nil, Paused: config.Settings.State == genesis.Paused,
	}
}

// DetailedEntry is an Entry with the Effect of its round. Unlike an Entry, it depends on the node and on later rounds.
type DetailedEntry struct {
	Entry
	Effect
}

func (e DetailedEntry) listColumns() []string {
	return append(e.Entry.listColumns(), "time", "model_moved", "undone", "paused")
}

func (e DetailedEntry) listCells() []string {
	timeText := ""
	if !e.Time.IsZero() {
		timeText = e.Time.UTC().Format(time.RFC3339)
	}
	return append(e.Entry.listCells(), timeText, fmt.Sprint(e.ModelMoved), fmt.Sprint(e.Undone), fmt.Sprint(e.Paused))
}
