package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/node/explain"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// A request on transport.ChannelExplain is version (1) | round (8) | participant (4). The reply is an
// explain.Record, or empty if the callee has none.
const (
	explainRequestVersion = 1
	// A node without its own record asks up to maxExplainPeers random full nodes.
	maxExplainPeers    = 13
	explainCallTimeout = 3 * time.Second
)

// storeExplanations keeps what the DAG of a finished round says about each update. The records are
// informational, so a failure to write them is only logged.
func (n *Node) storeExplanations(round uint64, finished *consensus.Round) {
	done := make(chan struct{})
	n.explanationWrites.Store(round, done)
	n.goroutines.Go(func() {
		defer n.explanationWrites.CompareAndDelete(round, done)
		defer close(done)
		if err := explain.StoreRound(n.options.FS, round, explain.EncodeRound(finished.ExplainAll())); err != nil {
			n.logger.Warn("store the explanation records", "round", round, "error", err)
		}
	})
}

// Explain says why the update of participant did or did not count in a decided round, or how it
// stands in the open one. It returns ErrNotFound for a later round or an unknown participant.
func (n *Node) Explain(ctx context.Context, round uint64, participant genesis.Participant) (explain.Report, error) {
	input := explain.Input{Config: n.GetConfig(), Round: round, Participant: participant, Source: n.GetStatus().Participant}
	isOpen := round == n.GetDecidedRound()+1 && input.Config.Settings.State != genesis.Ended
	decided, err := n.GetRound(round)
	if err == nil {
		input.Config = decided.Config
	} else if !isOpen {
		return explain.Report{}, err
	}
	if participant >= genesis.Participant(len(input.Config.Members)) {
		return explain.Report{}, fmt.Errorf("participant %d is %w: round %d has participants 0 to %d",
			participant, ErrNotFound, round, len(input.Config.Members)-1)
	}
	if input.IsPaused = !input.Config.AcceptsUpdates(); err == nil {
		input.IsPaused = ledger.IsPausedRound(decided.Config, decided.Decision.Table)
		input.Value, input.Ban = &decided.Decision.Table[participant], n.getBan(participant)
		input.IsJoining = decided.Decision.Statement.Activity.Get(participant).IsJoining
	}
	if err == nil && decided.Model != nil {
		input.Standing = new(decided.Model.Statement.Standings.Get(participant))
	}
	if input.Record, err = n.findOwnExplanation(ctx, resource.SenderAPI, round, participant); err != nil {
		return explain.Report{}, err
	}
	// A node that adopted the decision from a certificate may have seen only some of the round's events. Earlier
	// releases did not store IsPartial.
	if own := input.Record; own == nil || (input.Value != nil && (own.IsPartial || own.CountVerdicts() == 0) && input.Value.Kind != certificate.Missing) {
		requiresHeader := input.Value != nil && (input.Value.Kind == certificate.Accept || input.Value.Kind == certificate.Rejected)
		if source, record := n.fetchExplanation(ctx, round, participant, requiresHeader); record != nil && (own == nil || record.CountVerdicts() >= max(own.CountVerdicts(), 1) || !own.HasHeader) {
			input.Source, input.Record = source, record
		}
	}
	return explain.BuildReport(input), ctx.Err()
}

// findOwnExplanation returns the record from a DAG in memory or from the disk, or nil.
func (n *Node) findOwnExplanation(ctx context.Context, from resource.Sender, round uint64, participant genesis.Participant) (*explain.Record, error) {
	record, err := callOnLoopFor(ctx, n, from, func(l *loop) (*explain.Record, error) {
		if core := l.replica.FindConsensus(round); core != nil && core.GetGraph().Config.IsActive(participant) {
			start, record := n.now(), explain.NewRecord(core.Explain(participant))
			// That decodes all refusals of the round, of which there can be n times f.
			if from != resource.SenderAPI {
				n.chargeCall(genesis.Participant(from), int((n.now()-start)/resource.TimePerCost))
			}
			return &record, nil
		}
		return nil, nil
	})
	if record != nil || err != nil {
		return record, err
	}
	if done, isPending := n.explanationWrites.Load(round); isPending {
		select {
		case <-done.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if record, err = explain.LoadRecord(n.options.FS, round, participant); err != nil {
		n.logger.Warn("read the explanation records", "round", round, "error", err)
		return nil, nil
	}
	return record, nil
}

// fetchExplanation returns another full node's record, or nil. It waits for up to 2f+1 records, so that most are honest.
// With requiresHeader, the certified table proves a header, so a record without one is of a node that missed the round.
func (n *Node) fetchExplanation(ctx context.Context, round uint64, participant genesis.Participant, requiresHeader bool) (genesis.Participant, *explain.Record) {
	type reply struct {
		source genesis.Participant
		record explain.Record
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, explainCallTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	config, request := n.GetConfig(), signing.Message{explainRequestVersion}.Uint64(round).Uint32(uint32(participant))
	peers := catchup.FindRole(config, n.options.Key.Public()).ShufflePeers(newRandom()).Fill(nil, maxExplainPeers, nil)
	replies := make(chan reply, len(peers))
	for _, peer := range peers {
		calls.Go(func() {
			data, _ := n.host.Call(ctx, peer, transport.ChannelExplain, request)
			record, err := explain.DecodeRecord(data)
			replies <- reply{peer, record, err}
		})
	}
	var sources []genesis.Participant
	var records []explain.Record
	for index := 0; index < len(peers) && len(records) <= 2*config.FaultBound(); index++ {
		if received := <-replies; received.err == nil && (received.record.HasHeader || !requiresHeader) {
			sources, records = append(sources, received.source), append(records, received.record)
		}
	}
	if len(records) == 0 {
		return 0, nil
	}
	index := explain.SelectMedianRecord(records)
	return sources[index], &records[index]
}

// serveExplanation answers a call of any roster member.
func (n *Node) serveExplanation(ctx context.Context, caller genesis.Participant, request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	reader.Version(explainRequestVersion)
	round, participant := reader.Uint64(), genesis.Participant(reader.Uint32())
	// A request may read a whole round's file, whose size grows with the square of the roster.
	memberCount := len(n.GetConfig().Members)
	if err := errors.Join(reader.Finish(), admitInput(ctx, n.chargeCall, caller, max(memberCount*memberCount/8, replica.ExpensiveInputCost))); err != nil {
		return nil, err
	}
	record, err := n.findOwnExplanation(ctx, resource.Sender(caller), round, participant)
	if record == nil {
		return nil, err
	}
	return record.Encode(), nil
}

// GetDecidedRound returns the last round for which GetRound succeeds, or 0.
func (n *Node) GetDecidedRound() uint64 { return n.chain.GetHead().GetDecidedRound() }
