package replica

import (
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// Factory creates a replica's machines. Test adversaries return wrappers of those of DefaultFactory.
type Factory interface {
	NewCatchUp(now time.Duration, options catchup.Options) CatchUp
	NewSigner(now time.Duration, options signer.Options) signer.Machine
	NewDispersal(random *rand.Rand) dispersal.Protocol
	NewAggregation(options aggregation.Options) Aggregation
	NewKeyShares(options keyshare.Options) keyshare.Protocol
	// NewGossip is called in each round of a full node.
	NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol
}

// CatchUp is what a replica needs of a catchup.Machine.
type CatchUp interface {
	machine.Machine[catchup.Ready]
	SetRole(now time.Duration, config *genesis.Config)
	SetHead(now time.Duration, head catchup.Head)
	HandleDecision(now time.Duration, decision certificate.Decision)
	OpenRound(now time.Duration)
	CloseRound(now time.Duration)
	SetDeadline(now, at time.Duration, basis roundclock.Basis)
	AddRoundHeaders(now time.Duration, headers []certificate.Header)
	AddEvidence(now time.Duration, list []certificate.Evidence)
	MarkDecidedLocally()
	ExpectChange(now time.Duration)
	MarkModelSigned()
	DeliverHeader(now time.Duration, header certificate.Header, timeToDeadline time.Duration)
	Confirm(now time.Duration)

	AddPeer(now time.Duration, peer genesis.Participant, purpose machine.Purpose)
	RemovePeer(now time.Duration, peer genesis.Participant)
	Receive(now time.Duration, input *catchup.Input)
	ServeCall(now time.Duration, input *catchup.Input) *nodepb.Reply
	HandleReply(now time.Duration, id machine.CallID, peer genesis.Participant, input *catchup.Input)

	GetState() catchup.State
	ExplainState() string
	IsCurrent(finalizedRound uint64) bool
	GetExpiryTime() time.Duration
	GetConfirmationTime() machine.Deadline
	GetLastAgreementTime() time.Duration
	IsRemovalConfirmed() bool
	GetConflict() *catchup.Conflict
	GetCertifiedRound(peer genesis.Participant) (uint64, bool)
	GetClock() *roundclock.Clock
	GetDeadline() machine.Deadline
	GetLag() time.Duration
}

// Aggregation is what a replica needs of an aggregation.Machine.
type Aggregation interface {
	machine.Machine[aggregation.Ready]
	machine.Receiver
	ModelResults
	GetStatus() aggregation.Status
	GetCheckpointProgress() aggregation.CheckpointProgress
	SetPeerConfig(now time.Duration, config *genesis.Config, otherSources []genesis.Participant)
	SetHead(now time.Duration, certifiedRound uint64, decision *certificate.Decision)
	OpenRound(now time.Duration, config *genesis.Config, round uint64, layout *availability.Layout)
	CloseRound(now time.Duration)
	SetSigning(now time.Duration, round uint64, isSigning bool)
	SetEarlyStripes(now time.Duration, round uint64, early aggregation.EarlyStripes)
	ExpectTable(now time.Duration, round uint64, table certificate.Table)
	Decide(now time.Duration, decision certificate.Decision)
	SetCompleteStripes(now time.Duration, round uint64, stripes availability.StripeSet)
	AddNotes(now time.Duration, round uint64, notes []gossip.Note)
}

// ModelResults is the part of an aggregation.Machine that the driver calls directly: the results of Ready.ModelJobs,
// and the operator's commands.
type ModelResults interface {
	aggregation.JobHandler
	Retrieve(now time.Duration, target aggregation.Blob)
	Recompute(now time.Duration, round uint64) error
	Skip(now time.Duration, round uint64) error
}

// DefaultFactory creates the machines that follow the protocol.
type DefaultFactory struct{}

// NewCatchUp implements Factory.
func (DefaultFactory) NewCatchUp(now time.Duration, options catchup.Options) CatchUp {
	return catchup.New(now, options)
}

// NewSigner implements Factory.
func (DefaultFactory) NewSigner(now time.Duration, options signer.Options) signer.Machine {
	return signer.New(now, options)
}

// NewDispersal implements Factory.
func (DefaultFactory) NewDispersal(random *rand.Rand) dispersal.Protocol {
	return dispersal.New(random)
}

// NewAggregation implements Factory.
func (DefaultFactory) NewAggregation(options aggregation.Options) Aggregation {
	return aggregation.New(options)
}

// NewKeyShares implements Factory.
func (DefaultFactory) NewKeyShares(options keyshare.Options) keyshare.Protocol {
	return keyshare.New(options)
}

// NewGossip implements Factory.
func (DefaultFactory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	return gossip.New(consensusOptions, options)
}
