package api

import (
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// isKeyRefused returns Status.KeyRefused of a member.
func isKeyRefused(status Status, config *genesis.Config) bool {
	refusalCount := 0
	for _, failure := range status.DialErrors {
		if config.IsFull(failure.Participant) && isKeyRefusal(failure) {
			refusalCount++
		}
	}
	return status.NeighborCount == 0 && refusalCount > config.FaultBound()
}

func isKeyRefusal(failure transport.DialFailure) bool {
	// crypto/tls does not export the type of an alert.
	return strings.Contains(failure.Error, "remote error: tls: bad certificate")
}
