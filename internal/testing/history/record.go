package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// ReadRecord returns the entries of one host's record. A launcher that is killed
// or loses power leaves a line that is not complete JSON, which is skipped, and
// no KindEnd: its nodes then count as killed at the time of its last entry.
func ReadRecord(input io.Reader) ([]Entry, error) {
	var entries []Entry
	var runningNodes []int
	endInterruptedRun := func() {
		for _, node := range runningNodes {
			entries = append(entries, Entry{Time: entries[len(entries)-1].Time, Kind: KindExit, Node: node, IsExternal: true})
		}
	}
	reader := bufio.NewReader(input)
	for {
		line, err := reader.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		var entry Entry
		if json.Unmarshal(line, &entry) == nil {
			if entry.Run != nil {
				endInterruptedRun()
				runningNodes = entry.Run.Nodes
			} else if entry.Kind == KindEnd {
				runningNodes = nil
			}
			entries = append(entries, entry)
		}
		if err != nil {
			endInterruptedRun()
			return entries, nil
		}
	}
}

// ReadRecordFile is ReadRecord for the file at path.
func ReadRecordFile(path string) ([]Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadRecord(file)
}

// Merge builds the history of one run from the entries of all its hosts, in any order.
func Merge(entries []Entry) (*History, error) {
	sortEntries(entries)
	index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Run != nil && entry.Run.Genesis != "" })
	if index < 0 {
		return nil, errors.New("no record has the genesis file; include the record of host 0")
	}
	run := entries[index].Run
	config, err := genesis.Parse([]byte(run.Genesis))
	if err != nil {
		return nil, fmt.Errorf("genesis file in the record: %w", err)
	}
	if run.Scenario == nil {
		return nil, errors.New("the record has no scenario")
	}
	if err := run.Scenario.Validate(); err != nil {
		return nil, fmt.Errorf("scenario in the record: %w", err)
	}
	history := New(run.Scenario, config)
	for _, entry := range entries {
		if err := history.Add(entry); err != nil {
			return nil, err
		}
	}
	return history, nil
}

func sortEntries(entries []Entry) {
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Time, b.Time) })
}
