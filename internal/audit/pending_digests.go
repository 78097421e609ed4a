package audit

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// pendingLogName has one record per pendingSample, and one per pendingDigest, with big-endian integers:
	//
	//	version (1) | round (8) | participant (4) | payload hash (32) | width (1) | value (8)
	pendingLogName = "pending.log"
	// maxPendingLogBytes is the size from which the log is deleted. Creating one in every round would cost two more fsyncs.
	maxPendingLogBytes = 1 << 20
)

// pendingDigest is the digest of a measured update whose round has no known table.
type pendingDigest struct {
	round       uint64
	participant genesis.Participant
	payloadHash signing.Hash
	// width is that of a value for signDigests, and 0 in one for averagedDigests.
	width codec.Width
	value uint64
}

// pendingDigests is the write-ahead log of signDigests, averagedDigests and the history, because a node that restarts after a decision
// does not audit its round again. Auditor.mutex guards it.
type pendingDigests struct {
	digestLog
	digests []pendingDigest
	// samples are those of one round.
	samples []pendingSample
}

// loadLastRound adds the stored digests and samples of the newest round. Round.SaveDigests has committed those of earlier ones.
func (p *pendingDigests) loadLastRound() error {
	var digests []pendingDigest
	var lastRound uint64
	err := p.replayRecords(func(record []byte) error {
		if len(record) > 0 && record[0] == sampleRecordVersion {
			pending, err := decodePendingSample(record)
			if err == nil {
				p.insertSample(pending)
			}
			return err
		}
		reader := wire.NewReader(record)
		reader.Version(historyVersion)
		digest := pendingDigest{round: reader.Uint64(), participant: genesis.Participant(reader.Uint32())}
		reader.Fill(digest.payloadHash[:])
		digest.width, digest.value = codec.Width(reader.Uint8()), reader.Uint64()
		digests, lastRound = append(digests, digest), max(lastRound, digest.round)
		return reader.Finish()
	})
	if err != nil {
		return fmt.Errorf("read the pending audit digests: %w", err)
	}
	p.digests = append(p.digests, slices.DeleteFunc(digests, func(digest pendingDigest) bool { return digest.round < lastRound })...)
	return nil
}

func (p *pendingDigests) addDigest(digest pendingDigest) {
	if !slices.Contains(p.digests, digest) {
		record := signing.Message{historyVersion}.Uint64(digest.round).Uint32(uint32(digest.participant)).Hash(digest.payloadHash)
		p.digests, p.unsaved = append(p.digests, digest), append(p.unsaved, record.Uint8(uint8(digest.width)).Uint64(digest.value))
	}
}

// removeLargeLog requires that all committed digests and the sketches are durable.
func (p *pendingDigests) removeLargeLog() error {
	if len(p.digests) > 0 {
		return nil
	}
	if p.unsaved = nil; p.log == nil || p.log.Size() < maxPendingLogBytes {
		return nil
	}
	return errors.Join(closeLog(&p.log), p.options.FS.RemoveAll(path.Join(p.options.Directory, p.name)))
}

// SaveDigests makes the digests and the samples of the measured updates durable. The caller releases no approval before it has returned.
func (r *Round) SaveDigests() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	r.addPendingSamples()
	r.addPendingDigests()
	if err := r.auditor.saveCommittedDigests(); err != nil {
		return err
	}
	return r.auditor.pendingDigests.saveRecords()
}

// addPendingDigests requires r.mutex and Auditor.mutex.
func (r *Round) addPendingDigests() {
	pending := &r.auditor.pendingDigests
	for _, e := range r.measured[r.pendingCount:] {
		if e.getFingerprint() == (fingerprint.Fingerprint{}) && e.auditStripeSquareSum == 0 && e.digest != 0 {
			pending.addDigest(pendingDigest{r.number, e.header.Participant, e.header.PayloadHash, 0, e.digest})
		}
		// Honest updates can have the same signs in a few blocks. Under protocol version 3 a node may return to release
		// 0.3.0, which cannot read a sign record.
		if e.nonzeroBlockCount >= minSampleBlockCount && r.config.Settings.Has(genesis.RuleClaims) {
			pending.addDigest(pendingDigest{r.number, e.header.Participant, e.header.PayloadHash, r.layout.Width, r.computeSignDigest(e)})
		}
	}
	r.pendingCount = len(r.measured)
}

// commitDigests removes the pending digests of round, and adds those that table accepts to the history. It requires a.mutex.
func (a *Auditor) commitDigests(round uint64, table certificate.Table) {
	valuesByWidth := map[codec.Width][]uint64{}
	a.pendingDigests.digests = slices.DeleteFunc(a.pendingDigests.digests, func(digest pendingDigest) bool {
		accept := certificate.Value{Kind: certificate.Accept, PayloadHash: digest.payloadHash}
		if digest.round == round && int(digest.participant) < len(table) && table[digest.participant] == accept {
			valuesByWidth[digest.width] = append(valuesByWidth[digest.width], digest.value)
		}
		return digest.round == round
	})
	for width, values := range valuesByWidth {
		if width == 0 {
			a.averagedDigests.addRound(round, values)
		} else {
			a.signDigests.addRound(width, values)
		}
	}
}

// commitDigestsBefore commits the rounds before round that have ended without Round.Close. It requires a.mutex.
func (a *Auditor) commitDigestsBefore(round uint64) {
	var previousRound uint64
	for _, digest := range slices.Clone(a.pendingDigests.digests) {
		if digest.round < round && digest.round != previousRound {
			// The next round retries a table that the archive has to fetch again.
			if table, err := a.acceptedFingerprints.getTable(digest.round); err == nil {
				a.commitDigests(digest.round, table)
			}
		}
		previousRound = digest.round
	}
}

func (a *Auditor) saveCommittedDigests() error {
	return errors.Join(a.averagedDigests.saveRecords(), a.signDigests.saveRecords())
}
