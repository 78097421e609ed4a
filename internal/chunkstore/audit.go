package chunkstore

import (
	"slices"

	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/update"
)

// maxAuditBatch bounds the jobs whose verdicts are reported together.
const maxAuditBatch = 32

type auditJob struct {
	dispersal.Audit
	// writeCount covers the writes of the job's pieces.
	writeCount int64
}

// queueAudits requires r.mutex.
func (r *Round) queueAudits(jobs *dispersal.Jobs) {
	if r.auditor == nil {
		return
	}
	for _, job := range jobs.Audits {
		r.audits = append(r.audits, auditJob{Audit: job, writeCount: r.file.writeCount.Load()})
	}
	r.startAuditing()
}

// startAuditing requires r.mutex.
func (r *Round) startAuditing() {
	if len(r.audits) > 0 && !r.isAuditing {
		r.isAuditing = true
		r.users.Go(func() {
			for batch := r.takeAudits(); len(batch) > 0; batch = r.takeAudits() {
				r.auditBatch(batch)
			}
		})
	}
}

// takeAudits returns the next batch. An empty result ends the auditing goroutine.
func (r *Round) takeAudits() []auditJob {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isAuditing = len(r.audits) > 0 && r.ctx.Err() == nil; !r.isAuditing {
		return nil
	}
	batch := r.audits[:min(len(r.audits), maxAuditBatch)]
	r.audits = r.audits[len(batch):]
	return batch
}

// auditBatch audits on all cores during one fsync, and reports the verdicts after both.
func (r *Round) auditBatch(batch []auditJob) {
	var writeCount int64
	for _, job := range batch {
		if job.Stripes != 0 {
			writeCount = max(writeCount, job.writeCount)
		}
	}
	syncError := make(chan error)
	go func() { syncError <- r.syncWrites(writeCount) }()
	verdicts := make([][]audit.Verdict, len(batch))
	parallel.ForEach(len(batch), func(index int) { verdicts[index] = r.auditPieces(&batch[index].Audit) })
	if r.reportFailure(<-syncError) == nil {
		r.addResults(func(results *Results) {
			for _, job := range batch {
				results.Audits = append(results.Audits, job.Audit)
			}
			results.Verdicts = append(results.Verdicts, slices.Concat(verdicts...)...)
		})
	}
}

// auditPieces removes the stripes that it cannot read from job.
func (r *Round) auditPieces(job *dispersal.Audit) []audit.Verdict {
	if job.Stripes == 0 {
		return r.auditor.AddHeader(job.Header)
	}
	var verdicts []audit.Verdict
	buffer := getScratch(r.ChunksPerPiece * r.ChunkBytes)
	defer scratchPool.Put(buffer)
	for stripe := range job.Stripes.All() {
		piece := (*buffer)[:r.GetPieceSize(stripe)]
		reader, err := r.openPiece(update.ID{Participant: job.Header.Participant, PayloadHash: job.Header.PayloadHash}, stripe)
		if err == nil {
			_, err = reader.ReadAt(piece, 0)
		}
		if err != nil {
			job.Stripes &^= 1 << stripe
			continue
		}
		switch sums := fingerprint.ComputeSums(r.Layout, stripe, piece); {
		case sums.GetTerm() != reader.getClaimedFingerprint(),
			r.Layout.HasValueProof && update.ComputeValueDigest(r.Layout, stripe, piece, sums) != job.Header.ValueDigest:
			refusal := &audit.Refusal{Reason: audit.ReasonMalformed, Stripe: stripe}
			verdicts = append(verdicts, audit.Verdict{Header: job.Header, Refusal: refusal})
		default:
			verdicts = append(verdicts, r.auditor.AddPiece(job.Header, stripe, piece)...)
		}
	}
	return verdicts
}
