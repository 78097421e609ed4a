package catchup

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

func TestOversizedRepliesAreRefused(t *testing.T) {
	c := newCluster(t, 4)
	batch := []*nodepb.RoundCertificates{{Model: certificate.Model{}.Append(nil)}}
	for name, data := range map[string][]byte{
		"8 MB of empty entries": bytes.Repeat(nodepb.Encode(&nodepb.Reply{Certificates: []*nodepb.RoundCertificates{{}}}), 4_000_000),
		"one empty entry":       nodepb.Encode(&nodepb.Reply{Certificates: []*nodepb.RoundCertificates{{}}}),
		"too many rounds":       nodepb.Encode(&nodepb.Reply{Certificates: slices.Repeat(batch, maxBatchRounds+1)}),
		"too many addresses":    nodepb.Encode(&nodepb.Reply{AddressRecords: make([][]byte, MaxAddressRecords+1)}),
		"too many bytes":        nodepb.Encode(&nodepb.Reply{Evidence: [][]byte{make([]byte, MaxMessageBytes)}}),
	} {
		if _, err := (Server{c.nodes[0].store}).ReadReply(1, data); err == nil {
			t.Errorf("a reply with %s is accepted", name)
		}
	}
}

func TestFloodOfHeadersIsChargedAndBounded(t *testing.T) {
	c := newCluster(t, 4)
	n := c.nodes[0]
	for round := range uint64(20) {
		var headers []certificate.Header
		for payload := range byte(10) {
			headers = append(headers, c.signHeader(round, payload))
		}
		input := c.requireInput(Server{n.store}.ReadRequest(4, encodeHeaderSubmission(headers...)))
		if n.ServeCall(0, input); input.Cost < len(headers)*SignatureCost {
			t.Fatalf("%d headers cost %d", len(headers), input.Cost)
		}
	}
	ready := n.Ready()
	keepsTooMuch := len(n.headers.pending[4]) > maxVariants || len(n.headers.rounds) > 1
	if len(ready.RoundHeaders) > maxVariants || len(ready.Evidence) != 1 || keepsTooMuch {
		t.Errorf("the output is %+v, and the node keeps %+v", ready, n.headers)
	}
}

// No input without a quorum of keys may panic, extend the history or prove a conflict.
func FuzzServer(f *testing.F) {
	progress := &nodepb.Progress{DecidedRound: math.MaxUint64, CertifiedRound: math.MaxUint64}
	batch := []*nodepb.RoundCertificates{{Decision: certificate.Decision{Statement: certificate.DecisionStatement{Round: 1}}.Append(nil)}}
	f.Add(nodepb.Encode(&nodepb.Message{Progress: progress, RequestCertificates: true, Certificates: batch}))
	f.Add(nodepb.Encode(&nodepb.Reply{Progress: &nodepb.Progress{DecidedRound: 1}, Evidence: [][]byte{{1, 1}}}))
	f.Add(encodeCertificateRequest(progress, math.MaxUint32))
	f.Add(encodeHeaderSubmission(certificate.Header{Participant: math.MaxUint32, Round: math.MaxUint64}))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(t, 4)
		c.certifyRound(c.nodes, missing)
		n, server := c.nodes[0], Server{c.nodes[0].store}
		c.connectNodes(n, c.nodes[1])
		if input, err := server.ReadMessage(1, data); err == nil {
			n.Receive(0, input)
		}
		if input, err := server.ReadRequest(1, data); err == nil {
			n.ServeCall(0, input)
		}
		call := n.Ready().Calls[0]
		input, _ := server.ReadReply(call.Peer, data)
		n.HandleReply(0, call.ID, call.Peer, input)
		if n.Ready(); len(n.store.decisions) != 1 || n.GetConflict() != nil {
			t.Fatalf("the node has %d decisions and conflict %v", len(n.store.decisions), n.GetConflict())
		}
	})
}

func FuzzCompleteRounds(f *testing.F) {
	entry := &nodepb.RoundCertificates{Decision: certificate.Decision{}.Append(nil), Model: certificate.Model{}.Append(nil)}
	f.Add(nodepb.Encode(&nodepb.Message{Certificates: []*nodepb.RoundCertificates{{Model: entry.Model}, entry, {}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var message nodepb.Message
		if nodepb.Decode(data, &message) != nil {
			return
		}
		for _, heldDecision := range []*certificate.Decision{nil, {}} {
			if decisions, models := decodeCompleteRounds(message.Certificates, heldDecision); len(decisions) != len(models) || len(models) > len(message.Certificates) {
				t.Fatalf("%d entries give %d decisions and %d models", len(message.Certificates), len(decisions), len(models))
			}
		}
	})
}
