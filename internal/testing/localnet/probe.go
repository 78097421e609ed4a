package localnet

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

const (
	// smallRunLabCount is the largest run in which every node's API is read at
	// every step. In larger runs that would distort the timings, so all APIs are
	// read at the end.
	smallRunLabCount = 40
	probeTimeout     = 20 * time.Second
	// restartProbeCount is the number of most recent decisions that a restarted node must serve before it may talk to peers.
	restartProbeCount = 3
)

type evidenceKey struct {
	participant int
	round       uint64
}

type probeState struct {
	// documents holds the first complete document of each round.
	documents    map[uint64]*certificate.RoundDocument
	evidenceKeys map[evidenceKey]bool
}

func newProbeState() probeState {
	return probeState{map[uint64]*certificate.RoundDocument{}, map[evidenceKey]bool{}}
}

func (l *launcher) isSmallRun() bool { return l.Scenario.Labs <= smallRunLabCount }

// probeAfterEntry reads what n's API says about the step in entry. The caller holds the mutex.
func (l *launcher) probeAfterEntry(n *localNode, entry history.Entry) {
	if l.isSmallRun() && (entry.Kind == history.KindDecision || entry.Kind == history.KindModel) && !l.Scenario.IsByzantine(n.index, entry.Round) {
		p := n.process
		l.startTask(func() { l.probeRound(n, p, entry.Round, true) })
	}
}

// probeRestartedNode checks that n's disk has kept its decisions, and only then
// lets it reach peers, from which it could fetch them again. The caller holds the mutex.
func (l *launcher) probeRestartedNode(n *localNode, p *process) {
	rounds := slices.Clone(n.decidedRounds[max(0, len(n.decidedRounds)-restartProbeCount):])
	l.startTask(func() {
		for _, round := range rounds {
			l.probeRound(n, p, round, l.isSmallRun())
		}
		l.runLocked(func() {
			p.isIsolated = false
			l.sendControl(n)
		})
	})
}

// probeRound records the round document that n's process p serves, and reports
// whether there was one. A node that does not answer is no violation. With
// verifiesSignatures unset, a document that equals a known one is not verified again.
func (l *launcher) probeRound(n *localNode, p *process, round uint64, verifiesSignatures bool) bool {
	var wasDecided bool
	var known *certificate.RoundDocument
	l.runLocked(func() { wasDecided, known = slices.Contains(n.decidedRounds, round), l.documents[round] })
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	document, err := n.client.GetRound(ctx, round, 0)
	if err != nil {
		l.runLocked(func() {
			if api.GetErrorCode(err) == api.CodeNotFound && wasDecided && n.process == p {
				l.addEntry(history.Entry{Kind: history.KindForgotten, Node: n.index, Round: round})
			}
		})
		return false
	}
	entry := history.Entry{Kind: history.KindAnswer, Node: n.index, Round: round, DecisionDigest: document.Digest()}
	if document.ModelHash != nil {
		entry.ModelHash = *document.ModelHash
	}
	if verifiesSignatures || known == nil || !slices.Equal(known.Decisions, document.Decisions) {
		if err := document.Verify(l.genesis); err != nil {
			entry.Error = err.Error()
		}
	}
	isComplete := entry.Error == "" && document.ModelHash != nil
	l.runLocked(func() {
		l.addEntry(entry)
		if isComplete && l.documents[round] == nil {
			l.documents[round] = &document
			l.addEntry(history.Entry{Kind: history.KindDocument, Node: n.index, Round: round, Document: &document})
			l.startJoiners()
		}
	})
	return isComplete
}

// probeEvidence records the evidence that n serves and no node has served before.
func (l *launcher) probeEvidence(n *localNode) {
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	documents, _ := n.client.ListEvidence(ctx)
	l.runLocked(func() {
		for _, document := range documents {
			if key := (evidenceKey{int(document.Participant), document.Round}); !l.evidenceKeys[key] {
				l.evidenceKeys[key] = true
				l.addEntry(history.Entry{Kind: history.KindEvidence, Node: n.index, Round: document.Round, Evidence: &document})
			}
		}
	})
}

// probeLoss records the held-out loss of the model that n serves for round.
func (l *launcher) probeLoss(n *localNode, round uint64) error {
	if l.Scenario.Model.Trainer != scenario.TrainerBuiltin || !l.Placement.recordsDocuments() {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
	defer cancel()
	// A node reports KindModel before its event loop publishes the snapshot from which the API answers.
	body, err := n.client.GetModel(ctx, round, probeTimeout)
	if err != nil {
		return err
	}
	_, weights, err := safetensors.Read(body, l.initial.Tensors)
	if err := errors.Join(err, body.Close()); err != nil {
		return err
	}
	loss := trainer.NewEvaluator(worker.BuildRecipe(l.Scenario)).ComputeLoss(weights)
	l.runLocked(func() { l.addEntry(history.Entry{Kind: history.KindLoss, Round: round, Loss: loss}) })
	return nil
}

// probeAllNodes reads every round and all evidence from every reachable correct node.
func (l *launcher) probeAllNodes() {
	type target struct {
		node    *localNode
		process *process
	}
	var targets []target
	var lastRound uint64
	l.runLocked(func() {
		lastRound = l.history.GetFinalizedRound()
		for _, n := range l.localNodes {
			if l.err == nil && n.isReachable() && !l.Scenario.IsByzantine(n.index, scenario.LastPossibleRound) {
				targets = append(targets, target{n, n.process})
			}
		}
	})
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, target := range targets {
		group.Go(func() error {
			// A process that somebody else started and then paused does not answer at all.
			ctx, cancel := context.WithTimeout(l.ctx, probeTimeout/4)
			defer cancel()
			if _, err := target.node.client.GetStatus(ctx); err != nil {
				return nil
			}
			verifiesSignatures := target.node.index%(1+l.Scenario.Labs/smallRunLabCount) == 0
			for round := uint64(1); round <= lastRound; round++ {
				l.probeRound(target.node, target.process, round, verifiesSignatures)
			}
			l.probeEvidence(target.node)
			return nil
		})
	}
	_ = group.Wait()
}

// isReachable reports whether the node's API can answer. The caller holds the mutex.
func (n *localNode) isReachable() bool {
	return n.process != nil && n.process.isServing && !n.process.isSuspended && n.pauseCount == 0 && n.downCount == 0
}
