package api

import (
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
)

// maxSummingTime bounds how long one overview reads earlier rounds. The next one continues.
const maxSummingTime = 500 * time.Millisecond

type runSummary struct {
	mutex sync.Mutex
	ledger.Summary
}

// runOverview sums the rounds from 1 to LastRound. Losses is of the lab ChartedLab.
type runOverview struct {
	LastRound  uint64              `json:"last_round"`
	Labs       []ledger.LabSummary `json:"labs"`
	ChartedLab genesis.Participant `json:"charted_lab"`
	Losses     []ledger.LossPoint  `json:"losses"`
}

// summarizeRun ends before a round that the node cannot read, which its archive then repairs.
func (s *Server) summarizeRun(finalizedRound uint64, chartedLab genesis.Participant) runOverview {
	summary, startTime := &s.runSummary, time.Now()
	summary.mutex.Lock()
	defer summary.mutex.Unlock()
	for summary.LastRound < finalizedRound && time.Since(startTime) < maxSummingTime {
		record, err := s.node.GetRound(summary.LastRound + 1)
		if err != nil || record.Model == nil {
			break
		}
		// A lab misses only the rounds in which it could publish.
		isPaused := ledger.IsPausedRound(record.Config, record.Decision.Table)
		summary.AddRound(slices.DeleteFunc(listLedgerEntries(record), func(entry ledger.Entry) bool {
			return entry.Reason != "" && (isPaused || record.Config.Weight(entry.Participant) == 0)
		}))
	}
	return runOverview{summary.LastRound, slices.Clone(summary.Labs), chartedLab, summary.ListLosses(chartedLab)}
}
