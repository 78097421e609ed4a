package worker

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/byzantine"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// inventedRound is the round that lie_to_joiner claims to have certified.
const inventedRound = 1 << 40

func (w *worker) installFullNodeAdversaries(hooks *node.Hooks) {
	if w.hasAdversary("censor", "endorse_all") {
		hooks.WrapAuditor = func(auditor chunkstore.Auditor) chunkstore.Auditor {
			return adversary.Auditor{Auditor: auditor, Scenario: w.scenario, Node: w.Node, ReportAttack: w.reportAttack}
		}
	}
	hooks.NewProtocol = func(options consensus.Options, gossipOptions gossip.Options) gossip.Protocol {
		if rate := w.scenario.Gossip.ForcedEventRate; rate > 0 {
			return byzantine.ForceEvents(w.newProtocol(options, gossipOptions), rate)
		}
		return w.newProtocol(options, gossipOptions)
	}
	if w.hasAdversary("wrong_model") {
		startAttack := func(round uint64) bool {
			_, isActive := w.startAttack(round, "wrong_model")
			return isActive
		}
		newProtocol := hooks.NewProtocol
		hooks.NewProtocol = func(options consensus.Options, gossipOptions gossip.Options) gossip.Protocol {
			return adversary.WrongModel{Protocol: newProtocol(options, gossipOptions), StartAttack: func() bool { return startAttack(options.Round) }}
		}
		hooks.WrapPieces = func(pieces modelstore.Pieces) modelstore.Pieces {
			return adversary.WrongResults{Pieces: pieces, StartAttack: startAttack}
		}
	}
	if w.hasAdversary("silent", "censor", "slow_serve", "lie_to_joiner") {
		hooks.WrapBlobServer = func(serve transport.CallHandler) transport.CallHandler {
			serve = adversary.DelayBlobs(serve, w.getServeDelay)
			return adversary.CorruptBlobs(serve, func() bool {
				_, isActive := w.startAttack(w.getCurrentRound(), "lie_to_joiner")
				return isActive
			})
		}
	}
	if w.hasAdversary("lie_to_joiner") {
		hooks.AlterSyncReply, hooks.AlterCertificates = w.alterSyncReply, w.alterCertificates
		hooks.AlterProgress = func(progress *nodepb.Progress) {
			if _, isActive := w.startAttack(w.getCurrentRound(), "lie_to_joiner"); isActive {
				progress.CertifiedRound, progress.DecidedRound = inventedRound, inventedRound
			}
		}
	}
	if w.IsTwin {
		w.eventListeners = append(w.eventListeners, func(event node.Event) { w.startAttack(event.Round, "twin") })
	}
}

// newProtocol returns the round of the node's Byzantine kind, or an honest one.
func (w *worker) newProtocol(options consensus.Options, gossipOptions gossip.Options) gossip.Protocol {
	for _, kind := range byzantine.Kinds() {
		index, isActive := w.findAdversary(options.Round, kind)
		if !isActive {
			continue
		}
		adversary := &w.scenario.Adversaries[index]
		spec := byzantine.Spec{
			Kind: kind, Seed: w.scenario.Seed, Branches: adversary.Branches,
			Colluders: map[genesis.Participant]*signing.PrivateKey{},
			OnAct:     func() { w.reportAttack(index, options.Round) },
		}
		for _, colluder := range adversary.Nodes.ListBelow(w.scenario.Labs) {
			spec.Colluders[genesis.Participant(colluder)] = DeriveKey(w.scenario, colluder)
		}
		for _, victim := range adversary.Victims.ListBelow(w.scenario.Labs) {
			spec.Victims = append(spec.Victims, genesis.Participant(victim))
		}
		return byzantine.New(spec, options, gossipOptions)
	}
	return gossip.New(options, gossipOptions)
}

// alterSyncReply hides the caller's own messages. It claims an invented round
// to even-numbered callers, and no certified round to the others.
func (w *worker) alterSyncReply(caller genesis.Participant, message proto.Message) {
	if _, isActive := w.startAttack(w.getCurrentRound(), "lie_to_joiner"); !isActive {
		return
	}
	var progress *nodepb.Progress
	switch reply := message.(type) {
	case *nodepb.Reply:
		progress = reply.Progress
	case *nodepb.SignerReply:
		adversary.HideCallerMessages(reply)
		progress = reply.Registration.GetProgress()
	}
	if progress != nil {
		progress.DecidedRound = inventedRound * uint64(1-caller%2)
		progress.CertifiedRound = progress.DecidedRound
	}
}

func (w *worker) alterCertificates(batch []*nodepb.RoundCertificates) {
	// A batch of one round goes to a node that is current.
	for index := 1; index < len(batch); index++ {
		batch[index].Decision = w.corruptIfActive(w.getCurrentRound(), "lie_to_joiner", batch[index].Decision)
	}
}

func (w *worker) getCurrentRound() uint64 {
	if running := w.node.Load(); running != nil {
		return running.Status().Round
	}
	return 0
}

// corruptIfActive returns data with one bit changed, the same at all colluders, if kind is active in round.
func (w *worker) corruptIfActive(round uint64, kind string, data []byte) []byte {
	if _, isActive := w.startAttack(round, kind); !isActive || len(data) == 0 {
		return data
	}
	corrupted := slices.Clone(data)
	corrupted[len(corrupted)*3/4] ^= 1
	return corrupted
}

// startCensoring reports whether this node censors participant in round, and records that it does.
func (w *worker) startCensoring(round uint64, participant genesis.Participant) bool {
	index, isActive := w.findAdversary(round, "censor")
	if !isActive || !w.scenario.IsVictim(&w.scenario.Adversaries[index], int(participant)) {
		return false
	}
	w.reportAttack(index, round)
	return true
}

func (w *worker) getServeDelay(round uint64, requester genesis.Participant) time.Duration {
	if _, isSilent := w.findAdversary(round, "silent"); isSilent || w.startCensoring(round, requester) {
		return -1
	}
	if spec, isActive := w.startAttack(round, "slow_serve"); isActive {
		return time.Duration(cmp.Or(spec.Factor, adversary.DefaultServeDelay) * float64(w.genesis.Settings.RoundPeriod))
	}
	return 0
}
