package main

import (
	"math"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestSizingFollowsTheModelAndTheLinks(t *testing.T) {
	estimate := func(parameterCount int, linkMbit float64) sizing {
		config := testnetwork.New(600, 45, func(file *genesis.File) {
			file.Settings.LinkMbit, file.Model.Tensors = linkMbit, []genesis.Tensor{{Name: "weight", Shape: []int{parameterCount}}}
		}).Config
		t.Logf("%d parameters at %v Mbit/s:\n%v", parameterCount, linkMbit, estimateSizing(config))
		return estimateSizing(config)
	}
	if small := estimate(40e6, 1000); small.linkMbit > 1500 || small.minPeriod.Minutes() > 3 || small.fullDiskBytes > 25e9 {
		t.Errorf("40M parameters need more than docs/operating.md says: %v", small)
	}
	// 555 aggregates of about 21 MB are 93 Gbit.
	if seconds := estimate(40e6, 20).aggregateTime.Seconds(); seconds < 95 || seconds > 115 {
		t.Errorf("45 full nodes with 20 Mbit/s need %.0f s for the aggregates, expected about 103 s", seconds)
	}
	slow, fast := estimate(8e9, 1000), estimate(8e9, 10_000)
	if slow.minPeriod < 5*fast.minPeriod || fast.minPeriod.Seconds() < fast.roundBytes*8/1e10 || !math.IsInf(fast.linkMbit, 1) || fast.fullDiskBytes < 10*64e9 {
		t.Errorf("8B parameters need\n%vat 1 Gbit/s, and\n%vat 10 Gbit/s", slow, fast)
	}
}
