//go:build !amd64

package ed25519vector

// IsSupported says whether this CPU can run the package.
var IsSupported = false

const unsupported = "ed25519vector: IsSupported is false"

func add(_, _, _ *elements)                                { panic(unsupported) }
func subtract(_, _, _ *elements)                           { panic(unsupported) }
func multiply(_, _, _ *elements)                           { panic(unsupported) }
func selectMultiple(*addend, *multiples, *[LaneCount]int8) { panic(unsupported) }
