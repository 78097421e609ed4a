package replica

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
)

// transferView is the dispersal.Consensus of a full node's round.
type transferView struct {
	*consensus.Round
	round *round
}

// GetClosingProof returns nil until the node has the NoteClosed of f+1 creators.
func (v transferView) GetClosingProof() []byte {
	if !v.round.closingProof.IsComplete(v.round.Config) {
		return nil
	}
	return v.round.closingProof
}

// IsLost is gossip.Round.IsLost.
func (v transferView) IsLost(creator genesis.Creator) bool { return v.round.gossip.IsLost(creator) }

// announceClosing contributes to the closing proof, once the node's DAG has a quorum of deadline events.
func (r *Replica) announceClosing() {
	round := r.round
	if round.Config.AcceptsUpdates() && !round.closingProof.IsComplete(round.Config) && !round.closingProof.HasSigner(r.roster.Self) {
		r.publishNote(gossip.NoteClosed, nil)
	}
}

// addClosedNote reveals the own key once the proof is complete. A node that is short of CPU has it before its own DAG closes.
func (r *Replica) addClosedNote(note gossip.Note) {
	round := r.round
	if round.closingProof.IsComplete(round.Config) {
		return
	}
	if round.closingProof = round.closingProof.Append(note); round.closingProof.IsComplete(round.Config) {
		r.observeClosing(roundclock.Observed)
		r.updateTransfer(transfer.HandleClosingProof)
	}
}
