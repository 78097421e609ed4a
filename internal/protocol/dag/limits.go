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
	// MaxEndorsingEvents bounds the events of a chain, its cut aside, that carry endorsements or approvals.
	MaxEndorsingEvents = 96
	// envelopeBytesCap bounds GetMaxEnvelopeBytes for every roster, so that each valid event fits into one gossip message.
	envelopeBytesCap = 896 << 10
)

// MaxCarriedItems is a number of headers, registrations and pieces of evidence with which an event of any roster is within GetMaxEnvelopeBytes.
const MaxCarriedItems = 768

// GetMaxOrdinaryEvents bounds the events of a chain that are not witnesses.
// Witnesses need no bound, because each requires a quorum of the previous layer.
func GetMaxOrdinaryEvents(config *genesis.Config) int {
	return 2*MaxEndorsingEvents + int(5*min(config.Settings.Period(), 10*time.Minute)/time.Second)
}

// GetMaxEnvelopeBytes bounds the length of an envelope, hints included.
func GetMaxEnvelopeBytes(config *genesis.Config) int {
	const perCreator = hintSize + 9 + 68 // hint, bitmap bit and increment, change approval
	const perMember = 4 + 2*(certificate.HeaderSize+certificate.ReportSize) + 4 + MaxReasonBytes + genesis.MaxStripes/8 + 1 + certificate.RegistrationSize
	return min(2048+config.MaxAmendmentBytes()+perCreator*len(config.FullNodes)+perMember*len(config.Members), envelopeBytesCap)
}
