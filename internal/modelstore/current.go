package modelstore

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"sync"

	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// currentFragment is the one fragment that a node holds in memory. Readers ask for it by hash, so it need not be certified.
// Its one writer is the task of runInOrder, which advances it in place.
type currentFragment struct {
	mutex sync.RWMutex
	state *model.State
	index uint8
}

// acquire returns the contents of checkpoint, whatever its round, or nil if others are held. The writer waits until release is called.
func (c *currentFragment) acquire(checkpoint aggregation.Blob) (state *model.State, release func()) {
	c.mutex.RLock()
	if c.state == nil || c.index != checkpoint.Index || c.state.GetHash() != checkpoint.Root {
		c.mutex.RUnlock()
		return nil, nil
	}
	return c.state, c.mutex.RUnlock
}

// findTree returns the tree of checkpoint if that is held, and otherwise nil.
func (c *currentFragment) findTree(checkpoint aggregation.Blob) *merkle.Tree {
	state, release := c.acquire(checkpoint)
	if state == nil {
		return nil
	}
	defer release()
	return state.GetTree()
}

// take removes the fragment and returns it for modification, or nil if none is held.
func (c *currentFragment) take() (state *model.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, c.state = c.state, nil
	return state
}

func (c *currentFragment) put(index uint8, state *model.State) {
	state.GetHash() // It is cached, so that no reader computes it.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state, c.index = state, index
}

// holdFragment makes checkpoint, which is certified, the current fragment.
func (s *Store) holdFragment(ctx context.Context, checkpoint aggregation.Blob, fallback verification) error {
	if s.current.findTree(checkpoint) != nil {
		return nil
	}
	stored, err := s.openVerified(ctx, checkpoint, fallback, func(contents io.ReaderAt) error { return s.readFragment(contents, checkpoint) })
	if err == nil {
		stored.close()
	}
	return err
}

// readFragment replaces the current fragment with contents, if that is checkpoint, and otherwise with none.
func (s *Store) readFragment(contents io.ReaderAt, checkpoint aggregation.Blob) error {
	s.current.take()
	layout := s.history.getLayout(checkpoint)
	if int64(cap(s.fragmentBuffer)) < layout.Size {
		if s.fragmentBuffer = nil; layout.Size >= largeModelBytes {
			debug.FreeOSMemory()
		}
		s.fragmentBuffer = make([]byte, max(layout.Size, getMaxFragmentBytes(s.history.GetConfig(checkpoint.Round), checkpoint.Round)))
	}
	state, err := model.ReadState(contents, layout, s.fragments[checkpoint.Index].Tensors, s.fragmentBuffer)
	if err != nil {
		return fmt.Errorf("read fragment %d of round %d: %w", checkpoint.Index, checkpoint.Round, err)
	}
	if err := checkRoot(state.GetTree(), checkpoint); err != nil {
		return err
	}
	s.current.put(checkpoint.Index, state)
	s.rememberTree(checkpoint)
	return nil
}

// rememberTree keeps the tree of checkpoint, if that is the current fragment. Its files then need no hashing before they are read.
func (s *Store) rememberTree(checkpoint aggregation.Blob) {
	if tree := s.current.findTree(checkpoint); tree != nil {
		s.trees[checkpoint.Index].Store(tree)
	}
}

// findTree returns the tree of checkpoint if it is known, and otherwise nil.
func (s *Store) findTree(checkpoint aggregation.Blob) *merkle.Tree {
	if tree := s.trees[checkpoint.Index].Load(); tree != nil && tree.GetRoot() == checkpoint.Root {
		return tree
	}
	return s.current.findTree(checkpoint)
}

func checkRoot(tree *merkle.Tree, checkpoint aggregation.Blob) error {
	if tree.GetRoot() != checkpoint.Root {
		return fmt.Errorf("the files give hash %s for fragment %d of round %d, but %s is certified", tree.GetRoot(), checkpoint.Index, checkpoint.Round, checkpoint.Root)
	}
	return nil
}
