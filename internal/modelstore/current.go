package modelstore

import (
	"sync"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

// Current is the one model that a node holds in memory. It has one writer, which advances it in place, and any number
// of readers. The zero value holds no model.
type Current struct {
	mutex sync.RWMutex
	state *model.State
	round uint64
}

// Acquire returns the model after round, or nil if another one is held. The writer waits until release is called, so
// the caller must not wait for anything before that.
func (c *Current) Acquire(round uint64) (state *model.State, release func()) {
	c.mutex.RLock()
	if c.state == nil || c.round != round {
		c.mutex.RUnlock()
		return nil, nil
	}
	return c.state, c.mutex.RUnlock
}

// HasHash reports whether a model with the given hash is held.
func (c *Current) HasHash(hash signing.Hash) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.state != nil && c.state.GetHash() == hash
}

// Take removes the model and returns it for modification, or nil if none is held.
func (c *Current) Take() (state *model.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, c.state = c.state, nil
	return state
}

// Put makes state the model after round. A nil state releases the memory.
func (c *Current) Put(round uint64, state *model.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state, c.round = state, round
}
