package api

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/store"
)

const (
	maxHistoryRounds    = 1024
	historyFileName     = "history.json"
	historyVersion      = 1
	historySaveInterval = time.Minute
)

// historyEntry holds what the page's charts show of one round.
type historyEntry struct {
	RoundLoss
	roundTimes
}

type historyFile struct {
	Version int            `json:"version"`
	Rounds  []historyEntry `json:"rounds"`
}

// history holds the entries of the latest maxHistoryRounds rounds.
type history struct {
	mutex  sync.Mutex
	rounds []historyEntry // ascending by round
}

// addEntry keeps the earlier values of the fields that added omits.
func (h *history) addEntry(added historyEntry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, found := slices.BinarySearchFunc(h.rounds, added, func(a, b historyEntry) int { return cmp.Compare(a.Round, b.Round) })
	if !found {
		h.rounds = slices.Insert(h.rounds, index, added)
	}
	entry := &h.rounds[index]
	entry.TrainingLoss = cmp.Or(added.TrainingLoss, entry.TrainingLoss)
	entry.ValidationLoss = cmp.Or(added.ValidationLoss, entry.ValidationLoss)
	entry.roundTimes = cmp.Or(added.roundTimes, entry.roundTimes)
	h.rounds = h.rounds[max(0, len(h.rounds)-maxHistoryRounds):]
}

// listEntries returns a non-nil copy of the history, ascending by round.
func (h *history) listEntries() []historyEntry {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append([]historyEntry{}, h.rounds...)
}

// collectHistory adds the node's timelines to the history, and returns its entries.
func (s *Server) collectHistory() []historyEntry {
	isFull := s.node.GetStatus().Full
	for _, timeline := range s.node.GetTimelines() {
		if times := computeRoundTimes(timeline, isFull); times != (roundTimes{}) {
			s.history.addEntry(historyEntry{RoundLoss{Round: timeline.Round}, times})
		}
	}
	return s.history.listEntries()
}

// loadHistory ignores a missing or damaged file, because the history is only informational.
func (s *Server) loadHistory() {
	var file historyFile
	encoded, err := store.ReadFile(s.node.GetFS(), historyFileName)
	if err == nil && json.Unmarshal(encoded, &file) == nil && file.Version == historyVersion {
		for _, entry := range file.Rounds {
			s.history.addEntry(entry)
		}
	}
}

// persistHistory saves the history periodically, and a last time when ctx is cancelled.
func (s *Server) persistHistory(ctx context.Context) {
	for isRunning := true; isRunning; {
		parallel.Sleep(ctx, historySaveInterval)
		isRunning = ctx.Err() == nil
		s.saveDecisionTimes()
		if encoded, err := json.Marshal(historyFile{historyVersion, s.collectHistory()}); err == nil {
			_ = store.WriteFileAtomic(s.node.GetFS(), historyFileName, encoded) // The node reports a failing disk.
		}
	}
}
