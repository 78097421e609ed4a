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

// sharedKeySigner hides every other user of the key from an honest signer.
type sharedKeySigner struct{ signer.Machine }

// NewSharedKeySigner returns the signer of a node that keeps signing although a twin or a Lab uses its key.
func NewSharedKeySigner(now time.Duration, options signer.Options) signer.Machine {
	options.KeyCheckPeers = nil
	options.Record = &signer.Record{NetworkID: options.Head.Config.NetworkID, Mode: signer.ModeFirstStart}
	return sharedKeySigner{signer.New(now, options)}
}

func (sharedKeySigner) HandleDecision(*genesis.Config, certificate.Decision) {}

func (s sharedKeySigner) HandleRoundOutput(now time.Duration, output consensus.Ready) {
	output.Headers, output.UnknownOwnEvent = nil, false
	s.Machine.HandleRoundOutput(now, output)
}

func (s sharedKeySigner) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	message := new(nodepb.SignerMessage)
	if err := nodepb.Decode(data, message); err != nil {
		return err
	}
	message.RecipientSessions = nil
	return s.Machine.Receive(now, peer, nodepb.Encode(message))
}

func (s sharedKeySigner) HandleCallResult(now time.Duration, result machine.CallResult) {
	if reply := new(nodepb.SignerReply); nodepb.Decode(result.Response, reply) == nil {
		HideCallerMessages(reply)
		result.Response = nodepb.Encode(reply)
	}
	s.Machine.HandleCallResult(now, result)
}

// HideCallerMessages removes from reply all that the caller's key has signed.
func HideCallerMessages(reply *nodepb.SignerReply) {
	if registration := reply.Registration; registration != nil {
		reply.Registration = &nodepb.RegistrationReply{Progress: registration.Progress, IsVoting: registration.IsVoting}
	}
}
