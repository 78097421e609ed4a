package worker

import (
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// installAdversaries gives the node the parts that its adversaries need.
func (w *worker) installAdversaries(options *node.Options) {
	w.attacks = &adversary.Factory{Scenario: w.scenario, Node: w.Node, ReportAttack: w.reportAttack}
	options.Factory = w.attacks
	if w.attacks.HasKind(adversary.SelfSigningKinds...) {
		w.lab = &adversary.Lab{
			Key: w.key, Headers: &w.attacks.Headers, IsHonest: w.isPublisherHonest, Plan: w.newPublicationPlan(), Observer: w.observeEvent,
		}
		w.attacks.FindVariant = w.lab.FindVariant
	}
	if w.attacks.HasKind(scenario.AdversaryEquivocateAfterAccept) {
		w.eventListeners = append(w.eventListeners, w.newLateEquivocator())
	}
	if w.IsTwin {
		w.eventListeners = append(w.eventListeners, func(event node.Event) { w.attacks.StartAttack(event.Round, scenario.AdversaryTwin) })
	}
	w.exposeUpdates()
}

func (w *worker) isPublisherHonest(round uint64) bool {
	return !slices.ContainsFunc(adversary.SelfSigningKinds, func(kind string) bool { return w.scenario.HasAdversary(w.Node, round, kind) })
}

func (w *worker) newPublicationPlan() func(round uint64, pieces [][]byte) []adversary.Publication {
	var modelHashes sync.Map
	w.eventListeners = append(w.eventListeners, func(event node.Event) {
		if event.Kind == node.EventModel {
			modelHashes.Store(event.Round, event.ModelHash)
		}
	})
	modelHashes.Store(uint64(0), w.genesis.Model.InitialHash)
	return func(round uint64, pieces [][]byte) []adversary.Publication {
		publication := adversary.Publication{Pieces: pieces}
		if w.attacks.StartAttack(round, scenario.AdversaryMalformed) != nil {
			publication.Pieces = w.corruptPieces(round, pieces)
		}
		if spec := w.attacks.StartAttack(round, scenario.AdversaryCopy); spec != nil {
			publication.Pieces = w.copyCiphertext(round, spec, pieces)
		}
		if spec := w.attacks.StartAttack(round, scenario.AdversaryStaleBase); spec != nil {
			// Without an older model, the base is one that never existed.
			publication.BaseModelHash = &signing.Hash{1}
			if hash, isKnown := modelHashes.Load(round - 1 - spec.AgeRounds); isKnown {
				publication.BaseModelHash = new(hash.(signing.Hash))
			}
		}
		if spec := w.attacks.StartAttack(round, scenario.AdversaryEquivocate); spec != nil {
			return w.splitPublication(publication, round, spec.Shares)
		}
		return []adversary.Publication{publication}
	}
}

// splitPublication returns one valid variant of publication per share, each for that share of the full nodes.
func (w *worker) splitPublication(publication adversary.Publication, round uint64, shares []float64) []adversary.Publication {
	var variants []adversary.Publication
	layout := codec.NewConfigLayout(w.node.Load().GetConfig(), round, len(publication.Pieces))
	for index, peers := range adversary.SplitFullNodes(w.node.Load().GetConfig(), genesis.Participant(w.Node), round, shares) {
		variant := publication
		variant.Peers = peers
		variant.Pieces = editFirstPiece(publication.Pieces, func(piece []byte) {
			block := layout.GetBlock(piece, 0)
			// Negating values keeps the norm that the trailer declares.
			block.Plane0 ^= uint64(index)
			block.Plane1 ^= uint64(index)
			block.Plane2 ^= uint64(index)
			layout.SetBlock(piece, 0, block)
		})
		variants = append(variants, variant)
	}
	return variants
}

func editFirstPiece(pieces [][]byte, edit func(piece []byte)) [][]byte {
	edited := slices.Clone(pieces)
	edited[0] = slices.Clone(pieces[0])
	edit(edited[0])
	return edited
}

// corruptPieces returns the payload of the adversary malformed.
func (w *worker) corruptPieces(round uint64, pieces [][]byte) [][]byte {
	layout := codec.NewConfigLayout(w.node.Load().GetConfig(), round, len(pieces))
	stripe, block := adversary.FindMalformedBlock(layout)
	corrupted := slices.Clone(pieces)
	corrupted[stripe] = slices.Clone(pieces[stripe])
	layout.SetBlock(corrupted[stripe], block, codec.Block{ScaleCode: 255})
	return corrupted
}

// newLateEquivocator returns a listener that signs a second header once the first is certified as accepted.
func (w *worker) newLateEquivocator() func(node.Event) {
	var headers sync.Map
	return func(event node.Event) {
		if event.Kind == node.EventPublish {
			headers.Store(event.Round, *event.Header)
		}
		if event.Kind != node.EventDecision {
			return
		}
		first, isPublished := headers.LoadAndDelete(event.Round)
		if !isPublished || event.Decision.Table[w.Node].Kind != certificate.Accept {
			return
		}
		if w.attacks.StartAttack(event.Round, scenario.AdversaryEquivocateAfterAccept) != nil {
			second := first.(certificate.Header)
			second.PayloadHash = signing.Sum(second.PayloadHash[:])
			second = second.Sign(w.genesis.NetworkID, w.key)
			w.reportEntry(history.Entry{Kind: history.KindPublish, Round: event.Round, PayloadHash: second.PayloadHash})
			w.attacks.Headers.Add(second)
			w.node.Load().WakeLoop()
		}
	}
}
