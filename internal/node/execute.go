package node

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/store"
)

const conflictFileName = "conflict.json"

// execute carries out the replica's output. It blocks on neither a peer nor a job.
func (l *loop) execute(ready *replica.Ready) {
	n := l.node
	if ready.Stop != nil {
		n.stop(ready.Stop)
	}
	// No retry repairs these.
	if err := ready.DiskFailure; errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrConflict) {
		n.stop(fmt.Errorf("%w; move the data directory away and start the node with an empty one", err))
	}
	if errors.Is(ready.DiskFailure, errDataLost) {
		n.stop(fmt.Errorf("%w; check its volume and start the node again", ready.DiskFailure))
	}
	if ready.PeerConfig != nil {
		n.host.SetConfig(ready.PeerConfig)
		n.host.SetHandover(ready.HandoverConfig)
	}
	if ready.Suspended != nil {
		n.host.SetSuspended(*ready.Suspended)
	}
	n.sendOutput(&ready.Output)
	if chunks := l.storage.chunks; chunks != nil {
		chunks.Execute(&ready.PayloadJobs)
	}
	n.models.Execute(&ready.ModelJobs)
	for _, headers := range ready.FinishedHeaders {
		n.goroutines.Go(func() {
			if err := writeHeaderFile(n.options.FS, headerDirectory, headers); err != nil {
				n.logger.Warn("store the headers", "round", headers[0].Round, "error", err)
			}
		})
	}
	if ready.Conflict != nil {
		n.logger.Error(ready.Conflict.String(), "proof", conflictFileName)
		l.storage.unsavedConflict = ready.Conflict
		if err := l.storage.saveConflict(); err != nil {
			n.reportDiskFailure(err)
		}
	}
	l.recordEvents(ready.Events)
}

// takeChunkResults gives the replica what the chunk store has produced.
func (l *loop) takeChunkResults() {
	chunks := l.storage.chunks
	if chunks == nil {
		return
	}
	now, results := l.node.now(), chunks.TakeResults()
	if results.Err != nil {
		l.replica.HandleDiskFailure(results.Err)
		return
	}
	for _, arrival := range results.Arrivals {
		l.replica.HandleSegment(now, arrival.Peer, arrival.Segment, arrival.IsStored)
	}
	for _, job := range results.Audits {
		l.replica.HandleAudit(now, job.Header.Participant, job.Stripes)
	}
	for _, chunk := range results.Damaged {
		l.node.logger.Warn("a stored chunk is damaged", "round", chunks.Round, "participant", chunk.Participant, "chunk", chunk.Index)
		l.replica.HandleDamage(now, chunk)
	}
	l.checkOwnPayload(chunks, results.Damaged)
	for _, verdict := range results.Verdicts {
		if verdict.Refusal != nil {
			l.node.logger.Debug("update refused", "round", chunks.Round, "participant", verdict.Header.Participant, "refusal", verdict.Refusal)
		}
		l.replica.HandleVerdict(now, verdict.Encode())
	}
}

// saveConflict keeps the other history's round document, which `jinhollow verify` checks.
func (s *storage) saveConflict() error {
	n, conflict := s.node, s.unsavedConflict
	if conflict == nil {
		return nil
	}
	round := conflict.Decision.Statement.Round
	config, transitions := n.chain.GetHead().GetConfig(round), n.chain.GetArchive().ListTransitions(round)
	data, err := json.Marshal(certificate.NewRoundDocument(config, transitions, conflict.Decision, nil))
	if err == nil {
		err = store.WriteFileAtomic(n.options.FS, conflictFileName, data)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", conflictFileName, err)
	}
	s.unsavedConflict = nil
	return nil
}
