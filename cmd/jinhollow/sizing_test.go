package main

import (
	"math"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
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
	// 586 aggregates of 20 MB are 94 Gbit.
	if seconds := estimate(40e6, 20).aggregateTime.Seconds(); seconds < 145 || seconds > 160 {
		t.Errorf("31 of 45 full nodes with 20 Mbit/s need %.0f s for the aggregates, expected about 151 s", seconds)
	}
	slow, fast := estimate(8e9, 1000), estimate(8e9, 10_000)
	if slow.minPeriod < 5*fast.minPeriod || fast.minPeriod.Seconds() < fast.roundBytes*8/1e10 || !math.IsInf(fast.linkMbit, 1) || fast.fullDiskBytes < 10*64e9 {
		t.Errorf("8B parameters need\n%vat 1 Gbit/s, and\n%vat 10 Gbit/s", slow, fast)
	}
}

func TestSizingCoversTheLargestFragment(t *testing.T) {
	estimate := func(tensors ...genesis.Tensor) sizing {
		return estimateSizing(testnetwork.New(4, 4, func(file *genesis.File) {
			file.Model.Tensors, file.Settings.FragmentCount = tensors, 2
			file.Model.SetInitialHashes(genesis.NewFragmentHashes(make([]signing.Hash, 2)...))
		}).Config)
	}
	even := estimate(genesis.Tensor{Name: "large", Shape: []int{2, 1.5e9}})
	uneven := estimate(genesis.Tensor{Name: "large", Shape: []int{1, 1.5e9}}, genesis.Tensor{Name: "small", Shape: []int{1000}})
	if uneven.nodeMemoryBytes < even.nodeMemoryBytes || uneven.minPeriod < even.minPeriod || uneven.roundBytes < even.roundBytes {
		t.Errorf("one large fragment needs\n%vexpected as much as two:\n%v", uneven, even)
	}
}

func TestSizingCoversTheDrawnRing(t *testing.T) {
	estimate := func(warmupRounds uint64) sizing {
		return estimateSizing(testnetwork.New(600, 600, func(file *genesis.File) {
			file.Model.Tensors, file.Settings.HolderWarmupRounds = []genesis.Tensor{{Name: "weight", Shape: []int{40e6}}}, warmupRounds
			for index := range file.Members {
				file.Members[index].CapacityMbit = []float64{300, 300, 1000, 1000, 1000, 10_000}[index%6]
			}
		}).Config)
	}
	if usual, drawn := estimate(48), estimate(0); usual.minPeriod < drawn.minPeriod || usual.linkMbit < drawn.linkMbit {
		t.Errorf("the network needs\n%vexpected at least as much as after the warm-up:\n%v", usual, drawn)
	}
}

func TestSizingOfUnevenCapacitiesFollowsThePlan(t *testing.T) {
	estimate := func(linkMbit float64) sizing {
		return estimateSizing(testnetwork.New(600, 600, func(file *genesis.File) {
			file.Model.Tensors, file.Settings.HolderWarmupRounds = []genesis.Tensor{{Name: "weight", Shape: []int{40e6}}}, 0
			for index := range file.Members {
				file.Members[index].CapacityMbit = linkMbit * []float64{0.6, 0.8, 1, 1, 1.3, 3}[index%6]
			}
		}).Config)
	}
	// All updates are 9.5 GB, and the busiest node of scenarios/scale/600-advised-fastest-fail.toml receives about 5 GB.
	if needs := estimate(1000); needs.roundBytes < 5e9 || needs.roundBytes > 6.5e9 || needs.linkMbit > 1000 || needs.needsSparePieces {
		t.Errorf("the network needs\n%vexpected 5 to 6.5 GB under faults, and at most the declared rate", needs)
	}
	if needs := estimate(400); !strings.Contains(needs.String(), "in every round") {
		t.Errorf("the network needs\n%vexpected a notice of the spare pieces", needs)
	}
}
