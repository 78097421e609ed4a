package audit

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/store"
)

// memoryRoundCount is the number of rounds from which the fingerprints in memory move to a file, and so what a restart reads.
const memoryRoundCount = 128

// acceptedFingerprints holds the fingerprints of all accepted updates. It derives from the certified tables alone,
// so it is the same at every node, whatever that node has audited or lost. Its files are a cache: the tables replace
// a damaged one, and the fingerprints stay in memory while a write fails.
type acceptedFingerprints struct {
	getTable   func(round uint64) (certificate.Table, error)
	fileSystem store.FS
	logger     *slog.Logger

	mutex    sync.Mutex
	isLoaded bool
	// files cover the rounds from 1 on without a gap. Each has more than twice the rounds of the next.
	files []*fingerprintFile
	// recent covers the following rounds up to lastRound, except for unreadRounds.
	recent       integerSet
	lastRound    uint64
	unreadRounds []uint64
	// nextWriteRound is the lastRound from which recent may move to a file.
	nextWriteRound uint64
	buffer         page
}

// contains reports whether an update with the given fingerprint was accepted before round.
func (p *acceptedFingerprints) contains(round uint64, value fingerprint.Fingerprint) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.loadFiles(round - 1); p.lastRound >= round {
		p.dropFiles(slices.IndexFunc(p.files, func(f *fingerprintFile) bool { return f.lastRound >= round }))
	}
	for {
		p.readTables(context.Background(), round-1)
		isFound := false
		damagedIndex := slices.IndexFunc(p.files, func(f *fingerprintFile) bool {
			isInFile, err := f.contains(value.Uint64(), &p.buffer)
			if isFound = isFound || isInFile; err != nil {
				p.logger.Warn("the replay index is damaged; reading the tables again", "error", err)
			}
			return err != nil
		})
		if damagedIndex < 0 {
			return isFound || p.recent.contains(value.Uint64())
		}
		p.dropFiles(damagedIndex)
		p.nextWriteRound = round // A disk that damages every file must not prolong the loop.
	}
}

// prepare does the slow part of the audits of round. It leaves out the last table, so that it does not disturb those of the round before.
func (p *acceptedFingerprints) prepare(ctx context.Context, round uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loadFiles(round - 1)
	if p.readTables(ctx, max(round, 2)-2); p.lastRound+2 <= round {
		p.storeRecent()
	}
}

// loadFiles opens, in its first call, the longest files that cover the rounds from 1 to at most lastRound. It deletes the others.
func (p *acceptedFingerprints) loadFiles(lastRound uint64) {
	if p.isLoaded || p.fileSystem == nil {
		return
	}
	p.isLoaded = true
	baseNames, _ := p.fileSystem.ReadDir(indexDirectory)
	var candidates []*fingerprintFile
	for _, baseName := range baseNames {
		if f := parseFingerprintFile(baseName); f != nil && f.lastRound <= lastRound {
			candidates = append(candidates, f)
		} else {
			_ = p.fileSystem.RemoveAll(indexDirectory + "/" + baseName) // The next start tries again.
		}
	}
	slices.SortFunc(candidates, func(a, b *fingerprintFile) int {
		return cmp.Or(cmp.Compare(a.firstRound, b.firstRound), cmp.Compare(b.lastRound, a.lastRound))
	})
	for _, f := range candidates {
		if f.firstRound == p.lastRound+1 && f.open(p.fileSystem) == nil {
			p.files, p.lastRound = append(p.files, f), f.lastRound
		} else {
			_ = p.fileSystem.RemoveAll(string(f.name))
		}
	}
}

func (p *acceptedFingerprints) getLastStoredRound() uint64 {
	if len(p.files) == 0 {
		return 0
	}
	return p.files[len(p.files)-1].lastRound
}

// dropFiles forgets recent, and deletes the files from index on unless that is negative.
func (p *acceptedFingerprints) dropFiles(index int) {
	if index >= 0 {
		for _, f := range p.files[index:] {
			f.file.Close()
			_ = p.fileSystem.RemoveAll(string(f.name)) // The next start tries again.
		}
		p.files = slices.Delete(p.files, index, len(p.files))
	}
	p.recent, p.lastRound, p.unreadRounds = integerSet{}, p.getLastStoredRound(), nil
}

// readTables also retries the unread rounds, which the node may have fetched again in the meantime.
func (p *acceptedFingerprints) readTables(ctx context.Context, lastRound uint64) {
	if p.lastRound >= lastRound {
		return
	}
	var lastError error
	addTable := func(round uint64) (isAdded bool) {
		table, err := p.getTable(round)
		if err != nil {
			lastError = err
			return false
		}
		var values []uint64
		for _, value := range table {
			if value.Kind == certificate.Accept {
				values = append(values, fingerprint.FromPayloadHash(value.PayloadHash).Uint64())
			}
		}
		p.recent.addAll(values)
		return true
	}
	p.unreadRounds = slices.DeleteFunc(p.unreadRounds, addTable)
	for p.lastRound < lastRound && ctx.Err() == nil {
		if p.lastRound++; !addTable(p.lastRound) {
			p.unreadRounds = append(p.unreadRounds, p.lastRound)
		}
		if p.lastRound < lastRound {
			p.storeRecent()
		}
	}
	if lastError != nil {
		p.logger.Warn("the replay check lacks the tables of some rounds", "count", len(p.unreadRounds), "error", lastError)
	}
}

// storeRecent merges recent with the last files into one, if it is due. It may lower lastRound.
func (p *acceptedFingerprints) storeRecent() {
	firstRound, firstIndex := p.getLastStoredRound()+1, len(p.files)
	if p.fileSystem == nil || p.lastRound+1 < firstRound+memoryRoundCount || p.lastRound < p.nextWriteRound || len(p.unreadRounds) > 0 {
		return
	}
	readValue, valueCount := newSliceReader(nil), int64(0)
	for _, run := range slices.Backward(p.recent.runs) {
		readValue, valueCount = mergeReaders(newSliceReader(run), readValue), valueCount+int64(len(run))
	}
	for ; firstIndex > 0 && p.files[firstIndex-1].getRoundCount() <= 2*(p.lastRound+1-firstRound); firstIndex-- {
		f := p.files[firstIndex-1]
		readValue, valueCount, firstRound = mergeReaders(f.newReader(), readValue), valueCount+f.valueCount, f.firstRound
	}
	merged := newFingerprintFile(firstRound, p.lastRound, valueCount)
	err := merged.write(p.fileSystem, readValue)
	if err != nil {
		p.logger.Warn("store the replay index", "error", err)
		p.nextWriteRound = p.lastRound + memoryRoundCount
	}
	if err == nil || errors.Is(err, errUnreadableSource) {
		p.dropFiles(firstIndex)
	}
	if err == nil {
		p.files, p.lastRound = append(p.files, merged), merged.lastRound
	}
}

func (p *acceptedFingerprints) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, f := range p.files {
		f.file.Close()
	}
}
