package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

var recoverySeedCount = flag.Int("recovery-seeds", len(recoveryKinds), "the number of networks in TestRandomRecoveries")

const (
	recoveryPeriod = 10 * time.Second
	maxLostRounds  = 5
)

var recoveryKinds = []string{
	"shutdown", "crash", "backup", "snapshot", "empty", "initialized", "simultaneous clone", "later clone", "frozen",
}

// Each seed fails up to f full nodes and up to two light nodes, the first in a way that cycles through recoveryKinds.
// They may be cut off, with other full nodes, before and after they return. No operator passes a flag.
func TestRandomRecoveries(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for seed := range *recoverySeedCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		fullNodeCount := []int{4, 4, 4, 7, 7, 7, 7, 10, 10, 19}[random.IntN(10)]
		options := nodetest.Options{
			Labs: fullNodeCount + 2, FullNodes: fullNodeCount, Period: recoveryPeriod, Timeout: 40 * recoveryPeriod,
			Link: link.Profile{RoundTrip: time.Duration(2+random.IntN(200)) * time.Millisecond},
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				ctx, cancel := context.WithCancel(w.Context)
				run := &recoveryRun{Network: w, ctx: ctx, random: random}
				defer run.clients.Wait()
				defer cancel()
				run.execute(recoveryKinds[seed%len(recoveryKinds)])
			})
		})
	}
}

type recoveryRun struct {
	*nodetest.Network
	ctx     context.Context
	random  *rand.Rand
	clients sync.WaitGroup
	// reference is a full node that never fails.
	reference *node.Node
	processes map[*nodetest.Lab]*process
}

// process is the clients' view of one start of a node.
type process struct {
	*node.Node
	// minRound is the network's last finalized round when the process started or woke.
	minRound atomic.Uint64
	isFrozen atomic.Bool
}

type victim struct {
	kind      string
	lab, twin *nodetest.Lab
	oldDisk   *memoryfs.FS
}

func (r *recoveryRun) execute(firstKind string) {
	victims, minority := r.chooseVictims(firstKind)
	r.processes = map[*nodetest.Lab]*process{}
	for _, lab := range r.Labs {
		r.startProcess(lab)
	}
	r.sleepUpTo(2 * recoveryPeriod)
	for _, v := range victims {
		r.copyDisk(v)
	}
	// A snapshot is most dangerous in its own round, while only a cut-off node holds what the original has signed.
	isWorstCase := firstKind == "snapshot" && r.random.IntN(2) == 0
	choose := func(count int) int {
		if isWorstCase {
			return 0
		}
		return r.random.IntN(count)
	}
	heal := r.partitionIf(choose(3) < 2, minority)
	r.sleepUpTo([]time.Duration{recoveryPeriod / 2, 3 * recoveryPeriod}[choose(2)])
	for _, v := range victims {
		r.failVictim(v)
	}
	r.sleepUpTo([]time.Duration{time.Second, 2 * recoveryPeriod}[choose(2)])
	// The victims return on either side.
	healAgain := r.partitionIf(choose(3) < 2, minority[len(victims)*(1-choose(2)):])
	heal()
	for _, v := range victims {
		r.restartVictim(v)
	}
	r.sleepUpTo(2 * recoveryPeriod)
	healAgain()
	firstRound := r.reference.GetStatus().DecidedRound + 1
	time.Sleep(recoveryPeriod * 3 / 2)
	r.sleepUpTo(2 * recoveryPeriod)
	for _, v := range victims {
		r.thawVictim(v)
	}
	lastRound := max(firstRound+maxLostRounds+1, r.reference.GetStatus().Round+2)
	r.WaitUntil("the network continues", func() bool { return r.reference.GetStatus().FinalizedRound >= lastRound })
	for _, v := range victims {
		r.checkVictim(v, firstRound, lastRound)
	}
}

// chooseVictims also returns the victims' labs followed by other full nodes, at most f full nodes in all. It spares lab 0.
func (r *recoveryRun) chooseVictims(firstKind string) (victims []*victim, minority []*nodetest.Lab) {
	fullNodeCount, faultBound := len(r.Config.FullNodes), r.Config.FaultBound()
	for _, index := range r.random.Perm(fullNodeCount - 1)[:faultBound] {
		minority = append(minority, r.Labs[1+index])
	}
	minority = append(minority, r.Labs[fullNodeCount:]...)
	r.random.Shuffle(len(minority), func(i, j int) { minority[i], minority[j] = minority[j], minority[i] })
	for _, lab := range minority[:1+r.random.IntN(len(minority))] {
		victims = append(victims, &victim{kind: recoveryKinds[r.random.IntN(len(recoveryKinds))], lab: lab, twin: lab.Clone()})
	}
	victims[0].kind = firstKind
	return victims, minority
}

func (r *recoveryRun) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(r.random.Int64N(int64(limit))))
}

func (r *recoveryRun) partitionIf(isPartitioned bool, side []*nodetest.Lab) (heal func()) {
	if !isPartitioned {
		return func() {}
	}
	return r.Partition(side...)
}

func (r *recoveryRun) copyDisk(v *victim) {
	if v.kind == "backup" {
		v.lab.Stop()
		defer r.startProcess(v.lab)
	}
	v.oldDisk = v.lab.Disk.CrashClone(nil)
}

func (r *recoveryRun) failVictim(v *victim) {
	switch v.kind {
	case "later clone":
	case "frozen":
		r.processes[v.lab].isFrozen.Store(true)
		v.lab.Freeze()
	case "shutdown", "simultaneous clone":
		v.lab.Stop()
	default:
		r.Require(v.lab.Kill())
	}
}

