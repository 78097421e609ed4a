package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/relay"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// Storage is a replica's data directory. Its methods are synchronous, and an error from one that writes is a disk
// failure. The certified history may also grow on other goroutines, through a Reader.
type Storage interface {
	catchup.Store
	relay.Store
	// AddTrustedDecision and AddTrustedModel durably add a certificate whose signatures the replica has verified.
	AddTrustedDecision(certificate.Decision) error
	AddTrustedModel(certificate.Model) error
	AddEvidence(certificate.Evidence) error

	LoadSigner() SignerState
	SaveSignerRecord(signer.Record) error
	// LoadMeasurements returns the data of the last SaveMeasurements, or nil. An error is no disk failure.
	LoadMeasurements() ([]byte, error)
	// SaveMeasurements writes in the background, so a crash can leave older data.
	SaveMeasurements(data []byte)
	// LoadTimer and SaveTimer do the same for the time that is left to the deadline.
	LoadTimer() ([]byte, error)
	SaveTimer(data []byte)
	// OpenWAL opens or creates the WAL of round, and deletes those of earlier rounds but one.
	OpenWAL(round uint64) (WAL, WALContents, error)
	// GetFsyncTime returns the time that one fsync took in the last OpenWAL.
	GetFsyncTime() time.Duration

	// OpenPayloads opens the chunks of the open round, and on a full node its audit.
	OpenPayloads(PayloadOptions) (PayloadContents, error)
	// ClosePayloads ends the payload jobs, none of whose results may follow. If the node holds the round's model,
	// finalizedTable is its table and the chunks are deleted.
	ClosePayloads(finalizedTable certificate.Table) error

	// SetConfig drops the proposals and address records that config voids.
	SetConfig(config *genesis.Config)

	// Reopen succeeds if the disk accepts writes again after a failure.
	Reopen() error
}

// SignerState is what earlier processes have left for the signer. See signer.Options.
type SignerState struct {
	Record       *signer.Record
	LastWALRound uint64
}

// WAL is the write-ahead log of one round. It holds everything that the node has signed in the round, and every
// event on which those signatures depend.
type WAL interface {
	AppendRecords(records [][]byte) error
	AppendOwnHeader(certificate.Header, update.Reveal) error
	Sync() error
	Close()
}

// WALContents is what a WAL held when it was opened.
type WALContents struct {
	Records   [][]byte
	OwnHeader *certificate.Header
	// OwnReveal is that of OwnHeader. It is nil in a WAL of release 0.4.0.dev0 or earlier.
	OwnReveal *update.Reveal
}

// PayloadOptions describes the round of Storage.OpenPayloads.
type PayloadOptions struct {
	certificate.RoundContext
	Self          genesis.Participant
	BaseModelHash signing.Hash
	Geometry      *update.Geometry
	Layout        *availability.Layout
	// AuditStripes are the stripes that the audit of a full node needs for an approval.
	AuditStripes availability.StripeSet
	// OwnHeader is the header that the key has signed in the round, or nil.
	OwnHeader *certificate.Header
}

// PayloadContents is the result of Storage.OpenPayloads.
type PayloadContents struct {
	// Stored holds the chunks that an earlier process stored.
	Stored map[update.ID]update.ChunkSet
	// OwnReveal is set if any chunk of PayloadOptions.OwnHeader is stored.
	OwnReveal *update.Reveal
}
