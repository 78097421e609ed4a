package worker

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// Attackers see honest updates through files in the directory of the run. That stands for colluding
// full nodes that together hold every stripe and share it at no cost.
const (
	maxObservedLabs         = 32
	observationPollInterval = 20 * time.Millisecond
)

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

// exposeUpdates lets the adversaries that observe this lab read each of its updates, from about the
// time at which its node releases the payload: after full nodes have confirmed the header.
func (w *worker) exposeUpdates() {
	self := genesis.Participant(w.Node)
	isObserved := slices.ContainsFunc(w.scenario.Adversaries, func(a scenario.Adversary) bool {
		return attack.NeedsVictims(a.Kind) && slices.Contains(w.listObservedLabs(&a), self)
	})
	if !isObserved || w.IsTwin {
		return
	}
	w.eventListeners = append(w.eventListeners, func(event node.Event) {
		if event.Kind != node.EventPublish {
			return
		}
		time.AfterFunc(w.genesis.Settings.Period()/16+2*w.scenario.GetMaxRoundTrip(), func() {
			path := w.getObservationPath(event.Round, self)
			err := os.WriteFile(path+".tmp", bytes.Join(event.Pieces, nil), 0o600)
			if err == nil {
				err = os.Rename(path+".tmp", path)
			}
			if err != nil {
				w.logger.Warn("expose the update to the adversaries", "round", event.Round, "error", err)
			}
			os.Remove(w.getObservationPath(event.Round-2, self))
		})
	})
}

// WaitForUpdates implements attack.Observer. It stops waiting a quarter of a period before the deadline.
func (w *worker) WaitForUpdates(ctx context.Context, round uint64, participants []genesis.Participant) (updates [][]float32, err error) {
	layout := availability.GetCodecLayout(w.genesis)
	for _, participant := range participants {
		data, err := os.ReadFile(w.getObservationPath(round, participant))
		for ; err != nil && ctx.Err() == nil && w.canWaitForUpdates(round); data, err = os.ReadFile(w.getObservationPath(round, participant)) {
			parallel.Sleep(ctx, observationPollInterval)
		}
		if len(data) != layout.UpdateSize() {
			continue
		}
		pieces := make([][]byte, layout.StripeCount)
		for index := range pieces {
			pieces[index], data = data[:layout.PieceSize(index)], data[layout.PieceSize(index):]
		}
		// A victim may be an adversary whose update is malformed.
		if update, err := layout.Decode(pieces); err == nil {
			updates = append(updates, update)
		}
	}
	return updates, ctx.Err()
}

func (w *worker) canWaitForUpdates(round uint64) bool {
	status := w.node.Load().Status()
	return status.Round == round && status.TimeToDeadline > w.genesis.Settings.Period()/4
}
