package adversary

import (
	"bytes"
	"math"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// inventedRound is the round that lie_to_joiner claims to have certified.
const inventedRound = 1 << 40

// Claim is what a node tells a peer about its history. Progress may be nil.
type Claim struct {
	Peer         genesis.Participant
	IsReply      bool
	Progress     *nodepb.Progress
	Certificates []*nodepb.RoundCertificates
}

// FalseClaims is a replica.CatchUp that edits each Claim with AlterClaim.
type FalseClaims struct {
	replica.CatchUp
	AlterClaim func(Claim)
}

// Ready implements replica.CatchUp.
func (c FalseClaims) Ready() catchup.Ready {
	ready := c.CatchUp.Ready()
	for index, outgoing := range ready.Messages {
		if message := new(nodepb.Message); nodepb.Decode(outgoing.Data, message) == nil {
			c.AlterClaim(Claim{Peer: outgoing.Peer, Progress: message.Progress, Certificates: message.Certificates})
			ready.Messages[index].Data = nodepb.Encode(message)
		}
	}
	return ready
}

// ServeCall implements replica.CatchUp.
func (c FalseClaims) ServeCall(now time.Duration, input *catchup.Input) *nodepb.Reply {
	reply := c.CatchUp.ServeCall(now, input)
	c.AlterClaim(Claim{Peer: input.Peer, IsReply: true, Progress: reply.Progress, Certificates: reply.Certificates})
	return reply
}

// alterClaim runs false_deadline and lie_to_joiner.
func (f *Factory) alterClaim(claim Claim) {
	f.alterProgress(claim.Progress, !claim.IsReply || claim.Peer%2 == 0)
	f.alterCertificates(claim.Certificates)
}

// falseRegistrar is a signer.Machine that confirms registrations and withholds them. It hides a caller's own messages, and
// replays the earlier registrations of its key: to the caller, to a neighbour with that key, and into the DAG.
type falseRegistrar struct {
	signer.Machine
	factory  *Factory
	withheld map[genesis.Participant][][]byte
	output   machine.Output
}

func (r *falseRegistrar) ServeCall(now time.Duration, peer genesis.Participant, data []byte) ([]byte, error) {
	request := new(nodepb.SignerRequest)
	if nodepb.Decode(data, request) != nil || request.GetRegistration() == nil || !r.factory.IsLyingToJoiners() {
		return r.Machine.ServeCall(now, peer, data)
	}
	reply := &nodepb.RegistrationReply{IsVoting: true, IsModelUnsigned: true}
	for _, earlier := range r.withheld[peer] {
		if !bytes.Equal(earlier, request.GetRegistration()) {
			reply.CallerRegistrations = append(reply.CallerRegistrations, earlier)
			_, _ = r.Machine.ServeCall(now, peer, nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: earlier}}))
		}
	}
	withheld := append(r.withheld[peer], request.GetRegistration())
	r.withheld[peer] = withheld[max(len(withheld)-consensus.KeptRegistrationCount, 0):]
	return nodepb.Encode(&nodepb.SignerReply{Registration: reply}), nil
}

func (r *falseRegistrar) AddPeer(now time.Duration, peer genesis.Participant) {
	r.Machine.AddPeer(now, peer)
	for _, registration := range r.withheld[peer] {
		r.output.Send(peer, machine.ChannelSigner, nodepb.Encode(&nodepb.SignerMessage{Registration: registration}))
	}
}

func (r *falseRegistrar) Ready() signer.Ready {
	ready := r.Machine.Ready()
	ready.Messages = append(ready.Messages, machine.Take(&r.output).Messages...)
	return ready
}

func (f *Factory) getCurrentRound() uint64 { return f.store.GetHead().CertifiedRound + 1 }

// IsLyingToJoiners reports whether lie_to_joiner acts now. It is safe for concurrent use.
func (f *Factory) IsLyingToJoiners() bool {
	return f.StartAttack(f.getCurrentRound(), scenario.AdversaryLieToJoiner) != nil
}

// alterProgress makes false_deadline claim that the first undecided round has no time left, also before it opens.
// In even rounds it tells odd callers instead that the whole period is left, to keep a late deadline late.
// lie_to_joiner claims an invented round, or else none.
func (f *Factory) alterProgress(progress *nodepb.Progress, inventsRound bool) {
	if progress == nil {
		return
	}
	if f.StartAttack(f.getCurrentRound(), scenario.AdversaryFalseDeadline) != nil {
		progress.OpenRound, progress.DeadlineMilliseconds = progress.DecidedRound+1, new(uint32(0))
		if progress.OpenRound%2 == 0 && !inventsRound {
			*progress.DeadlineMilliseconds = math.MaxUint32
		}
	}
	if f.IsLyingToJoiners() {
		progress.CertifiedRound, progress.DecidedRound = 0, 0
		if inventsRound {
			progress.CertifiedRound, progress.DecidedRound = inventedRound, inventedRound
		}
	}
}

// alterCertificates spares a batch of one round, which goes to a node that is current.
func (f *Factory) alterCertificates(batch []*nodepb.RoundCertificates) {
	for index, entry := range batch {
		if index > 0 && len(entry.Decision) > 0 && f.IsLyingToJoiners() {
			entry.Decision[len(entry.Decision)*3/4] ^= 1
		}
	}
}
