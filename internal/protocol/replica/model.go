package replica

import (
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// GetModels returns the receiver of the results of Ready.ModelJobs.
func (r *Replica) GetModels() ModelResults { return r.aggregation }

func (r *Replica) advanceAggregation() {
	ready := machine.Advance(r.aggregation, r.now)
	r.addOutput(&ready.Output)
	r.ready.ModelJobs = ready.Jobs
	if demand := ready.Demand; demand != nil {
		r.updateTransfer(func(transfer transfer) {
			transfer.SetDemand(r.now, demand.Table, demand.Stripes, demand.Attestations)
		})
	}
	for _, note := range ready.Notes {
		if r.publishNote(note.Kind, note.Body); note.Kind == gossip.NoteAttestation {
			r.emit(Event{Kind: EventAttestation, Round: r.round.Round})
		}
	}
	if ready.Step != nil {
		r.emit(Event{Kind: EventStep, Round: ready.Step.Round})
	}
	if certified := ready.Certificate; certified != nil {
		r.checkWrite("store the model certificate", certified.Statement.Round, r.storage.AddTrustedModel(*certified))
	}
	if wrong := ready.WrongModel; wrong != nil {
		r.logger.Error("another model is certified; loading a checkpoint", "round", wrong.Round, "computed_hash", wrong.Hash)
	}
	if ready.Finalized != nil {
		r.finalizeModel(ready.Finalized)
	}
}

// finalizeModel ignores the earlier models through which a node replaces a wrong one.
func (r *Replica) finalizeModel(model *aggregation.Model) {
	if r.model != nil && model.Round <= r.model.Round {
		return
	}
	r.model = model
	if model.Round > 0 {
		r.logger.Info("round finalized", "round", model.Round, "model_hash", model.Hash.Short())
		r.emit(Event{Kind: EventModel, Round: model.Round, ModelHash: model.Hash})
	}
}
