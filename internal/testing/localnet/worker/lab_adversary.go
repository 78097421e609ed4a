package worker

import (
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// publisherKinds are the adversaries that sign their own headers.
var publisherKinds = []string{"equivocate", "late", "malformed", "stale_base"}

// findAdversary returns the index of the scenario's adversary of kind that this node runs in round.
func (w *worker) findAdversary(round uint64, kind string) (index int, isActive bool) {
	index = slices.IndexFunc(w.scenario.Adversaries, func(a scenario.Adversary) bool {
		return a.Kind == kind && a.Nodes.Contains(w.Node) && a.Rounds.ContainsRound(round)
	})
	return index, index >= 0
}

// startAttack is findAdversary for a caller that then acts: it reports the attack.
func (w *worker) startAttack(round uint64, kind string) (*scenario.Adversary, bool) {
	index, isActive := w.findAdversary(round, kind)
	if !isActive {
		return nil, false
	}
	w.reportAttack(index, round)
	return &w.scenario.Adversaries[index], true
}

// hasAdversary reports whether this node runs an adversary of one of kinds in any round.
func (w *worker) hasAdversary(kinds ...string) bool {
	return slices.ContainsFunc(w.scenario.Adversaries, func(a scenario.Adversary) bool {
		return a.Nodes.Contains(w.Node) && slices.Contains(kinds, a.Kind)
	})
}

// installAdversaries sets the hooks of this node's adversaries. An honest node gets none.
func (w *worker) installAdversaries(options *node.Options) {
	for _, neighbor := range w.settings.Neighbors {
		options.Hooks.InitialNeighbors = append(options.Hooks.InitialNeighbors, genesis.Participant(neighbor))
	}
	if w.hasAdversary(publisherKinds...) || w.hasAdversary("twin") {
		options.Hooks.NewSigner = adversary.NewSharedKeySigner
	}
	if w.hasAdversary(publisherKinds...) {
		w.lab = &adversary.Lab{Key: w.key, IsHonest: w.isPublisherHonest, Plan: w.newPublicationPlan(), Observer: w.observeEvent}
	}
	if w.hasAdversary(adversary.TransferKinds...) {
		options.Hooks.WrapDispersal = func(protocol dispersal.Protocol) dispersal.Protocol {
			transfer := &adversary.Transfer{Protocol: protocol, Scenario: w.scenario, ReportAttack: w.reportAttack}
			if w.lab != nil {
				transfer.FindVariant = w.lab.FindVariant
			}
			return transfer
		}
	}
	if w.hasAdversary("equivocate_after_accept") {
		w.eventListeners = append(w.eventListeners, w.newLateEquivocator())
	}
	w.exposeUpdates()
	w.installFullNodeAdversaries(&options.Hooks)
}

func (w *worker) isPublisherHonest(round uint64) bool {
	return !slices.ContainsFunc(publisherKinds, func(kind string) bool { return w.scenario.HasAdversary(w.Node, round, kind) })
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
		if _, isActive := w.startAttack(round, "malformed"); isActive {
			publication.Pieces = w.corruptPieces(pieces)
		}
		if spec, isActive := w.startAttack(round, "stale_base"); isActive {
			// Without an older model, the base is one that never existed.
			publication.BaseModelHash = &signing.Hash{1}
			if hash, isKnown := modelHashes.Load(round - 1 - spec.AgeRounds); isKnown {
				publication.BaseModelHash = new(hash.(signing.Hash))
			}
		}
		if spec, isActive := w.startAttack(round, "equivocate"); isActive {
			return w.splitPublication(publication, round, spec.Shares)
		}
		return []adversary.Publication{publication}
	}
}

// splitPublication returns one valid variant of publication per share, each for that share of the full nodes.
func (w *worker) splitPublication(publication adversary.Publication, round uint64, shares []float64) []adversary.Publication {
	peers := slices.DeleteFunc(slices.Clone(w.node.Load().Config().FullNodes), func(peer genesis.Participant) bool { return int(peer) == w.Node })
	var variants []adversary.Publication
	// The split differs from lab to lab and from round to round. Shares that sum to more than 1 overlap.
	nextIndex := w.Node + int(round)
	for index, share := range shares {
		variant := publication
		variant.Pieces = editFirstPiece(publication.Pieces, func(piece []byte) {
			block := codec.GetBlock(piece, 0)
			block.Plane0 ^= uint64(index)
			codec.SetBlock(piece, 0, block)
		})
		for range max(1, int(math.Round(share*float64(len(peers))))) {
			variant.Peers = append(variant.Peers, peers[nextIndex%len(peers)])
			nextIndex++
		}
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

// corruptPieces gives a scale to the unused last block of one piece. If no piece
// has such a block, every bit pattern is valid, and one block gets the largest scale.
func (w *worker) corruptPieces(pieces [][]byte) [][]byte {
	layout := codec.NewLayout(w.genesis.Model.Tensors, len(pieces))
	stripe, block := 0, 0
	for index := range pieces {
		if count := layout.BlockCount(index); count%codec.GroupBlocks != 0 {
			stripe, block = index, count
		}
	}
	corrupted := slices.Clone(pieces)
	corrupted[stripe] = slices.Clone(pieces[stripe])
	codec.SetBlock(corrupted[stripe], block, codec.Block{ScaleCode: 255})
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
		if _, isActive := w.startAttack(event.Round, "equivocate_after_accept"); isActive {
			second := first.(certificate.Header)
			second.PayloadHash = signing.Sum(second.PayloadHash[:])
			second = second.Sign(w.genesis.NetworkID, w.key)
			w.reportEntry(history.Entry{Kind: history.KindPublish, Round: event.Round, PayloadHash: second.PayloadHash})
			go w.node.Load().SendHeader(second)
		}
	}
}
