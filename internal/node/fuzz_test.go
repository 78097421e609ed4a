package node

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testmodel"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// FuzzPeerInput gives a running full node any bytes as a message and as a call.
// The node must neither panic nor leave round 1, since the input has no quorum of keys.
func FuzzPeerInput(f *testing.F) {
	weights := make([]float32, 64*64)
	network := testnetwork.New(5, 4, func(file *genesis.File) {
		file.Model = testmodel.Build(file.Model.Tensors, weights, nil)
	})
	config, key := network.Config, network.Keys[1]
	disk := memoryfs.New()
	var file bytes.Buffer
	if err := errors.Join(safetensors.Write(&file, config.Model.Tensors, weights), InitDataDirectory(disk, config, &file, nil)); err != nil {
		f.Fatal(err)
	}
	refuseDial := func(context.Context, genesis.Participant, string) (net.Conn, error) { return nil, net.ErrClosed }
	running := must(Start(Options{Genesis: config, Key: network.Keys[0], FS: disk, Dial: refuseDial}))
	f.Cleanup(func() { running.Close() })

	decision := certificate.NewFirstRoundContext(config).NewDecision(make(certificate.Table, 5), "", signing.Hash{})
	decision.Certificate.Signatures = []certificate.Signature{{Signer: 1, Signature: key.Sign(decision.Statement.Message())}}
	change := certificate.Change{ConfigDigest: config.Digest, Amendment: "remove = [4]\n"}
	change.Approvals.Signatures = []certificate.Signature{{Signer: 1, Signature: key.Sign(change.Message(config.NetworkID))}}
	record := addressbook.Record{Participant: 1, Sequence: 1, RosterAddress: config.Members[1].Address, Address: "127.0.0.1:9"}
	for _, round := range []uint64{0, 1, 2, math.MaxUint64} {
		header := certificate.Header{Participant: 1, Round: round}.Sign(config.NetworkID, key).Append(nil)
		progress := &nodepb.Progress{CertifiedRound: round, DecidedRound: round, OpenRound: round}
		f.Add(nodepb.Encode(&nodepb.Message{Header: header, Progress: progress, RequestCertificates: true}))
		certificates := &nodepb.CertificateRequest{Progress: progress, MaxRounds: 9}
		f.Add(nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Certificates{Certificates: certificates}}))
		f.Add(nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Headers{Headers: &nodepb.HeaderSubmission{Headers: [][]byte{header}}}}))
	}
	f.Add(nodepb.Encode(&nodepb.Message{Certificates: []*nodepb.RoundCertificates{{Decision: decision.Append(nil)}}}))
	f.Add(nodepb.Encode(&nodepb.Message{Changes: [][]byte{change.Append(nil)}, AddressRecords: [][]byte{record.Sign(config.NetworkID, key).Append(nil)}}))
	evidence := &nodepb.EvidenceRequest{Participants: []uint32{1, 1 << 31}}
	f.Add(nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Evidence{Evidence: evidence}}))
	nonce, session := make([]byte, 32), make([]byte, certificate.RegistrationSize)
	f.Add(nodepb.Encode(&nodepb.SignerMessage{ChallengeNonce: nonce, Proof: &nodepb.KeyProof{}, Registration: session}))
	f.Add(nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: nonce}}))
	f.Add(nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: session}}))
	resetBudgets := func() {
		running.budgets.Lock()
		defer running.budgets.Unlock()
		running.budgets.Budgets = resource.Budgets{}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		resetBudgets()
		for _, channel := range replica.MessageChannels {
			running.receiveMessage(t.Context(), 1, channel, data)
			resetBudgets()
		}
		for index, channel := range replica.CallChannels {
			_, _ = running.serveCall(context.Background(), genesis.Participant(3+index), channel, data)
			running.receiveReply(machine.Call{Peer: 1, Channel: channel}, data, nil)
		}
		decidedRound, err := callOnLoop(context.Background(), running, func(l *loop) (uint64, error) { return running.chain.GetHead().GetDecidedRound(), nil })
		if err != nil || decidedRound != 0 {
			t.Fatalf("the node is at decided round %d (error: %v)", decidedRound, err)
		}
	})
}

func FuzzStoredFiles(f *testing.F) {
	f.Add([]byte(minimalConfigFile))
	f.Add([]byte(`{"version": 3, "sessions": [0], "participant": 2}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := signer.DecodeRecord(data, signing.Hash{}); err == nil && record.Version == 0 {
			t.Fatal("a record without a version is accepted")
		}
		if config, err := parseConfigFile(data, "."); err == nil && config.KeyFile == "" {
			t.Fatal("a configuration without key_file is accepted")
		}
	})
}
