package adversary

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// headerBlindSigner hides from a signer the headers that its lab signs without it. It still protects the node's events.
type headerBlindSigner struct{ signer.Machine }

// IgnoreOwnHeaders returns the signer of a correct full node whose lab is faulty.
func IgnoreOwnHeaders(honest signer.Machine) signer.Machine { return headerBlindSigner{honest} }

func (s headerBlindSigner) HandleDecision(config *genesis.Config, decision certificate.Decision) {
	decision.Table = make(certificate.Table, len(decision.Table))
	s.Machine.HandleDecision(config, decision)
}

func (s headerBlindSigner) HandleRoundOutput(now time.Duration, output consensus.Ready) {
	output.Headers = nil
	s.Machine.HandleRoundOutput(now, output)
}

func (s headerBlindSigner) HandleCallResult(now time.Duration, result machine.CallResult) {
	if reply := new(nodepb.SignerReply); nodepb.Decode(result.Response, reply) == nil && reply.Registration != nil {
		reply.Registration.CallerHeader = nil
		result.Response = nodepb.Encode(reply)
	}
	s.Machine.HandleCallResult(now, result)
}
