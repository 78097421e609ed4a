package node

import (
	"errors"

	"github.com/jinhollow/jinhollow/internal/store"
)

// The disk counts as writable again once a file of this size can be synced.
const (
	diskProbeFileName = "disk-probe"
	diskProbeBytes    = 1 << 20
)

// handleDiskFailure stops all signing. After a failed write or fsync the content of the
// file is unknown, so the node drops its rounds as a crash would, and replays them once the
// disk works. It must not abstain: a round needs it back if more than f disks fill at once.
func (n *Node) handleDiskFailure(err error) {
	n.stopOnCorruption(err)
	if n.diskFailure != nil {
		return
	}
	n.diskFailure = err
	n.logger.Error("disk failure; the node has stopped signing", "error", err)
	n.dropRounds()
	n.closeAuditor()
}

// retryDisk ends a disk failure once writes succeed again.
func (n *Node) retryDisk() {
	if n.diskFailure == nil {
		return
	}
	fileSystem := n.options.FS
	err := store.WriteFileAtomic(fileSystem, diskProbeFileName, make([]byte, diskProbeBytes))
	err = errors.Join(err, fileSystem.RemoveAll(diskProbeFileName), fileSystem.RemoveAll(diskProbeFileName+".tmp"))
	if err == nil {
		err = n.chain.Reopen()
	}
	if n.stopOnCorruption(err) || err != nil {
		return
	}
	n.diskFailure = nil
	n.logger.Info("the disk accepts writes again")
	n.wakeLoop()
}
