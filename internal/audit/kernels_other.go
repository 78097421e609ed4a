//go:build !amd64

package audit

var hasVectorKernels = false

const noVectorKernels = "audit: no vector kernels on this architecture"

func multiplySamplesAVX512(_, _ *sampledBlock, _ int) float32          { panic(noVectorKernels) }
func addLevelsAVX512(*sampledBlock, float32, *[64]float32)             { panic(noVectorKernels) }
func skipFarPrefixesAVX512(*sketchPrefix, int, *sketchPrefix, int) int { panic(noVectorKernels) }
func compareSketchesAVX512(_, _ *sketch) int                           { panic(noVectorKernels) }
