package modelstore

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

var retentionSeedCount = flag.Uint64("retention-seeds", 16, "number of seeds of TestRetentionMatchesTheNaiveModel")

// naiveHistory restates the rules of docs/internals/operations.md by counting single rounds. Both slices are indexed by round.
type naiveHistory struct {
	cycle              uint64
	isPaused, isLoaded []bool
}

func (h *naiveHistory) getLastRound() uint64 { return uint64(len(h.isPaused) - 1) }

// listWindow returns the rounds up to lastRound from the checkpoint that was 8 cycles old in the last multiple of pruneInterval.
func (h *naiveHistory) listWindow(lastRound, interval, pruneInterval uint64) (rounds []uint64) {
	for round := lastRound; ; round-- {
		rounds = append(rounds, round)
		if round == 0 || round+8*h.cycle <= lastRound/pruneInterval*pruneInterval && (round%interval == 0 || h.isLoaded[round]) {
			return rounds
		}
	}
}

// listWindows returns the recent rounds, and those before a pause that lasted in the last multiple of pruneInterval.
func (h *naiveHistory) listWindows(interval, pruneInterval uint64) []uint64 {
	rounds, round := h.listWindow(h.getLastRound(), interval, pruneInterval), h.getLastRound()/pruneInterval*pruneInterval
	if !h.isPaused[round] {
		return rounds
	}
	for h.isPaused[round] {
		round--
	}
	return append(rounds, h.listWindow(round, interval, pruneInterval)...)
}

// listOldCheckpoints returns the checkpoints that a full node keeps in any case.
func (h *naiveHistory) listOldCheckpoints() (rounds []uint64) {
	interval := 4 * h.cycle
	for checkpoint := interval; checkpoint <= h.getLastRound(); checkpoint += interval {
		age, unit, isOwnPause := uint64(0), interval, h.isPaused[checkpoint]
		for round := checkpoint + 1; round <= h.getLastRound()/interval*interval; round++ {
			if isOwnPause = isOwnPause && h.isPaused[round]; isOwnPause || !h.isPaused[round] {
				age++
			}
		}
		for checkpoint%(2*unit) == 0 {
			unit *= 2
		}
		if age < 4*unit {
			rounds = append(rounds, checkpoint)
		}
	}
	return rounds
}

// retentionLab is a node with the state that the naive model needs. Its testNode is nil during an outage.
type retentionLab struct {
	*testNode
	index int
	disk  *allocationFS
	pins  []uint64
	// firstRound is the round from which the node has followed every round.
	firstRound uint64
	// staleRounds are those whose models it had before it last loaded a checkpoint after an outage. They stay until it next prunes.
	staleRounds []uint64
	// spareCheckpointCounts has, for the last two checks, the checkpoints that the estimate has been raised by.
	spareCheckpointCounts []int
}

// retentionNetwork has a full node without faults, which is the peer of another full node and of a light node.
type retentionNetwork struct {
	t                      *testing.T
	random                 *rand.Rand
	run                    *testRun
	config                 *genesis.Config
	history                naiveHistory
	reference, full, light *retentionLab
	// isOldRelease says that a config which needs the upgrade still trains.
	isOldRelease bool
}

func newRetentionNetwork(t *testing.T, seed uint64, fragmentCount, version int) *retentionNetwork {
	if !genesis.RuleFragments.AppliesTo(version) {
		fragmentCount = 1
	}
	run := newTestRunOf([]genesis.Tensor{{Name: "weight", Shape: []int{32, 256}}}, 0, nil, func(settings *genesis.Settings) {
		if settings.ProtocolVersion, settings.Stripes = version, 2; fragmentCount > 1 {
			settings.FragmentCount = fragmentCount
		}
	})
	w := &retentionNetwork{
		t: t, random: rand.New(rand.NewPCG(seed, 54)), run: run, config: run.Config, isOldRelease: run.Config.NeedsUpgrade(),
		history:   naiveHistory{uint64(fragmentCount), []bool{false}, []bool{false}},
		reference: &retentionLab{index: 0}, full: &retentionLab{index: 1}, light: &retentionLab{index: 4},
	}
	for _, lab := range w.listLabs() {
		lab.disk = newAllocationFS(memoryfs.New())
		must(0, must(OpenFiles(lab.disk)).ImportInitialModel(run.Config, bytes.NewReader(run.initialFile)))
		w.startLab(lab)
	}
	return w
}

func (w *retentionNetwork) listLabs() []*retentionLab {
	return []*retentionLab{w.reference, w.full, w.light}
}

