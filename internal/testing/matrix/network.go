package matrix

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// submission is one published update.
type submission struct {
	header   certificate.Header
	pieces   [][]byte
	isForged bool
	// endorsed and refusals hold each full node's verdict.
	endorsed []availability.StripeSet
	refusals []*audit.Refusal
}

// network holds the full nodes and the model. Every lab is a full node.
type network struct {
	config  *genesis.Config
	layout  codec.Layout
	holders *availability.Layout
	state   *model.State
	// isAttacker marks the nodes that endorse without auditing.
	isAttacker []bool
	// isCensoring has them endorse only forged updates instead.
	isCensoring bool
	// auditors is indexed by node. It is nil while there is no audit.
	auditors []*audit.Auditor
}

func (n *network) startAuditors(seed uint64) error {
	n.auditors = make([]*audit.Auditor, len(n.isAttacker))
	for node, isAttacker := range n.isAttacker {
		if isAttacker {
			continue
		}
		var err error
		secret := signing.Sum(signing.Message(nil).Uint64(seed).Uint32(uint32(node)))
		if n.auditors[node], err = audit.Open(audit.Options{FS: store.NewMemoryFS(), Directory: "audit", Secret: secret}); err != nil {
			return err
		}
	}
	return nil
}

// receiver is one honest node's audit of one round.
type receiver struct {
	node        int
	round       *audit.Round
	submissions map[genesis.Participant]*submission
}

func (r *receiver) recordVerdicts(verdicts []audit.Verdict) {
	for _, verdict := range verdicts {
		update := r.submissions[verdict.Header.Participant]
		for _, index := range verdict.Stripes {
			update.endorsed[r.node] = update.endorsed[r.node].With(index)
		}
		if verdict.Refusal != nil {
			update.refusals[r.node] = verdict.Refusal
		}
	}
}

func (r *receiver) addPieces(update *submission, stripes availability.StripeSet) {
	for index := range stripes.All() {
		r.recordVerdicts(r.round.AddPiece(time.Time{}, update.header, index, update.pieces[index]))
	}
}

// decideRound audits the submissions, which are in header order, and returns the decision table.
func (n *network) decideRound(round uint64, submissions []*submission) (certificate.Table, error) {
	receivers := n.auditRound(round, submissions)
	table := make(certificate.Table, len(n.isAttacker))
	for _, update := range submissions {
		table[update.header.Participant].Kind = certificate.Rejected
		if _, err := n.layout.Decode(update.pieces); err == nil && (n.auditors == nil || n.findShortfall(update) == 0) {
			table[update.header.Participant] = certificate.Value{Kind: certificate.Accept, PayloadHash: update.header.PayloadHash}
		}
	}
	errs := make([]error, len(receivers))
	parallel.ForEach(len(receivers), func(index int) { errs[index] = receivers[index].round.Close(table) })
	return table, errors.Join(errs...)
}

func (n *network) auditRound(round uint64, submissions []*submission) (receivers []*receiver) {
	byParticipant := map[genesis.Participant]*submission{}
	for _, update := range submissions {
		byParticipant[update.header.Participant] = update
		update.endorsed, update.refusals = make([]availability.StripeSet, len(n.isAttacker)), make([]*audit.Refusal, len(n.isAttacker))
	}
	for node, auditor := range n.auditors {
		if auditor != nil {
			receivers = append(receivers, &receiver{node: node, submissions: byParticipant})
		}
	}
	if receivers == nil {
		return nil
	}
	// Forged bytes arrive first, whatever the order of the headers.
	arrivals := slices.Clone(submissions)
	rand.New(rand.NewPCG(round, 0)).Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
	parallel.ForEach(len(receivers), func(index int) {
		r := receivers[index]
		home := n.holders.HeldStripes(r.node, n.holders.MinDepth())
		r.round = n.auditors[r.node].OpenRound(audit.RoundOptions{
			Config: n.config, Round: round, Base: n.state, BaseHash: n.state.Hash(), HomeStripes: slices.Collect(home.All()),
		})
		for _, update := range submissions {
			r.recordVerdicts(r.round.AddHeader(update.header))
		}
		for _, isForged := range []bool{true, false} {
			for _, update := range arrivals {
				if update.isForged == isForged {
					r.addPieces(update, home)
				}
			}
		}
		r.recordVerdicts(r.round.Flush())
	})
	// Takeover, to the full depth: every node that has not refused an update audits the stripes that fall short.
	shortfalls := make([]availability.StripeSet, len(submissions))
	for index, update := range submissions {
		shortfalls[index] = n.findShortfall(update)
	}
	parallel.ForEach(len(receivers), func(index int) {
		for position, update := range submissions {
			if r := receivers[index]; update.refusals[r.node] == nil {
				r.addPieces(update, shortfalls[position]&^update.endorsed[r.node])
			}
		}
	})
	return receivers
}

// findShortfall returns the stripes of update that lack enough endorsements.
func (n *network) findShortfall(update *submission) (shortfall availability.StripeSet) {
	for index := range n.layout.StripeCount {
		_, isEnough := n.holders.FindSufficientDepth(index, func(node int) bool {
			if n.isAttacker[node] {
				return update.isForged || !n.isCensoring
			}
			return update.endorsed[node].Contains(index)
		})
		if !isEnough {
			shortfall = shortfall.With(index)
		}
	}
	return shortfall
}

// applyRound aggregates the accepted submissions and takes the outer step.
func (n *network) applyRound(table certificate.Table, submissions []*submission) (err error) {
	results := make([][]byte, n.layout.StripeCount)
	for index := range results {
		var pieces []io.ReaderAt
		for _, update := range submissions {
			if table[update.header.Participant].Kind == certificate.Accept {
				pieces = append(pieces, bytes.NewReader(update.pieces[index]))
			}
		}
		if results[index], err = model.AggregateStripe(n.layout, index, pieces); err != nil {
			return err
		}
	}
	return n.state.Apply(results, model.NewStep(n.config, table))
}
