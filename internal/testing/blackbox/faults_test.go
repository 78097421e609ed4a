package blackbox

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// faultInjector applies one fault at a time. Each ends with all nodes running and connected.
type faultInjector struct {
	*network
	random *rand.Rand
}

type fault struct {
	name   string
	inject func(faultInjector)
	// needsRecovery keeps the fault from overlapping an abstention, which could exceed f for good.
	needsRecovery bool
}

var faults = []fault{
	{"kill and restart", faultInjector.killRepeatedly, false},
	{"kill all, restart without a network", faultInjector.killAll, false},
	{"partition", faultInjector.partition, false},
	{"pause", faultInjector.pause, false},
	{"empty disk", func(f faultInjector) { f.replaceDisk(false) }, true},
	{"old disk", func(f faultInjector) { f.replaceDisk(true) }, true},
	{"roster change", faultInjector.changeRoster, true},
}

func (f faultInjector) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(f.random.Int64N(int64(limit))))
}

// shuffleLabs returns the members in random order.
func (f faultInjector) shuffleLabs() []int {
	return slices.DeleteFunc(f.random.Perm(len(f.clients)), func(lab int) bool { return f.clients[lab].isRetired.Load() })
}

func (f faultInjector) waitForStatus(lab int) (s status) {
	f.waitUntil(fmt.Sprint("the status of lab ", lab), func() bool {
		s = f.getStatus(lab)
		return s.Round > 0
	})
	return s
}

func (f faultInjector) killRepeatedly() {
	for range 8 {
		lab := f.shuffleLabs()[0]
		f.processes[lab].stopProcess([]os.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[f.random.IntN(3)])
		f.sleepUpTo(200 * time.Millisecond)
		f.startNode(lab)
		f.sleepUpTo(500 * time.Millisecond)
	}
}

// killAll restarts one node before the others, so that it can answer only from its own disk.
func (f faultInjector) killAll() {
	labs := f.shuffleLabs()
	for _, lab := range labs {
		f.processes[lab].isStopping.Store(true)
		mustSucceed(f.t, f.processes[lab].Kill())
	}
	for index, lab := range labs {
		<-f.processes[lab].exited
		if f.startNode(lab); index == 0 {
			f.waitForStatus(lab)
			time.Sleep(300 * time.Millisecond)
		}
	}
}

func (f faultInjector) pause() {
	labs := f.shuffleLabs()[:1+f.random.IntN(3)]
	f.sleepUpTo(2 * roundPeriod)
	for _, lab := range labs {
		mustSucceed(f.t, f.processes[lab].Signal(syscall.SIGSTOP))
	}
	start := time.Now()
	f.sleepUpTo(2 * roundPeriod)
	for _, lab := range labs {
		if time.Since(start) > roundPeriod {
			f.record.resumptions = append(f.record.resumptions, resumption{lab, time.Now()})
		}
		mustSucceed(f.t, f.processes[lab].Signal(syscall.SIGCONT))
	}
}

// partition cuts off at most half of the full nodes, and some light nodes.
func (f faultInjector) partition() {
	var cut isolation
	var mask uint64
	remaining := 1 + f.random.IntN(len(f.fullLabs)/2)
	for _, lab := range f.shuffleLabs() {
		if remaining > 0 {
			cut.labs, mask = append(cut.labs, lab), mask|1<<lab
		}
		if slices.Contains(f.fullLabs, lab) {
			remaining--
		}
	}
	f.isResetting.Store(f.random.IntN(2) == 0)
	f.sideMask.Store(mask)
	for _, lab := range f.shuffleLabs() {
		cut.round = max(cut.round, f.waitForStatus(lab).Round)
	}
	time.Sleep(2 * roundPeriod)
	f.sleepUpTo(roundPeriod)
	cut.end = time.Now()
	f.sideMask.Store(0)
	f.record.isolations = append(f.record.isolations, cut)
}

