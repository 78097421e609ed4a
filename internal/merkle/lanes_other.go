//go:build !amd64 || purego

package merkle

import "github.com/jinhollow/jinhollow/signing"

func hashInLanes([]signing.Hash, []leafInput) (isHashed bool) { return false }
