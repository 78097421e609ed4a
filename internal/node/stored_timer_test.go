package node_test

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// Labs 0 and 1 store a timer of 59 s, and labs 2 and 3 one of 6 s. Lab 3 starts after the others have resumed the round.
func TestStoredTimerDoesNotShortenARunningRound(t *testing.T) { requireUnshortenedRound(t, 0) }

func TestStoredTimerOfANodeWithLateLinksDoesNotShortenARunningRound(t *testing.T) {
	requireUnshortenedRound(t, 4*time.Second)
}

// requireUnshortenedRound starts the last full node without links for linkDelay.
func requireUnshortenedRound(t *testing.T, linkDelay time.Duration) {
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute, Timeout: 5 * time.Minute}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		time.Sleep(time.Second)
		w.Labs[0].Stop()
		w.Labs[1].Stop()
		time.Sleep(w.Labs[2].GetStatus().TimeToDeadline - 6*time.Second)
		w.Labs[2].Stop()
		w.Labs[3].Stop()
		for _, lab := range w.Labs[:3] {
			lab.Start()
		}
		time.Sleep(12 * time.Second)
		before := w.Labs[0].GetStatus()
		if !before.IsCurrent || before.Round != 2 || before.TimeToDeadline < 40*time.Second {
			t.Fatalf("the status before the last start is %+v, expected round 2 with at least 40 s left", before)
		}
		heal := w.Partition(w.Labs[3])
		w.Labs[3].Start()
		time.Sleep(linkDelay)
		heal()
		time.Sleep(before.TimeToDeadline - linkDelay - 2*time.Second)
		if status := w.Labs[0].GetStatus(); status.Round != 2 || status.Phase != node.PhaseOpen {
			t.Errorf("2 s before the reported deadline the status is %+v, expected round 2 to be open", status)
		}
	})
}

func TestOneOldStoredTimerDoesNotExtendTheRound(t *testing.T) {
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: 90 * time.Second, Timeout: 5 * time.Minute}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		time.Sleep(time.Second)
		w.Labs[0].Stop()
		time.Sleep(w.Labs[1].GetStatus().TimeToDeadline - 8*time.Second)
		for _, lab := range w.Labs[1:] {
			lab.Stop()
		}
		for _, lab := range w.Labs {
			lab.Start()
			time.Sleep(3 * time.Second)
		}
		start := time.Now()
		if w.WaitForRound(2); time.Since(start) > 20*time.Second {
			t.Errorf("round 2 ends %v after the last start, expected at most 20s", time.Since(start))
		}
	})
}

// Labs 0, 1 and 2 store 89, 20 and 8 s. Lab 3 runs just long enough for the first two to apply their records.
func TestOneOldStoredTimerAndOneSlightlyLongerOneDoNotExtendTheRound(t *testing.T) {
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: 90 * time.Second, Timeout: 5 * time.Minute}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		time.Sleep(time.Second)
		w.Labs[0].Stop()
		time.Sleep(w.Labs[1].GetStatus().TimeToDeadline - 20*time.Second)
		w.Labs[1].Stop()
		time.Sleep(12 * time.Second)
		w.Labs[2].Stop()
		w.Labs[3].Stop()
		for _, lab := range []*nodetest.Lab{w.Labs[0], w.Labs[1], w.Labs[3]} {
			lab.Start()
		}
		time.Sleep(1500 * time.Millisecond)
		w.Labs[3].Stop()
		time.Sleep(2 * time.Second)
		w.Labs[2].Start()
		start := time.Now()
		if w.WaitForRound(2); time.Since(start) > 25*time.Second {
			t.Errorf("round 2 ends %v after the last start, expected at most 25s", time.Since(start))
		}
	})
}
