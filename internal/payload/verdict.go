package payload

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// maxAuditWorkers bounds the goroutines that audit pieces. Each holds one piece in memory.
const maxAuditWorkers = 8

type auditTask struct {
	update      *update
	stripeIndex int
}

// FlushAudit makes the audit decide the updates that still wait for earlier ones. Call it shortly
// before the grace period ends.
func (r *Round) FlushAudit() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFull() && !r.isClosed() {
		r.recordVerdicts(r.options.Audit.Flush())
	}
}

// holdStripes starts to fetch, audit and endorse stripes of u.
func (r *Round) holdStripes(u *update, stripes availability.StripeSet) {
	if !u.isRefused {
		u.heldStripes |= stripes
		r.addNeededChunks(u, r.geometry.getChunks(stripes))
		r.queueAudits(u)
	}
}

// queueAudits passes the held pieces of u that are complete to the audit workers.
func (r *Round) queueAudits(u *update) {
	for stripeIndex := range (u.heldStripes &^ u.auditedStripes).All() {
		if r.geometry.getPieceChunks(stripeIndex)&^u.stored == 0 {
			u.auditedStripes = u.auditedStripes.With(stripeIndex)
			r.auditQueue = append(r.auditQueue, auditTask{u, stripeIndex})
		}
	}
	if r.auditWorkerCount < min(len(r.auditQueue), r.auditWorkerLimit) {
		r.auditWorkerCount++
		r.startGoroutine(r.auditPieces)
	}
}

// auditPieces works until the queue is empty.
func (r *Round) auditPieces() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	buffer, _ := r.pieceBuffers.Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, r.geometry.chunksPerPiece*r.geometry.chunkBytes))
	}
	defer r.pieceBuffers.Put(buffer)
	for len(r.auditQueue) > 0 && !r.isClosed() {
		task := r.auditQueue[0]
		r.auditQueue = r.auditQueue[1:]
		r.mutex.Unlock()
		piece := (*buffer)[:r.geometry.pieceSizes[task.stripeIndex]]
		var verdicts []audit.Verdict
		_, err := pieceReader{r, task.update, task.stripeIndex}.ReadAt(piece, 0)
		if err == nil {
			verdicts = r.options.Audit.AddPiece(time.Now(), *task.update.header, task.stripeIndex, piece)
		}
		r.mutex.Lock()
		if err != nil {
			r.reportFailure(err)
		}
		r.recordVerdicts(verdicts)
	}
	r.auditWorkerCount--
}

func (r *Round) recordVerdicts(verdicts []audit.Verdict) {
	for _, audited := range verdicts {
		verdict := Verdict{Header: audited.Header, Refusal: audited.Refusal}
		u := r.updates[updateKey{audited.Header.Participant, audited.Header.PayloadHash}]
		if u.isRefused {
			continue
		}
		if audited.Refusal != nil {
			u.isRefused = true
			if !u.isAccepted {
				u.needed = 0
			}
		} else {
			verdict.Stripes = audited.Stripes
		}
		r.emitVerdict(verdict)
	}
}

// emitVerdict outputs a verdict once the chunks stored so far are durable.
func (r *Round) emitVerdict(verdict Verdict) {
	r.unsyncedVerdicts = append(r.unsyncedVerdicts, verdict)
	if !r.isSyncing {
		r.isSyncing = true
		r.startGoroutine(r.syncVerdicts)
	}
}

// syncVerdicts shares one fsync among all waiting verdicts, at most once per flush interval.
func (r *Round) syncVerdicts() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.unsyncedVerdicts) > 0 && !r.isClosed() {
		verdicts := r.unsyncedVerdicts
		r.unsyncedVerdicts = nil
		r.mutex.Unlock()
		nextSync := time.After(r.timeouts.flush)
		err := r.file.syncFrames()
		verdicts = r.applyVerdictHook(verdicts)
		r.mutex.Lock()
		if err != nil {
			r.reportFailure(err)
		} else if r.output.Err == nil {
			r.output.Verdicts = append(r.output.Verdicts, verdicts...)
			r.options.Notify()
		}
		r.mutex.Unlock()
		select {
		case <-nextSync:
		case <-r.ctx.Done():
		}
		r.mutex.Lock()
	}
	r.isSyncing = false
}

func (r *Round) applyVerdictHook(verdicts []Verdict) []Verdict {
	override := r.service.options.Hooks.OverrideVerdict
	if override == nil {
		return verdicts
	}
	var kept []Verdict
	for _, verdict := range verdicts {
		if verdict, ok := override(verdict); ok {
			kept = append(kept, verdict)
		}
	}
	return kept
}
