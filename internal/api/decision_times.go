package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
)

// A node keeps the local time of every decision that it saw, for the ledger. Each file is a JSON object that maps up to
// roundsPerTimeFile rounds to Unix times.
const (
	timeDirectory     = "decision_times"
	roundsPerTimeFile = 1024
)

func formatTimeFilePath(round uint64) string {
	return fmt.Sprintf("%s/%020d.json", timeDirectory, round-round%roundsPerTimeFile)
}

// readTimeFile treats a missing or damaged file as empty, because the times are only informational.
func (s *Server) readTimeFile(path string) map[uint64]int64 {
	times := map[uint64]int64{}
	for _, encoded := range readWithRetainedFiles(s.node.GetFS(), path) {
		maps.Copy(times, decodeTimes(encoded))
	}
	return times
}

func decodeTimes(encoded []byte) (times map[uint64]int64) {
	if json.Unmarshal(encoded, &times) != nil {
		return nil
	}
	return times
}

// listRecentTimes returns the times in the node's memory, by the path of their file.
func (s *Server) listRecentTimes() map[string]map[uint64]int64 {
	files := map[string]map[uint64]int64{}
	for _, timeline := range s.node.GetTimelines() {
		// A node that is catching up adopts a decision long after it was made.
		if timeline.Decision.IsZero() || timeline.Publish.IsZero() && timeline.Deadline.IsZero() && timeline.Cut.IsZero() {
			continue
		}
		path := formatTimeFilePath(timeline.Round)
		if files[path] == nil {
			files[path] = map[uint64]int64{}
		}
		files[path][timeline.Round] = timeline.Decision.Unix()
	}
	return files
}

func (s *Server) saveDecisionTimes() {
	for path, times := range s.listRecentTimes() {
		merge := func(encoded []byte) { maps.Copy(times, decodeTimes(encoded)) }
		encode := func() []byte {
			encoded, _ := json.Marshal(times) // A map of integers always encodes.
			return encoded
		}
		if s.node.GetFS().MkdirAll(timeDirectory) == nil {
			_, _ = store.MergeFile(s.node.GetFS(), path, merge, encode) // The node reports a failing disk.
		}
	}
}

// newDecisionTimeReader returns a function that gives the time of a round, or the zero time. It reads each file once.
func (s *Server) newDecisionTimeReader() func(round uint64) time.Time {
	recent, files := s.listRecentTimes(), map[string]map[uint64]int64{}
	return func(round uint64) time.Time {
		path := formatTimeFilePath(round)
		if files[path] == nil {
			files[path] = s.readTimeFile(path)
		}
		for _, times := range []map[uint64]int64{files[path], recent[path]} {
			if seconds, found := times[round]; found {
				return time.Unix(seconds, 0).UTC()
			}
		}
		return time.Time{}
	}
}