// startLab catches up as package aggregation does, and then leaves time for the backfill.
func (w *retentionNetwork) startLab(lab *retentionLab) {
	lastRound, isEmpty := w.history.getLastRound(), len(lab.disk.writtenBytes) == 0
	lab.testNode = w.run.startNode(w.t, lab.index, lab.disk, lastRound)
	if lab != w.reference {
		lab.peer.Store(w.reference.testNode)
	}
	if isEmpty || lab.round < aggregation.GetOldestServedCheckpoint(w.config, lastRound) {
		lab.firstRound = aggregation.RoundDownToCheckpoint(w.config, lastRound)
		lab.staleRounds = must(lab.ListModels())
		must(0, lab.loadModel(lab.firstRound, lab.firstRound))
		lab.finalizeRound(w.run.rounds[lab.firstRound])
	}
	lab.advanceTo(lastRound)
	time.Sleep(time.Hour)
	synctest.Wait()
}

func (w *retentionNetwork) stopLab(lab *retentionLab) {
	lab.stop()
	lab.testNode = nil
}

// newResults returns those of a round without updates, or random ones.
func (w *retentionNetwork) newResults(isPaused bool) (results [][]byte) {
	rules := newRules(w.config, w.history.getLastRound()+1)
	for stripe := range availability.GetStripeCount(w.config) {
		result := must(rules.AggregateStripe(stripe, nil, ""))
		if !isPaused {
			const headerBytes, blockBytes, unitGain = 16, 33, 1 << 16
			binary.LittleEndian.PutUint32(result[4:], 5)
			binary.LittleEndian.PutUint32(result[8:], unitGain)
			for index := range rules.Layout.GetBlockCount(stripe) * blockBytes {
				if result[headerBytes+index] = byte(1 + w.random.IntN(7)); index%blockBytes == 0 {
					result[headerBytes+index] = 128
				}
			}
		}
		results = append(results, result)
	}
	return results
}

// runRound finalizes a round at all running labs, and checks them. A rollback or a skip has a sourceRound.
func (w *retentionNetwork) runRound(amendment string, sourceRound *uint64) {
	isPaused := w.config.Settings.State == genesis.Paused || w.config.NeedsUpgrade() && !w.isOldRelease
	var round testRound
	if sourceRound != nil {
		round = w.run.newLoadedRound(*sourceRound)
	} else {
		round = w.run.newSteppedRound(w.config, w.newResults(isPaused))
	}
	round.amendment = amendment
	w.run.rounds = append(w.run.rounds, round)
	w.history.isPaused, w.history.isLoaded = append(w.history.isPaused, isPaused), append(w.history.isLoaded, sourceRound != nil)
	for _, lab := range w.listLabs() {
		if lab.testNode != nil {
			lab.advanceTo(round.Round)
			w.checkLab(lab)
		}
	}
	w.config = w.reference.chain.GetHead().Config
}

func (w *retentionNetwork) runCycles(maxCycleCount uint64) {
	for range w.random.Uint64N(maxCycleCount * w.history.cycle) {
		w.runRound("", nil)
	}
}

func (w *retentionNetwork) setState(state genesis.RunState) {
	amendment := fmt.Sprintf("[settings]\nstate = %q\n", state)
	if w.config.NeedsUpgrade() && !w.isOldRelease {
		amendment += fmt.Sprintf("protocol_version = %d\n", genesis.ProtocolVersion)
	}
	w.runRound(amendment, nil)
}

// pinModel has lab pin one of the reference's checkpoints, or one of its own models.
func (w *retentionNetwork) pinModel(lab *retentionLab) uint64 {
	rounds := append(must(w.reference.listCheckpoints()), must(lab.ListModels())...)
	round := rounds[w.random.IntN(len(rounds))]
	must(0, lab.Pin(lab.ctx, round))
	lab.pins = append(lab.pins, round)
	return round
}

func (w *retentionNetwork) runRandomAction() {
	lab := []*retentionLab{w.full, w.light}[w.random.IntN(2)]
	switch action := w.random.IntN(8); {
	case action < 3 && w.config.Settings.State == genesis.Running && !w.config.NeedsUpgrade():
		w.setState(genesis.Paused)
	case action < 2:
		w.setState(genesis.Running)
	case action == 3:
		target := w.pinModel(w.reference)
		w.runRound(fmt.Sprintf("[rollback]\nround = %d\nmodel_hash = %q\n", target, w.run.rounds[target].Hash), &target)
	case action == 4 && len(lab.pins) > 0:
		unpinned := lab.pins[0]
		must(0, lab.Unpin(unpinned))
		lab.pins = slices.DeleteFunc(lab.pins, func(round uint64) bool { return round == unpinned })
	case action == 4:
		w.pinModel(lab)
	case action == 5:
		w.stopLab(lab)
		w.runCycles(24)
		w.startLab(lab)
	case action == 6:
		w.stopLab(lab)
		lab.disk, lab.pins = newAllocationFS(memoryfs.New()), nil
		w.startLab(lab)
	case action == 7:
		w.runRound("", new(w.history.getLastRound()))
	}
	w.runCycles([]uint64{3, 12, 40}[w.random.IntN(3)])
}

