package replica

import "github.com/jinhollow/jinhollow/genesis"

// HasSavedSessions reports whether a reply to peer on machine.ChannelSigner may leave. Otherwise the driver asks again
// after each HandleRegistrySaved.
func (r *Replica) HasSavedSessions(peer genesis.Participant) bool {
	return r.signer.HasSavedSessions(peer)
}
