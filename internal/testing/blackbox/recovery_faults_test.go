package blackbox

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"
)

var recoveryFaults = []fault{
	{"damaged files", faultInjector.damageFiles, true},
	{"rollback", faultInjector.rollBackModel, true},
	{"frozen host replaced", faultInjector.replaceFrozenHost, true},
	{"snapshot behind a partition", faultInjector.restoreSnapshotInMinority, true},
}

// damageFiles corrupts, truncates or deletes half of a stopped node's certificate, model and payload files.
// It returns once the node serves every round again.
func (f faultInjector) damageFiles() {
	lab := f.shuffleLabs()[0]
	f.processes[lab].stopProcess([]os.Signal{syscall.SIGKILL, syscall.SIGTERM}[f.random.IntN(2)])
	f.clients[lab].diskGeneration.Add(1)
	directory := f.getPath(lab, "data")
	mustSucceed(f.t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !slices.Contains([]string{"archive", "models", "payloads"}, strings.Split(path, "/")[0]) {
			return err
		}
		return f.damageFile(filepath.Join(directory, path))
	}))
	f.startNode(lab)
	for round := range f.getFinalizedRound() {
		f.waitUntil(fmt.Sprintf("lab %d to repair round %d", lab, round+1), func() bool {
			return f.sendRequest(roundPath, updateID{lab: lab, round: round + 1}).statusCode == http.StatusOK
		})
	}
}

func (f faultInjector) damageFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	switch offset := f.random.IntN(len(data)); f.random.IntN(6) {
	case 0:
		data[offset] ^= 1
	case 1:
		data = data[:offset]
	case 2:
		return os.Remove(path)
	}
	return os.WriteFile(path, data, 0o600)
}

// restoreSnapshotInMinority restarts a node from an undeclared copy of its disk. At first it reaches only one
// other node, which has been cut off with it for a while.
func (f faultInjector) restoreSnapshotInMinority() {
	labs := f.shuffleLabs()
	lab := labs[0]
	f.backUpDisk(lab)
	f.isResetting.Store(f.random.IntN(2) == 0)
	f.sleepUpTo(roundPeriod)
	f.sideMask.Store(1<<lab | 1<<labs[1])
	f.sleepUpTo(3 * roundPeriod)
	f.record.undeclaredCopies = append(f.record.undeclaredCopies, lab)
	f.restoreDisk(lab)
	f.sleepUpTo(2 * roundPeriod)
	f.sideMask.Store(0)
}

// rollBackModel returns to one of the last models, and kills a node while that takes effect.
func (f faultInjector) rollBackModel() {
	approvers := selectQuorum(slices.DeleteFunc(f.shuffleLabs(), func(lab int) bool { return !slices.Contains(f.fullLabs, lab) }))
	round := f.getFinalizedRound()
	f.waitForRecovery(round)
	target := max(round-f.random.IntN(4), 0)
	for _, lab := range approvers {
		_, err := f.runClientCommand(lab, "model", "rollback", fmt.Sprint(target), "--again")
		mustSucceed(f.t, err)
	}
	f.killDuringChange()
	f.waitForDocument("the rollback", approvers[0], round+1, func(d roundDocument) bool {
		return strings.Contains(d.Amendment, "rollback")
	})
}

// replaceFrozenHost starts a replacement with an empty disk for a paused node. The old process then wakes, is sent
// updates that contradict those of its replacement, and must exit.
func (f faultInjector) replaceFrozenHost() {
	lab := f.shuffleLabs()[0]
	oldProcess, oldEndpoint, oldRound := f.processes[lab], f.clients[lab].endpoint.Load(), f.waitForStatus(lab).Round
	oldProcess.isStopping.Store(true)
	f.t.Cleanup(func() { oldProcess.stopProcess(syscall.SIGKILL) })
	mustSucceed(f.t, oldProcess.Signal(syscall.SIGSTOP))
	f.moveToNewHost(lab)
	f.startNode(lab)
	f.waitUntil("the replacement to register", func() bool {
		s := f.getStatus(lab)
		return s.Current && !strings.Contains(s.NotSigningReason, "waiting for a quorum")
	})
	f.sleepUpTo(3 * roundPeriod)
	mustSucceed(f.t, oldProcess.Signal(syscall.SIGCONT))
	f.waitUntil("the replaced process to exit", func() bool {
		for round := oldRound; round <= f.getFinalizedRound()+1; round++ {
			f.sendRequestTo(oldEndpoint, updatePath, updateID{lab, round, 1})
		}
		select {
		case <-oldProcess.exited:
			return true
		default:
			return false
		}
	})
}

// moveToNewHost gives lab new ports and a new directory without data.
func (n *network) moveToNewHost(lab int) {
	directory := n.nodeDirectories[lab] + "+"
	mustSucceed(n.t, os.MkdirAll(filepath.Join(directory, "data"), 0o700))
	text, err := os.ReadFile(n.getPath(lab, "node.toml"))
	mustSucceed(n.t, err)
	var settings map[string]any
	mustSucceed(n.t, toml.Unmarshal(text, &settings))
	for _, key := range []string{"genesis_file", "key_file", "api_token_file"} {
		if path := settings[key].(string); !filepath.IsAbs(path) {
			settings[key] = n.getPath(lab, path)
		}
	}
	for _, key := range []string{"listen_address", "api_address"} {
		listener := n.reservePort()
		defer listener.Close()
		settings[key] = listener.Addr().String()
	}
	text, err = toml.Marshal(settings)
	mustSucceed(n.t, err)
	n.nodeDirectories[lab] = directory
	mustSucceed(n.t, os.WriteFile(n.getPath(lab, "node.toml"), text, 0o600))
	n.listenAddresses.Store(lab, settings["listen_address"])
	c := n.clients[lab]
	c.endpoint.Store(&endpoint{fmt.Sprint("http://", settings["api_address"]), c.endpoint.Load().APIToken})
	c.diskGeneration.Add(1)
}
