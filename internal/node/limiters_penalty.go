package node

import (
	"context"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// peerPenalties holds the time for which each peer is ignored after it was disconnected as faulty. The transport redials
// at once, and a peer that came and went several times a second would attract requests that it never answers.
// It is safe for concurrent use.
type peerPenalties struct {
	mutex     sync.Mutex
	penalties map[genesis.Participant]penalty
}

type penalty struct {
	end      time.Time
	duration time.Duration
}

// impose starts a penalty for id, unless one is in force. It is twice as long as a recent previous one.
func (p *peerPenalties) impose(id genesis.Participant) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, now, duration := p.penalties[id], time.Now(), timing.MinPeerPenalty
	if now.Before(previous.end) {
		return
	}
	if now.Sub(previous.end) < timing.MaxPeerPenalty {
		duration = min(2*previous.duration, timing.MaxPeerPenalty)
	}
	if p.penalties == nil {
		p.penalties = map[genesis.Participant]penalty{}
	}
	p.penalties[id] = penalty{now.Add(duration), duration}
}

// wait blocks until the penalty of id that is in force, if any, has ended.
func (p *peerPenalties) wait(ctx context.Context, id genesis.Participant) error {
	p.mutex.Lock()
	remaining := time.Until(p.penalties[id].end)
	p.mutex.Unlock()
	if remaining <= 0 {
		return nil
	}
	select {
	case <-time.After(remaining):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
