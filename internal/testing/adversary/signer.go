package adversary

import (
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// sharedKeySigner hides every other user of the key from an honest signer.
type sharedKeySigner struct{ signer.Machine }

// NewSharedKeySigner returns the signer of a node that keeps signing although a twin or a Lab uses its key.
func NewSharedKeySigner(now time.Duration, options signer.Options) signer.Machine {
	options.Record = new(signer.NewFirstRecord(options.Head.Config.NetworkID))
	// All processes of the key draw one session.
	options.Random = rand.New(rand.NewChaCha8(options.Key.Public()))
	return sharedKeySigner{signer.New(now, options)}
}

func (sharedKeySigner) HandleDecision(*genesis.Config, certificate.Decision) {}

func (s sharedKeySigner) HandleRoundOutput(now time.Duration, output consensus.Ready) {
	output.Headers, output.UnknownOwnEvent = nil, false
	s.Machine.HandleRoundOutput(now, output)
}

func (s sharedKeySigner) HandleCallResult(now time.Duration, result machine.CallResult) {
	if reply := new(nodepb.SignerReply); nodepb.Decode(result.Response, reply) == nil {
		if reply.KeyCheck = new(nodepb.KeyCheckReply); reply.Registration != nil {
			reply.Registration = &nodepb.RegistrationReply{IsVoting: reply.Registration.IsVoting}
		}
		result.Response = nodepb.Encode(reply)
	}
	s.Machine.HandleCallResult(now, result)
}
