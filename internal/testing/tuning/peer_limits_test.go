package tuning

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/update"
)

// maxProofBytes covers the Merkle proof and the framing of a chunk or a segment.
const maxProofBytes = 4 << 10

func encodeLargestSignerReply() []byte {
	reply := &nodepb.RegistrationReply{
		IsVoting: true, IsModelUnsigned: true, CallerEvent: certificate.EventClaim{}.Append(nil),
		CallerHeader: bytes.Repeat([]byte{1}, certificate.HeaderSize+certificate.ReportSize),
	}
	for range consensus.KeptRegistrationCount + consensus.MaxRegistrationRecords {
		reply.CallerRegistrations = append(reply.CallerRegistrations, certificate.Registration{}.Append(nil))
	}
	return nodepb.Encode(&nodepb.SignerReply{Registration: reply})
}

// Beyond each of these limits a receiver throttles, disconnects or suspends the sender. The limits that depend on a round's state
// have tests of their own: TestCorrectSenderIsNotChargedAfterRandomStalls, TestCarrierOfManyItemsIsNotReported and
// TestCallerIsSuspendedOnlyBeyondTheLimitOfThreeMachines.
func TestEveryLimitOfAReceiverCoversACorrectSender(t *testing.T) {
	largest := &genesis.Config{FullNodes: make([]genesis.Participant, genesis.MaxMembers)}
	largest.Members = make([]genesis.Member, genesis.MaxMembers)
	callRate, callBurst := int(resource.QueryLimit.Rate), int(resource.QueryLimit.Burst)
	for name, test := range map[string]struct{ sent, limit int }{
		"event in a gossip message":    {dag.GetMaxEnvelopeBytes(largest), gossip.MaxMessageBytes},
		"batch in a gossip message":    {timing.Defaults.GossipMessageBytes, gossip.MaxMessageBytes},
		"gossip message in a frame":    {gossip.MaxMessageBytes, transport.MaxMessageBytes},
		"gossip burst in the queue":    {gossip.MaxSendBytesPerSecond + gossip.MaxMessageBytes, transport.MaxControlQueueBytes},
		"gossip rate in the budget":    {gossip.MaxSendBytesPerSecond + gossip.MaxMessageBytes, resource.MaxCostPerSecond},
		"gossip rate in the reader":    {gossip.MaxSendBytesPerSecond + gossip.MaxMessageBytes, transport.MaxControlBytesPerSecond},
		"empty events in a chain":      {timing.GraceStepCount, dag.MaxEmptyEvents},
		"recipe in a reply":            {genesis.MaxRecipeBytes + 256, catchup.MaxMessageBytes},
		"reply of catch-up in a frame": {catchup.MaxMessageBytes, transport.MaxBulkMessageBytes},
		"segment in a frame":           {update.MaxSegmentBytes + maxProofBytes, transport.MaxBulkMessageBytes},
		"chunk of a blob in a frame":   {max(aggregation.ChunkBytes, model.CheckpointChunkSize) + maxProofBytes, transport.MaxBulkMessageBytes},
		"reply of the signer":          {len(encodeLargestSignerReply()), signer.MaxMessageBytes},
		"signer's calls in the budget": {(callRate + callBurst) * replica.GetBaseCost(machine.ChannelSigner, signer.MaxMessageBytes), resource.MaxCostPerSecond},
		"burst of two machines' calls": {2 * callBurst, transport.MaxConcurrentCalls},
	} {
		if test.sent > test.limit {
			t.Errorf("%s: a correct sender reaches %d, and the limit is %d", name, test.sent, test.limit)
		}
	}
}
