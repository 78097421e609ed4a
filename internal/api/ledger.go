package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/ledger"
)

// maxLedgerEntries is the entry count after which a page of the ledger ends, at the end of a round.
const maxLedgerEntries = 10_000

func init() { registerRoute("GET /v1/ledger", (*Server).getLedger) }

// LedgerPage is the response of GET /v1/ledger.
type LedgerPage struct {
	Entries []ledger.Entry `json:"entries"`
	// Rounds has one element for each round in Entries.
	Rounds []LedgerRound `json:"rounds"`
	// LastRound is the end of the requested range, or the last round whose credit is final if that is earlier.
	LastRound uint64 `json:"last_round"`
	// NextRound is the first_round of the next page. It is nil on the last page.
	NextRound *uint64 `json:"next_round"`
}

// LedgerRound says what became of one round's accepted updates.
type LedgerRound struct {
	Round uint64 `json:"round"`
	ledger.Effect
}

func (s *Server) getLedger(w http.ResponseWriter, r *http.Request) error {
	round, err := parseInteger("first_round", cmp.Or(r.URL.Query().Get("first_round"), "1"), 63)
	if err != nil {
		return err
	}
	lastRound, err := parseInteger("last_round", cmp.Or(r.URL.Query().Get("last_round"), "0"), 63)
	if err != nil {
		return err
	}
	freshnessError, decidedRound := s.node.CheckCurrent(), s.node.GetDecidedRound()
	if last, err := s.node.GetRound(decidedRound); err == nil && !ledger.IsCreditFinal(last.Config, last.Model != nil) {
		decidedRound--
	}
	if isOpenRange := lastRound == 0 || lastRound > decidedRound; isOpenRange && freshnessError != nil {
		return freshnessError
	}
	page := LedgerPage{Entries: []ledger.Entry{}, Rounds: []LedgerRound{}, LastRound: min(cmp.Or(lastRound, decidedRound), decidedRound)}
	rollbacks, err := s.node.ListRollbacks()
	if err != nil {
		return err
	}
	readTime := s.newDecisionTimeReader()
	for round = max(round, 1); round <= page.LastRound; round++ {
		if len(page.Entries) >= maxLedgerEntries {
			page.NextRound = &round
			break
		}
		record, err := s.node.GetRound(round)
		if err != nil {
			return err
		}
		document := certificate.NewRoundDocument(record.Config, nil, record.Decision, record.Model)
		effect := ledger.NewEffect(record.Config, document, rollbacks)
		effect.Time = readTime(round)
		page.Rounds = append(page.Rounds, LedgerRound{round, effect})
		page.Entries = append(page.Entries, ledger.ListEntries(record.Config, document)...)
	}
	return writeJSON(w, page)
}

// GetLedgerPage returns the first page of the credit for the rounds firstRound to lastRound. A
// lastRound of 0 selects the last round whose credit is final.
func (c *Client) GetLedgerPage(ctx context.Context, firstRound, lastRound uint64) (LedgerPage, error) {
	var page LedgerPage
	err := c.GetJSON(ctx, fmt.Sprintf("/v1/ledger?first_round=%d&last_round=%d", firstRound, lastRound), &page)
	return page, err
}
