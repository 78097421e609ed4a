//go:build !amd64 || purego

package merkle

import "github.com/jinhollow/jinhollow/signing"

func hashInLanes([]signing.Hash, []Message) (isHashed bool) { return false }
