package aggregation

import "slices"

const (
	// A checkpoint download moves to a newer checkpoint until it has 1/retargetDivisor of a fragment. That covers
	// certificates that are still arriving, and a checkpoint that no peer has.
	retargetDivisor = 8
	// A node downloads minConcurrentFragments at a time, so that its link stays busy while it stores one, or as many as
	// have concurrentFragmentBytes.
	minConcurrentFragments  = 2
	concurrentFragmentBytes = 64 << 20
)

// partialCheckpoint is a model of which a Load has found some or all fragments missing.
type partialCheckpoint struct {
	source  Model
	missing []Blob
	// nextFragments are the first of missing, which the node downloads.
	nextFragments           []Blob
	storedBytes, totalBytes int64
}

func (m *Machine) newPartialCheckpoint(source Model, missingIndexes []int) partialCheckpoint {
	partial, missingBytes := partialCheckpoint{source: source}, int64(0)
	for index := range source.Fragments.Len() {
		fragment := source.GetCheckpoint(index)
		size := m.history.GetBlobSize(fragment)
		if partial.totalBytes += size; !slices.Contains(missingIndexes, index) {
			continue
		}
		partial.missing, missingBytes = append(partial.missing, fragment), missingBytes+size
		if len(partial.missing) <= minConcurrentFragments || missingBytes <= concurrentFragmentBytes {
			partial.nextFragments = partial.missing
		}
	}
	partial.storedBytes = partial.totalBytes - missingBytes
	return partial
}

// requireFragments downloads the next fragments of partial, and reports whether any of them is held.
func (m *Machine) requireFragments(partial *partialCheckpoint) (isAnyHeld bool) {
	for _, fragment := range partial.nextFragments {
		isAnyHeld = m.require(fragment, reasonCertified).isHeld() || isAnyHeld
	}
	return isAnyHeld
}

func (m *Machine) loadServedCheckpoint() {
	model, round := &m.model, RoundDownToCheckpoint(m.peerConfig, m.certifiedRound)
	state, resumed := &m.downloader, m.options.PartialCheckpointRound
	if model.Fragments == "" && resumed != 0 && resumed <= round && resumed+GetMaxCatchUpRounds(m.peerConfig) >= m.certifiedRound {
		round, state.receivedAt = resumed, m.now
	} else if model.Fragments != "" && m.isCheckpointAdvanced() {
		state.hasLease = model.Round > 0
		if m.isServed(model.Round) {
			round = model.Round
		}
	}
	if model.Fragments == "" || model.Round != round {
		statement, ok := m.readStatement(round)
		if !ok {
			return
		}
		model.Model, m.options.PartialCheckpointRound = NewModel(round, statement.GetFragmentHashes()), 0
		state.hasLease = round == resumed && round > 0
	}
	m.startLoad(round, model.Model)
}

// isCheckpointAdvanced reports whether the node has so much of the checkpoint that it loads that a newer one would take longer.
func (m *Machine) isCheckpointAdvanced() bool {
	partial := &m.model.partial
	return partial.source == m.model.Model && (partial.storedBytes > 0 || slices.ContainsFunc(partial.nextFragments, func(fragment Blob) bool {
		d := m.downloader.downloads[fragment]
		return d != nil && d.receivedCount*retargetDivisor > d.chunkCount
	}))
}

// loadRollback makes the target of the open round's rollback the model of that round.
func (m *Machine) loadRollback() {
	r := m.round
	if source, ok := m.readRollback(); ok {
		m.startLoad(r.number, source)
	}
}

// readRollback adds the fragments to the target of the open round's rollback, which names only the model hash.
func (m *Machine) readRollback() (Model, bool) {
	target := m.round.rollback
	statement, ok := m.readStatement(target.Round)
	return NewModel(target.Round, statement.GetFragmentHashes()), ok && statement.ModelHash == target.ModelHash
}

// startLoad makes source the model of round. It downloads fragments only after a Load has reported them missing.
func (m *Machine) startLoad(round uint64, source Model) {
	onFailure := m.model
	if onFailure.partial.source != source {
		onFailure.partial = partialCheckpoint{source: source}
	} else if len(onFailure.partial.missing) > 0 && !m.requireFragments(&onFailure.partial) {
		return
	}
	if m.checkOrArmTimer(m.model.retryAt) {
		m.ready.Load = &Load{Round: round, Source: source}
		onFailure.retryAt = m.now + m.timing.ScanInterval
		m.startWork(round, onFailure)
	}
}

// handleMissingFragments follows a Load that has failed with missing. The next one needs no delay if this one had an effect.
func (m *Machine) handleMissingFragments(missing *MissingFragmentsError) {
	model := &m.model
	if len(missing.Indexes) != len(model.partial.missing) {
		model.retryAt = 0
	}
	model.partial = m.newPartialCheckpoint(model.partial.source, missing.Indexes)
	m.releaseDownloads(func(d *download) bool { return slices.Contains(missing.Damaged, d.blob) })
	for _, resumed := range missing.Resumed {
		d := m.require(resumed.Blob, 0)
		for _, chunk := range resumed.Chunks {
			d.received.Add(chunk)
		}
		d.receivedCount, m.downloader.receivedAt = d.received.Count(), m.now
	}
}

// CheckpointProgress is the state of the download of a checkpoint. It is zero while the node downloads none.
type CheckpointProgress struct {
	Round uint64
	// ReceivedBytes includes the fragments that the node already stores.
	ReceivedBytes, TotalBytes int64
}

// GetCheckpointProgress returns the CheckpointProgress as of the last Ready.
func (m *Machine) GetCheckpointProgress() CheckpointProgress {
	partial := &m.model.partial
	if m.model.state == stateWorking {
		partial = &m.model.onFailure.partial
	}
	progress, isDownloading := CheckpointProgress{partial.source.Round, partial.storedBytes, partial.totalBytes}, false
	for _, fragment := range partial.nextFragments {
		if d := m.downloader.downloads[fragment]; d != nil {
			progress.ReceivedBytes, isDownloading = progress.ReceivedBytes+min(int64(d.receivedCount)*ChunkBytes, d.size), true
		}
	}
	if !isDownloading {
		return CheckpointProgress{}
	}
	return progress
}
