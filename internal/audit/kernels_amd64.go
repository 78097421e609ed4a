package audit

import "golang.org/x/sys/cpu"

var hasVectorKernels = cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VPOPCNTDQ

//go:noescape
func multiplySamplesAVX512(first, second *sampledBlock, pairCount int) float32

//go:noescape
func addLevelsAVX512(block *sampledBlock, factor float32, values *[64]float32)

// skipFarPrefixesAVX512 returns the number of leading groups of 4 prefixes in which every one is beyond maxDifferences.
//
//go:noescape
func skipFarPrefixesAVX512(prefixes *sketchPrefix, groupCount int, target *sketchPrefix, maxDifferences int) int

//go:noescape
func compareSketchesAVX512(first, second *sketch) int