func (r *recoveryRun) restartVictim(v *victim) {
	switch v.kind {
	case "backup", "snapshot":
		v.lab.Disk = v.oldDisk
	case "empty":
		v.lab.Disk = memoryfs.New()
	case "initialized":
		v.lab.Disk = v.twin.Disk
	case "simultaneous clone", "later clone":
		v.twin.Disk, v.twin.Address = v.lab.Disk.CrashClone(nil), nodetest.FormatAddress(100+v.lab.Index)
		r.startProcess(v.twin)
	case "frozen":
		v.twin.Disk = []*memoryfs.FS{memoryfs.New(), v.oldDisk}[r.random.IntN(2)]
		r.startProcess(v.twin)
	}
	if v.lab.Node == nil {
		r.startProcess(v.lab)
	}
}

func (r *recoveryRun) thawVictim(v *victim) {
	if p := r.processes[v.lab]; p.isFrozen.Load() {
		p.minRound.Store(r.reference.GetStatus().FinalizedRound)
		p.isFrozen.Store(false)
		r.checkStatus(p, p.minRound.Load())
		v.lab.Thaw()
	}
}

func (r *recoveryRun) checkVictim(v *victim, firstRound, lastRound uint64) {
	var outcomes []certificate.Kind
	for round := firstRound; round <= lastRound; round++ {
		outcomes = append(outcomes, nodetest.Must(r.reference.GetRound(round)).Decision.Table[v.lab.Index].Kind)
	}
	lostCount := len(slices.DeleteFunc(slices.Clone(outcomes), func(kind certificate.Kind) bool { return kind == certificate.Accept }))
	r.T.Logf("recovery %q of lab %d among %d full nodes lost %d rounds", v.kind, v.lab.Index, len(r.Config.FullNodes), lostCount)
	if lostCount > maxLostRounds || outcomes[len(outcomes)-1] != certificate.Accept {
		r.T.Errorf("the outcomes of lab %d from round %d on are %v", v.lab.Index, firstRound, outcomes)
	}
	if v.twin.Node != nil {
		requireOneStopped(r.Network, v.lab, v.twin)
	}
}

// requireOneStopped requires that exactly one of two processes with one key has exited, and returns the other.
func requireOneStopped(w *nodetest.Network, first, second *nodetest.Lab) *nodetest.Lab {
	w.T.Helper()
	select {
	case <-first.Done():
		first, second = second, first
	case <-second.Done():
	default:
		w.T.Fatalf("both processes of lab %d are running", first.Index)
	}
	w.RequireErrorIs(second.Kill(), signer.ErrKeyInUse)
	return first
}

func (r *recoveryRun) startProcess(lab *nodetest.Lab) {
	lab.Start()
	if lab.Index == 0 {
		r.reference = lab.Node
	}
	p, random := &process{Node: lab.Node}, rand.New(rand.NewPCG(r.random.Uint64(), 0))
	p.minRound.Store(r.reference.GetStatus().FinalizedRound)
	r.processes[lab] = p
	r.repeatRequest(p, 500*time.Millisecond, r.newTrainer(lab, p, random))
	// A node that is cut off while it runs notices that when the next certificate is overdue.
	const pollInterval = 250 * time.Millisecond
	history := make([]uint64, (timing.New(r.Config).CertificateTimeout()+2*time.Second)/pollInterval)
	r.repeatRequest(p, pollInterval, func() {
		history = append(history[1:], r.reference.GetStatus().FinalizedRound)
		r.checkStatus(p, max(p.minRound.Load(), history[0]))
	})
	r.repeatRequest(p, recoveryPeriod*3/2, func() {
		if expected := r.reference.GetStatus().FinalizedRound; p.ConfirmCurrent(r.ctx) == nil && p.GetStatus().FinalizedRound < expected {
			r.T.Errorf("lab %d confirms %+v after round %d was finalized", lab.Index, p.GetStatus(), expected)
		}
	})
}

func (r *recoveryRun) repeatRequest(p *process, interval time.Duration, request func()) {
	r.clients.Go(func() {
		for isRunning := true; isRunning; isRunning = parallel.Sleep(r.ctx, interval) {
			select {
			case <-p.Done():
				return
			default:
			}
			if !p.isFrozen.Load() {
				request()
			}
		}
	})
}

func (r *recoveryRun) checkStatus(p *process, minRound uint64) {
	if status := p.GetStatus(); presentsAsLatest(status) && status.FinalizedRound < minRound {
		r.T.Errorf("stale status %+v after round %d was finalized", status, minRound)
	}
}

// newTrainer returns a step that sends another update each time until one is taken, so that any second signature conflicts.
func (r *recoveryRun) newTrainer(lab *nodetest.Lab, p *process, random *rand.Rand) func() {
	var round uint64
	var publishTime time.Time
	return func() {
		status := p.GetStatus()
		if round != 0 && round != status.Round {
			publishTime = time.Now().Add(time.Duration(random.Int64N(int64(recoveryPeriod / 4))))
		}
		if round = status.Round; status.Published || time.Now().Before(publishTime) {
			return
		}
		decidedRound, ownDecidedRound := r.reference.GetStatus().DecidedRound, p.GetStatus().DecidedRound
		header, err := p.Publish(r.ctx, round, lab.BuildUpdate(round, uint64(random.Uint32())))
		if err == nil && ownDecidedRound < round && round <= decidedRound {
			// A cut-off light node queues the update, and must report it as late once it has the table.
			if err = p.WaitForDecision(r.ctx, round); err == nil {
				_, err = p.GetUpdateState(header)
			}
		}
		if err == nil && round <= decidedRound || errors.Is(err, node.ErrInvalidUpdate) {
			r.T.Errorf("lab %d answers an update of round %d with error %v after round %d was decided", lab.Index, round, err, decidedRound)
		}
	}
}
