package ed25519vector

import "golang.org/x/sys/cpu"

// IsSupported says whether this CPU can run the package.
var IsSupported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// The result of these operations may be an operand.

//go:noescape
func add(result, a, b *elements)

//go:noescape
func subtract(result, a, b *elements)

//go:noescape
func multiply(result, a, b *elements)

// selectMultiple sets each lane of result to its digit, from -8 to 8, times the point of table.
//
//go:noescape
func selectMultiple(result *addend, table *multiples, digits *[LaneCount]int8)
