package modelstore

import (
	"sync"

	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

// Current is the one model that a node holds in memory. It has one writer and
// any number of readers. The writer advances it in place, and copies it only if
// a reader is active, so a slow reader never delays a round. The zero value
// holds no model.
type Current struct {
	mutex   sync.Mutex
	version *version
}

type version struct {
	state       *model.State
	round       uint64
	readerCount int
}

// Acquire returns the model after round, or nil if another one is held. The
// state does not change until release is called.
func (c *Current) Acquire(round uint64) (state *model.State, release func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held := c.version
	if held == nil || held.round != round {
		return nil, nil
	}
	held.readerCount++
	return held.state, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		held.readerCount--
	}
}

// HasHash reports whether a model with the given hash is held. Only the writer calls it.
func (c *Current) HasHash(hash signing.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.version != nil && c.version.state.Hash() == hash
}

// Take removes the model and returns it for modification, or nil if none is held.
func (c *Current) Take() *model.State {
	c.mutex.Lock()
	held := c.version
	c.version = nil
	isShared := held != nil && held.readerCount > 0
	c.mutex.Unlock()
	switch {
	case held == nil:
		return nil
	case isShared:
		return held.state.Clone()
	}
	return held.state
}

// Put makes state the model after round. A nil state releases the memory.
func (c *Current) Put(round uint64, state *model.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version = nil
	if state != nil {
		c.version = &version{state: state, round: round}
	}
}
