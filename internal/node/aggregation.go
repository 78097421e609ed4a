package node

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// openModels restores the node's model, and starts the aggregation machine and its executor.
func (n *Node) openModels(pieces modelstore.Pieces) error {
	if wrap := n.options.Hooks.WrapPieces; wrap != nil {
		pieces = wrap(pieces)
	}
	models, held, err := modelstore.Open(modelstore.Options{
		FS: n.options.FS, Chain: n.chain, Key: n.options.Key.Public(), Retention: n.options.Retention, Pieces: pieces, Logger: n.logger,
		Call: func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
			return n.host.Call(ctx, peer, machine.ChannelBlob, request)
		},
		Post: func(input func(time.Duration, aggregation.JobHandler)) {
			n.postTask(func() { input(n.now(), n.aggregation) })
		},
		ReportDiskFailure: n.reportDiskFailure,
	})
	if err != nil {
		return fmt.Errorf("open the model directory: %w", err)
	}
	n.models, n.finalizedHash = models, n.options.Genesis.Model.InitialHash
	if held != nil {
		n.finalizedRound, n.finalizedHash, n.hasModel = held.Round, held.Hash, true
	}
	n.aggregation = aggregation.New(aggregation.Options{
		History: modelstore.History{Chain: n.chain}, Key: n.options.Key.Public(), Model: held, Random: newRandom(),
	})
	n.aggregation.SetHead(n.now(), n.head.CertifiedRound, n.head.Decision)
	return nil
}

func (n *Node) registerModelHandlers() {
	serve := transport.CallHandler(n.models.ServeChunk)
	if wrap := n.options.Hooks.WrapBlobServer; wrap != nil {
		serve = wrap(serve)
	}
	n.host.HandleCall(machine.ChannelBlob, serve)
	n.host.Handle(machine.ChannelResult, func(peer genesis.Participant, message []byte) {
		n.postTask(func() { n.disconnectIfFaulty(peer, n.aggregation.Receive(n.now(), peer, message)) })
	})
}

// advanceAggregation executes the machine's output, and returns the time at which the event loop must run again.
func (n *Node) advanceAggregation() time.Duration {
	n.aggregation.Tick(n.now())
	ready := n.aggregation.Ready()
	n.executeOutput(ready.Output, nil)
	n.models.Execute(&ready.Jobs)
	if ready.Demand != nil {
		n.setDemand(n.round, *ready.Demand)
	}
	for _, note := range ready.Notes {
		n.publishNote(n.round, note.Kind, note.Body)
	}
	if ready.Certificate != nil {
		if err := n.chain.AddTrustedModel(*ready.Certificate); err != nil {
			n.handleDiskFailure(err)
		}
	}
	if wrong := ready.WrongModel; wrong != nil {
		n.logger.Error("another model is certified; loading a checkpoint", "round", wrong.Round, "computed_hash", wrong.Hash)
	}
	if ready.Finalized != nil {
		n.finalizeModel(*ready.Finalized)
	}
	if ready.Demand != nil || len(ready.Notes) > 0 || ready.Finalized != nil {
		return n.now()
	}
	next := machine.At(n.nextMaintenance)
	next.Merge(n.aggregation.NextTick())
	at, _ := next.Get()
	return at
}

// finalizeModel ignores the earlier models through which a node replaces a wrong one.
func (n *Node) finalizeModel(model aggregation.Model) {
	if n.hasModel && model.Round <= n.finalizedRound {
		return
	}
	n.finalizedRound, n.finalizedHash, n.hasModel = model.Round, model.Hash, true
	if model.Round > 0 {
		n.logger.Info("round finalized", "round", model.Round, "model_hash", model.Hash.Short())
		n.emit(Event{Kind: EventModel, Round: model.Round, ModelHash: model.Hash})
	}
	n.updateRole()
	n.updateRounds()
}
