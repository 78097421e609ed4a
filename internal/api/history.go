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

// mergeEncoded adds the values of a stored file that h lacks. It ignores a damaged file, because the history is only informational.
func (h *history) mergeEncoded(encoded []byte) {
	var file historyFile
	if json.Unmarshal(encoded, &file) != nil || file.Version != historyVersion {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var merged history
	for _, entry := range append(file.Rounds, h.rounds...) {
		merged.addEntry(entry)
	}
	h.rounds = merged.rounds
}

// loadHistory ignores a read error, because saveHistory reads the file again.
func (s *Server) loadHistory() {
	for _, encoded := range readWithRetainedFiles(s.node.GetFS(), historyFileName) {
		s.history.mergeEncoded(encoded)
	}
}

// readWithRetainedFiles returns the unverified contents of name, and then those of its retained files.
func readWithRetainedFiles(fileSystem store.FS, name string) [][]byte {
	files, _ := store.ReadRetainedFiles(fileSystem, name) // A concurrent store.MergeFile writes name before it deletes these.
	current, _ := store.ReadFile(fileSystem, name)
	contents := [][]byte{current}
	for _, file := range files {
		contents = append(contents, file.Data)
	}
	return contents
}

// saveHistory ignores errors, because the node reports a failing disk.
func (s *Server) saveHistory() {
	_, _ = store.MergeFile(s.node.GetFS(), historyFileName, s.history.mergeEncoded, func() []byte {
		encoded, _ := json.Marshal(historyFile{historyVersion, s.collectHistory()}) // All values are finite.
		return encoded
	})
}

// persistHistory saves the history periodically, and a last time when ctx is cancelled.
func (s *Server) persistHistory(ctx context.Context) {
	for isRunning := true; isRunning; {
		parallel.Sleep(ctx, historySaveInterval)
		isRunning = ctx.Err() == nil
		s.saveDecisionTimes()
		s.saveHistory()
	}
}