// checkLab requires the models of the naive model, and at the reference no others. The other labs may keep more until they next prune.
func (w *retentionNetwork) checkLab(lab *retentionLab) {
	interval := lab.getCheckpointInterval(lab.round)
	expected, listed := w.history.listWindows(interval, 4*w.history.cycle), must(lab.ListModels())
	oldCount := len(slices.DeleteFunc(w.history.listOldCheckpoints(), func(round uint64) bool { return slices.Contains(expected, round) }))
	w.checkDiskBytes(lab, w.history.listWindows(interval, interval), oldCount)
	if lab == w.light {
		expected = slices.DeleteFunc(expected, func(round uint64) bool { return round < lab.firstRound })
	} else {
		expected = append(append(expected, 0), w.history.listOldCheckpoints()...)
	}
	expected = slices.Compact(slices.Sorted(slices.Values(append(expected, lab.pins...))))
	isMissing := func(round uint64) bool { return !slices.Contains(listed, round) }
	if slices.ContainsFunc(expected, isMissing) || lab == w.reference && len(listed) != len(expected) {
		w.t.Fatalf("in round %d with pauses %v, lab %d lists\n%v, expected\n%v", lab.round, must(lab.history.listPauses(lab.round)), lab.index, listed, expected)
	}
	if w.random.Uint64N(w.history.cycle) == 0 {
		lab.requireModels(listed[w.random.IntN(len(listed))])
	}
}

// checkDiskBytes compares the peak since the last call with the estimate, to which each pin and each rollback or skip after the second adds a checkpoint.
func (w *retentionNetwork) checkDiskBytes(lab *retentionLab, windowRounds []uint64, oldCount int) {
	interval := int64(lab.getCheckpointInterval(lab.round) / w.history.cycle)
	if lab.round <= lab.firstRound+uint64(interval)*w.history.cycle {
		windowRounds = append(windowRounds, lab.staleRounds...)
	}
	spareCount, loadCount := len(lab.pins), 0
	for round, isLoaded := range w.history.isLoaded {
		if isLoaded && slices.Contains(windowRounds, uint64(round)) {
			loadCount++
		}
	}
	spareCount += max(loadCount, 1) - 2 // The space of an absent second one must stay unused.
	if lab != w.light {
		spareCount += oldCount
	}
	// The peak may precede the last pruning.
	lab.spareCheckpointCounts = append(lab.spareCheckpointCounts[max(len(lab.spareCheckpointCounts)-1, 0):], spareCount)
	var limit allocation
	for round := range uint64(8+2*interval) * w.history.cycle {
		limit.aggregateBytes += GetAggregateSize(w.config, w.config.FirstRound+round)
	}
	// The aggregates of a small model are so large that their reserve would hide a surplus checkpoint. A download has receipts.
	limit.fragmentBytes = countMaxDiskBytes(w.config, interval, slices.Max(lab.spareCheckpointCounts)) - limit.aggregateBytes + int64(32*w.history.cycle)
	if peak := lab.disk.takePeak(); peak.fragmentBytes > limit.fragmentBytes || peak.aggregateBytes > limit.aggregateBytes {
		w.t.Fatalf("in round %d lab %d has had %+v, expected at most %+v; a checkpoint has %d bytes, and the files are %v", lab.round, lab.index,
			peak, limit, model.GetCheckpointSize(w.config, 1), must(lab.files.listFiles(Checkpoint, Latest, Pinned)))
	}
}

// Even seeds start under the previous protocol version, and upgrade with or without a pause.
func TestRetentionMatchesTheNaiveModel(t *testing.T) {
	for seed := range *retentionSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testing.Short() && seed >= 4 {
				t.Skip("slow test")
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newRetentionNetwork(t, seed, int(seed/2%8+1), genesis.ProtocolVersion-1+int(seed%2))
				if w.runCycles(40); w.isOldRelease && w.random.IntN(2) == 0 {
					w.setState(genesis.Paused)
				}
				w.isOldRelease = false
				w.runCycles(40)
				for range 12 {
					w.runRandomAction()
				}
			})
		})
	}
}
