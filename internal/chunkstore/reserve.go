package chunkstore

// reserveStepBytes bounds the time for which a reservation delays the first segment. It also sets the size of the page
// cache's folios, and ext4 visits every block of a folio for each write to it.
const reserveStepBytes = 256 << 10

// Reserve extends the chunk file to about segmentCount slots in the background, until the first segment is stored.
// That moves the cost of allocating its pages and blocks from a node's first transfer into the idle time before it.
//
// Nothing relies on the space: a segment counts only once it is synced. A copy-on-write file system would allocate it
// again, so there Reserve does nothing.
func (r *Round) Reserve(segmentCount int) {
	f := r.file
	if file, isKnown := f.File.(interface{ IsCopyOnWrite() bool }); isKnown && file.IsCopyOnWrite() {
		return
	}
	f.reservedCount = int64(segmentCount)
	size, err := f.Size()
	end := f.reservedCount*int64(f.slotBytes) - reserveStepBytes
	if err != nil || size >= end {
		return
	}
	r.users.Go(func() {
		zeros := make([]byte, reserveStepBytes)
		for size < end && r.ctx.Err() == nil && f.writeIfUnused(zeros, size) {
			size += reserveStepBytes
		}
		r.reportFailure(r.syncWrites(f.writeCount.Add(1)))
	})
}

// writeIfUnused reports whether it wrote data. An error is no disk failure, because the round may need less space.
func (f *chunkFile) writeIfUnused(data []byte, offset int64) bool {
	f.writeLock <- struct{}{}
	defer func() { <-f.writeLock }()
	if f.slotCount.Load() > 0 {
		return false
	}
	_, err := f.WriteAt(data, offset)
	return err == nil
}
