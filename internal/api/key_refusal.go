package api

import (
	"strings"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// minRefusalDuration outlasts the dial failures that a new member keeps from before it was added.
const minRefusalDuration = 90 * time.Second

// minRefusalSample is the number of refusals that a sample must exceed.
const minRefusalSample = 12

// keyRefusal is a series of statuses in which over f full nodes refuse the node's key.
type keyRefusal struct {
	// startedAsMember is false if the node may have refusals from before a vote added it.
	startedAsMember bool

	mutex               sync.Mutex
	startTime, lastTime time.Time
}

// observeStatus returns Status.KeyRefused of a member. A node that has peers may only have other removed labs.
func (k *keyRefusal) observeStatus(status Status, config *genesis.Config, now time.Time) bool {
	refusalCount := 0
	for _, failure := range status.DialErrors {
		if config.IsFull(failure.Participant) && isKeyRefusal(failure) {
			refusalCount++
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if status.Current || refusalCount <= config.FaultBound() {
		k.lastTime = time.Time{}
		return false
	}
	if now.Sub(k.lastTime) > minRefusalDuration {
		k.startTime = now
	}
	k.lastTime = now
	return (k.startedAsMember && status.NeighborCount == 0) || now.Sub(k.startTime) >= minRefusalDuration
}

func isKeyRefusal(failure transport.DialFailure) bool {
	// crypto/tls does not export the type of an alert.
	return strings.Contains(failure.Error, "remote error: tls: bad certificate")
}

// isRefusedByFullNodes reports whether over f full nodes refuse the key, or most of a sample. A removed node dials too
// rarely to reach f+1 nodes of a large network within the lifetime of a failure.
func isRefusedByFullNodes(failures []transport.DialFailure, config *genesis.Config) bool {
	refusalCount := 0
	for _, failure := range failures {
		if config.IsFull(failure.Participant) && isKeyRefusal(failure) {
			refusalCount++
		}
	}
	return refusalCount > min(config.FaultBound(), max(minRefusalSample, len(failures)/2))
}