// replaceDisk restarts one node with an empty data directory or an earlier copy.
func (f faultInjector) replaceDisk(isOld bool) {
	lab := f.shuffleLabs()[0]
	var flags []string
	if isOld {
		f.backUpDisk(lab)
		f.sleepUpTo(2 * roundPeriod)
		if f.random.IntN(2) == 0 {
			flags = []string{"--restored"}
		} else {
			f.record.undeclaredCopies = append(f.record.undeclaredCopies, lab)
		}
	} else {
		mustSucceed(f.t, os.Mkdir(f.getPath(lab, "backup"), 0o700))
	}
	f.restoreDisk(lab, flags...)
}

// backUpDisk copies the data directory of a killed node, and restarts the node.
func (f faultInjector) backUpDisk(lab int) {
	f.processes[lab].stopProcess(syscall.SIGKILL)
	mustSucceed(f.t, os.CopyFS(f.getPath(lab, "backup"), os.DirFS(f.getPath(lab, "data"))))
	f.startNode(lab)
}

func (f faultInjector) restoreDisk(lab int, flags ...string) {
	data, backup := f.getPath(lab, "data"), f.getPath(lab, "backup")
	f.processes[lab].stopProcess(syscall.SIGKILL)
	f.clients[lab].diskGeneration.Add(1)
	mustSucceed(f.t, os.RemoveAll(data))
	mustSucceed(f.t, os.Rename(backup, data))
	f.startNode(lab, flags...)
	f.waitForStatus(lab)
}

// changeRoster adds the joiner, or else promotes, demotes or removes a lab. It also
// changes the stripe count, and kills a node while the change takes effect.
func (f faultInjector) changeRoster() {
	approvers, lab := slices.Clone(f.fullLabs), f.shuffleLabs()[0]
	joiner, isRemoved := len(f.clients)-1, false
	var change string
	switch index := slices.Index(f.fullLabs, lab); {
	case f.clients[joiner].isRetired.Load():
		change, f.fullLabs = fmt.Sprintf("--add=%d.toml", joiner), append(f.fullLabs, joiner)
	case index < 0:
		change, f.fullLabs = fmt.Sprintf("--promote=%d=%s", lab, f.addresses[lab]), append(f.fullLabs, lab)
	case len(f.fullLabs) == 4:
		return
	case lab != joiner && f.random.IntN(3) == 0:
		change, f.fullLabs, isRemoved = fmt.Sprint("--remove=", lab), slices.Delete(f.fullLabs, index, index+1), true
	default:
		change, f.fullLabs = fmt.Sprint("--demote=", lab), slices.Delete(f.fullLabs, index, index+1)
	}
	f.t.Log(change)
	stripeCount := 1 + f.random.IntN(5)
	if *hasDrawnHolders {
		stripeCount += drawnStripeCount - 1
	}
	f.approveChange(approvers, change, fmt.Sprint("--set=stripes=", stripeCount))
	f.clients[joiner].isRetired.Store(false)
	f.clients[lab].isRetired.Store(isRemoved)
	f.killDuringChange()
}

func (f faultInjector) killDuringChange() {
	round := f.getFinalizedRound()
	f.sleepUpTo(time.Second)
	victim := f.shuffleLabs()[0]
	f.processes[victim].stopProcess(syscall.SIGKILL)
	f.startNode(victim)
	f.waitForRecovery(round + 4)
}

func selectQuorum(fullLabs []int) []int { return fullLabs[:2*len(fullLabs)/3+1] }

// approveChange has a quorum of fullLabs approve the change that flags describe.
func (n *network) approveChange(fullLabs []int, flags ...string) {
	output, err := n.runClientCommand(fullLabs[0], append([]string{"roster", "propose", "--json"}, flags...)...)
	mustSucceed(n.t, err)
	var proposal struct{ Digest string }
	mustSucceed(n.t, json.Unmarshal(output, &proposal))
	for _, approver := range selectQuorum(fullLabs)[1:] {
		n.waitUntil("the proposal to reach an approver", func() bool {
			_, err := n.runClientCommand(approver, "roster", "approve", proposal.Digest)
			return err == nil
		})
	}
}
