package dag

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// Validity limits. They are part of the protocol: all nodes must agree on them.
const (
	// MaxReasonBytes bounds the reason of a refusal.
	MaxReasonBytes = 32
	// MaxEndorsingEvents bounds the events of a chain, its cut aside, that carry endorsements.
	MaxEndorsingEvents = 64
)

// MaxOrdinaryEvents bounds the events of a chain that are not witnesses.
// Witnesses need no bound, because each requires a quorum of the previous layer.
func MaxOrdinaryEvents(config *genesis.Config) int {
	return 128 + int(5*min(config.Settings.Period(), 10*time.Minute)/time.Second)
}

// MaxEnvelopeBytes bounds the length of an envelope, hints included.
func MaxEnvelopeBytes(config *genesis.Config) int {
	const perCreator = hintSize + 9 + 68 // hint, bitmap bit and increment, change approval
	const perMember = 3 + 2*certificate.HeaderSize + 4 + MaxReasonBytes + genesis.MaxStripes/8
	return 2048 + genesis.MaxAmendmentBytes + perCreator*len(config.FullNodes) + perMember*len(config.Members)
}
