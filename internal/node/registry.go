package node

import (
	"context"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// serveSignerCall answers once the caller's session is durable, so that no power loss undoes a registration.
func (n *Node) serveSignerCall(ctx context.Context, input replica.Input) ([]byte, error) {
	type heldReply struct {
		data  []byte
		saved <-chan struct{}
	}
	reply, err := callOnLoopFor(ctx, n, resource.Sender(input.Peer), func(l *loop) (heldReply, error) {
		data, err := l.replica.ServeCall(n.now(), input)
		return heldReply{data, l.watchSessions(input.Peer)}, err
	})
	if err != nil || reply.saved == nil {
		return reply.data, err
	}
	select {
	case <-reply.saved:
		return reply.data, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.ctx.Done():
		return nil, ErrClosed
	}
}

// watchSessions returns a channel that is closed once the sessions of peer are durable, or nil if they are.
func (l *loop) watchSessions(peer genesis.Participant) <-chan struct{} {
	s := l.storage
	if l.replica.HasSavedSessions(peer) {
		return nil
	}
	if s.sessionWatchers == nil {
		s.sessionWatchers = map[genesis.Participant]chan struct{}{}
	}
	if s.sessionWatchers[peer] == nil {
		s.sessionWatchers[peer] = make(chan struct{})
	}
	return s.sessionWatchers[peer]
}

// saveRegistry stores registry in the background, and then releases the replies that wait for it.
func (n *Node) saveRegistry(registry []byte) {
	n.goroutines.Go(func() {
		err := signerfiles.WriteRegistry(n.options.FS, registry)
		n.postResult(func(l *loop) {
			l.replica.HandleRegistrySaved(n.now(), err)
			for peer, saved := range l.storage.sessionWatchers {
				if l.replica.HasSavedSessions(peer) {
					close(saved)
					delete(l.storage.sessionWatchers, peer)
				}
			}
		})
	})
}
