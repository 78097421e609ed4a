package localnet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

// recordWriter appends entries to the record. On a host of a multi-host run it
// syncs them in the background, so that they survive a power loss.
type recordWriter struct {
	file    *os.File
	encoder *json.Encoder
	isDirty chan struct{}
	// earlierEntries are those of this host's earlier launchers.
	earlierEntries []history.Entry
}

// openRecord opens the record. On a restarted host it keeps the earlier entries.
func (l *launcher) openRecord() error {
	path := cmp.Or(l.RecordPath, filepath.Join(l.Directory, "record.jsonl"))
	record := &recordWriter{isDirty: make(chan struct{}, 1)}
	flag := os.O_TRUNC
	if l.Placement.isMultiHost() {
		var err error
		if record.earlierEntries, err = history.ReadRecordFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return InputError{err}
		}
		flag = os.O_APPEND
	}
	l.history = history.New(l.Scenario, l.genesis)
	for _, entry := range record.earlierEntries {
		if err := l.history.Add(entry); err != nil {
			return InputError{fmt.Errorf("%s is the record of another run: %w", path, err)}
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		return InputError{err}
	}
	record.file, record.encoder, l.record = file, json.NewEncoder(file), record
	if l.Placement.isMultiHost() {
		go func() {
			for range record.isDirty {
				// A failed sync loses at most the end of the record.
				_ = file.Sync()
			}
		}()
		// This ends a line that a power loss may have torn.
		_, err = file.WriteString("\n")
	}
	return err
}

// startRecord restores the state of earlier launchers and writes the run's description.
func (l *launcher) startRecord() error {
	for _, entry := range l.record.earlierEntries {
		if n := l.nodes[entry.Node]; n != nil && !n.isRolledBack && entry.Kind == history.KindDecision {
			n.decidedRounds = append(n.decidedRounds, entry.Round)
		}
		if n := l.nodes[entry.Node]; n != nil && entry.Kind == history.KindStart {
			n.hasServed = true
		}
		if entry.Kind == history.KindFaultStart {
			l.triggeredFaults[faultKey{Index: entry.Index, Round: entry.Round}] = true
		}
	}
	l.record.earlierEntries = nil
	run := &history.Run{Version: history.RecordVersion, NetworkID: l.genesis.NetworkID, Nodes: l.plan.LocalNodes}
	if l.Placement.recordsDocuments() {
		run.Scenario, run.Genesis = l.Scenario, string(l.genesisText)
	}
	l.addEntry(history.Entry{Kind: history.KindRun, Run: run})
	return l.err
}

// addEntry stamps entry, unless it has a time, and adds it to the history and
// the record. The caller holds the mutex.
func (l *launcher) addEntry(entry history.Entry) {
	entry.Time = cmp.Or(entry.Time, l.getTime())
	l.failRun(l.history.Add(entry))
	if (entry.Kind == history.KindDocument || entry.Kind == history.KindEvidence) && !l.Placement.recordsDocuments() {
		return
	}
	l.failRun(l.record.encoder.Encode(entry))
	select {
	case l.record.isDirty <- struct{}{}:
	default:
	}
}

func (r *recordWriter) close() {
	close(r.isDirty)
	r.file.Close()
}
