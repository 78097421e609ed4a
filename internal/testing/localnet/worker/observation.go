package worker

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// Attackers see honest updates through files in the directory of the run. That stands for colluding
// full nodes that together hold every stripe and share it at no cost.
const maxObservedLabs = 32

// listObservedLabs returns the victims on this host whose updates adversary sees.
func (w *worker) listObservedLabs(adversary *scenario.Adversary) (labs []genesis.Participant) {
	for _, victim := range w.scenario.ListVictims(adversary) {
		if attack.NeedsVictims(adversary.Kind) && len(labs) < maxObservedLabs && slices.Contains(w.plan.LocalNodes, victim) {
			labs = append(labs, genesis.Participant(victim))
		}
	}
	return labs
}

func (w *worker) getObservationPath(round uint64, participant genesis.Participant) string {
	return filepath.Join(GetNodeDirectory(w.Directory, int(participant)), fmt.Sprintf("observed-update-%d", round))
}

// exposeUpdates lets the adversaries that observe this lab read each of its updates.
func (w *worker) exposeUpdates() {
	self := genesis.Participant(w.Node)
	isObserved := slices.ContainsFunc(w.scenario.Adversaries, func(a scenario.Adversary) bool {
		return attack.NeedsVictims(a.Kind) && slices.Contains(w.listObservedLabs(&a), self)
	})
	if !isObserved || w.IsTwin {
		return
	}
	var maxAgeRounds uint64
	for _, adversary := range w.scenario.Adversaries {
		maxAgeRounds = max(maxAgeRounds, adversary.AgeRounds)
	}
	w.eventListeners = append(w.eventListeners, func(event node.Event) {
		if event.Kind != node.EventPublish {
			return
		}
		go func() {
			ciphertext := w.applyKeyStream(event.Round, event.Pieces)
			for suffix, pieces := range map[string][][]byte{"": event.Pieces, ciphertextSuffix: ciphertext} {
				if err := os.WriteFile(w.getObservationPath(event.Round, self)+suffix, bytes.Join(pieces, nil), 0o600); err != nil {
					w.logger.Warn("expose the update to the adversaries", "round", event.Round, "error", err)
				}
				os.Remove(w.getObservationPath(event.Round-maxAgeRounds-2*uint64(w.genesis.Settings.GetFragmentCount())+1, self) + suffix)
			}
		}()
	})
}

// fragmentObserver implements attack.Observer for the attackers of one fragment.
type fragmentObserver struct {
	*worker
	fragment int
}

// ReadUpdates reads those of the fragment's last round up to round. The updates of the open round are sealed.
func (w fragmentObserver) ReadUpdates(ctx context.Context, round uint64, participants []genesis.Participant) (updates [][]float32, err error) {
	for round > 0 && w.genesis.FragmentIndex(round) != w.fragment {
		round--
	}
	if round >= w.node.Load().GetStatus().Round {
		return nil, nil
	}
	layout := availability.GetCodecLayout(w.genesis, round)
	for _, participant := range participants {
		data, err := os.ReadFile(w.getObservationPath(round, participant))
		if err != nil || len(data) != layout.GetUpdateSize() {
			continue
		}
		// A victim may be an adversary whose update is malformed.
		if update, err := layout.Decode(splitPieces(layout, data)); err == nil {
			updates = append(updates, update)
		}
	}
	return updates, ctx.Err()
}

// splitPieces undoes the concatenation of an update's pieces.
func splitPieces(layout codec.Layout, data []byte) [][]byte {
	pieces := make([][]byte, layout.StripeCount)
	for stripe := range pieces {
		pieces[stripe], data = data[:layout.GetPieceSize(stripe)], data[layout.GetPieceSize(stripe):]
	}
	return pieces
}
