package dispersal

import "github.com/jinhollow/jinhollow/internal/protocol/machine"

// HandleClosingProof says that Consensus.ClosingProof has become available.
func (r *Round) HandleClosingProof() {
	r.GossipOwnKey()
	for _, p := range r.peers {
		if !p.isFull {
			r.sendClosing(p)
		}
	}
}

// HasReady reports whether Ready has output.
func (m *Machine) HasReady() bool { return machine.IsPending(&m.ready) }
