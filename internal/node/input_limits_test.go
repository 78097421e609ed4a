package node_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// fieldLimit is the greatest valid length, count or index of a field. buildInput returns an otherwise valid input with value.
type fieldLimit struct {
	name       string
	limit      int
	buildInput func(value int) []byte
}

// unknownField is a Protocol Buffers field that no message defines.
const unknownField = 100

func encodeUnknownFields(count int) []byte {
	return bytes.Repeat(append(protowire.AppendTag(nil, unknownField, protowire.VarintType), 0), count)
}

// padMessage appends an unknown field of 128 to 16,383 bytes, so that the result has byteCount bytes.
func padMessage(data []byte, byteCount int) []byte {
	data = protowire.AppendTag(data, unknownField, protowire.BytesType)
	return protowire.AppendBytes(data, make([]byte, byteCount-len(data)-2))
}

func encodeUint16(value int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(value)) }

func (s *inputSweep) getFaultyID() genesis.Participant { return genesis.Participant(s.faulty.Index) }

// findLargestSample returns the longest recorded input of channel.
func (s *inputSweep) findLargestSample(channel machine.Channel) []byte {
	return s.samples[channel][slices.Max(slices.Collect(maps.Keys(s.samples[channel])))]
}

func (s *inputSweep) listGossipLimits() []fieldLimit {
	creatorCount, lastMember := len(s.Config.FullNodes), len(s.Config.Members)-1
	streamCount := (int(gossip.NotePads) + 1) * creatorCount
	encode := func(batch *gossip.Batch) []byte { return nodetest.Must(proto.Marshal(batch)) }
	encodeNotes := func(kind gossip.NoteKind, count, bodyBytes int) []byte {
		batch, body := new(gossip.Batch), make([]byte, bodyBytes)
		for index := range uint32(count) {
			signature := s.faulty.Key.Sign(signing.NewMessage("note", s.Config.NetworkID).Uint64(s.round).
				Uint32(uint32(s.faulty.Index)).Uint8(uint8(kind)).Uint32(index + 1).Bytes(body))
			stream := uint32(int(kind)*creatorCount + s.faulty.Index)
			batch.Notes = append(batch.Notes, &gossip.SignedNote{Stream: stream, Sequence: index + 1, Body: body, Signature: signature[:]})
		}
		return encode(batch)
	}
	return []fieldLimit{
		{"field count", gossip.MaxMessageFields, encodeUnknownFields},
		{"announced stream", streamCount - 1, func(stream int) []byte {
			return encode(&gossip.Batch{Announcements: []uint32{uint32(stream), 1}})
		}},
		{"request count", streamCount, func(count int) []byte { return encode(&gossip.Batch{Requests: make([]uint32, 2*count)}) }},
		{"subscribed creator", creatorCount - 1, func(creator int) []byte { return encode(&gossip.Batch{Subscriptions: []byte{1 << creator}}) }},
		{"fetched range count", dag.MaxRequestBytes / len(dag.BuildRangeRequest(0, 1, 1)), func(count int) []byte {
			return encode(&gossip.Batch{FetchRequests: [][]byte{bytes.Repeat(dag.BuildRangeRequest(0, 1, 1), count)}})
		}},
		{"reveal bytes", gossip.MaxRevealBytes, func(count int) []byte { return encode(&gossip.Batch{Keys: [][]byte{make([]byte, 2+count)}}) }},
		{"participant of a key", lastMember, func(id int) []byte { return encode(&gossip.Batch{Keys: [][]byte{encodeUint16(id)}}) }},
		{"announced key", lastMember, func(id int) []byte { return encode(&gossip.Batch{KeyAnnouncements: append(encodeUint16(id), 0, 0)}) }},
		{"requested key", lastMember, func(id int) []byte { return encode(&gossip.Batch{KeyRequests: encodeUint16(id)}) }},
		{"attestation bytes", gossip.MaxAttestationBytes, func(count int) []byte { return encodeNotes(gossip.NoteAttestation, 1, count) }},
		{"attestation count", gossip.MaxAttestationCount, func(count int) []byte { return encodeNotes(gossip.NoteAttestation, count, 0) }},
		{"progress bytes", gossip.MaxProgressBytes, func(count int) []byte { return encodeNotes(gossip.NoteProgress, 1, count) }},
		{"progress count", gossip.MaxProgressCount, func(count int) []byte { return encodeNotes(gossip.NoteProgress, count, 0) }},
	}
}

func (s *inputSweep) listAddressRecords(count int) [][]byte {
	record := addressbook.Record{Participant: s.getFaultyID(), Sequence: 1, RosterAddress: s.faulty.Address, Address: s.faulty.Address}
	return slices.Repeat([][]byte{record.Sign(s.Config.NetworkID, s.faulty.Key).Append(nil)}, count)
}

// encodeHeaderSubmission repeats a header of a round that the node cannot have opened.
func (s *inputSweep) encodeHeaderSubmission(count int) []byte {
	header := certificate.Header{Participant: s.getFaultyID(), Round: math.MaxUint64}.Sign(s.Config.NetworkID, s.faulty.Key).Append(nil)
	submission := &nodepb.HeaderSubmission{Headers: slices.Repeat([][]byte{header}, count)}
	return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Headers{Headers: submission}})
}

func (s *inputSweep) listNodeLimits() []fieldLimit {
	id, networkID := s.getFaultyID(), s.Config.NetworkID
	decided := &nodepb.RoundCertificates{Model: nodetest.Must(s.Labs[0].GetRound(1)).Model.Append(nil)}
	return []fieldLimit{
		{"field count", nodepb.MaxFieldCount, encodeUnknownFields},
		{"address record count", catchup.MaxAddressRecords, func(count int) []byte {
			return nodepb.Encode(&nodepb.Message{AddressRecords: s.listAddressRecords(count)})
		}},
		{"round count", 512, func(count int) []byte {
			return nodepb.Encode(&nodepb.Message{Certificates: slices.Repeat([]*nodepb.RoundCertificates{decided}, count)})
		}},
		{"amendment bytes", genesis.MaxAmendmentBytes, func(count int) []byte {
			change := certificate.Change{ConfigDigest: s.Config.Digest, Amendment: ("remove = [4] #" + strings.Repeat("x", count))[:count]}
			change.Approvals.Signatures = []certificate.Signature{{Signer: id, Signature: s.faulty.Key.Sign(change.Message(networkID))}}
			return nodepb.Encode(&nodepb.Message{Changes: [][]byte{change.Append(nil)}})
		}},
	}
}

func (s *inputSweep) listPayloadControlLimits() []fieldLimit {
	const maxListLength = 4096
	chunkCount := update.NewGeometry(availability.GetCodecLayout(s.Config, 1)).ChunkCount
	encode := func(message dispersal.Message) []byte {
		message.Round = s.round
		return message.Encode()
	}
	return []fieldLimit{
		{"participant", len(s.Config.Members) - 1, func(id int) []byte { return encode(dispersal.Message{Announcements: append(encodeUint16(id), 0)}) }},
		{"chunk index", chunkCount - 1, func(index int) []byte { return encode(dispersal.Message{Rejections: []byte{0, 0, byte(index)}}) }},
		{"segment index", chunkCount - 1, func(index int) []byte { return encode(dispersal.Message{Requests: []byte{0, 0, 0, 0, byte(index)}}) }},
		{"index of an interest", chunkCount - 1, func(index int) []byte { return encode(dispersal.Message{Interest: 1 << index}) }},
		{"index of a first copy", chunkCount - 1, func(index int) []byte { return encode(dispersal.Message{FirstCopies: 1 << index}) }},
		{"request count", maxListLength, func(count int) []byte { return encode(dispersal.Message{Requests: make([]byte, 5*count)}) }},
		{"rejection count", maxListLength, func(count int) []byte { return encode(dispersal.Message{Rejections: make([]byte, 3*count)}) }},
		{"reveal bytes", len(update.Reveal{}), func(count int) []byte { return encode(dispersal.Message{Reveal: make([]byte, count)}) }},
	}
}

// signRegistration returns a registration of the key of lab.
func signRegistration(config *genesis.Config, lab *nodetest.Lab, round uint64, generation uint32, session uint64) []byte {
	registration := certificate.Registration{
		Participant: genesis.Participant(lab.Index), Round: round, Generation: generation, Session: certificate.Session(session),
	}
	return registration.Sign(config.NetworkID, lab.Key).Append(nil)
}

func encodeSessionRequest(session []byte) []byte {
	return nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: session}})
}

func encodeKeyCheckRequest(nonce []byte) []byte {
	return nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: nonce}})
}

func encodeExplainRequest(round uint64) []byte { return signing.Message{1}.Uint64(round).Uint32(0) }

func (s *inputSweep) getInitialCheckpoint() aggregation.Blob {
	return aggregation.Blob{Kind: aggregation.BlobCheckpoint, Root: s.Config.Model.InitialHash}
}

func (s *inputSweep) listLimits(kind inputType) []fieldLimit {
	resize := func(data []byte, length int) []byte { return append(slices.Clone(data), 0)[:length] }
	session := signRegistration(s.Config, s.faulty, s.round, 9, 0)
	switch kind.channel {
	case machine.ChannelGossip:
		return s.listGossipLimits()
	case machine.ChannelNode:
		return s.listNodeLimits()
	case machine.ChannelSync:
		return []fieldLimit{
			{"field count", nodepb.MaxFieldCount, func(count int) []byte {
				return append(nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Addresses{}}), encodeUnknownFields(count-1)...)
			}},
			{"header count", 256, s.encodeHeaderSubmission},
		}
	case machine.ChannelSigner:
		encode := func(session []byte) []byte { return nodepb.Encode(&nodepb.SignerMessage{Registration: session}) }
		var limits []fieldLimit
		if kind.isCall {
			encode = encodeSessionRequest
			limits = append(limits, fieldLimit{"nonce bytes", 32, func(count int) []byte { return encodeKeyCheckRequest(make([]byte, count)) }})
		}
		return append(limits,
			fieldLimit{"message bytes", signer.MaxMessageBytes, func(count int) []byte { return padMessage(encode(session), count) }},
			fieldLimit{"session bytes", len(session), func(count int) []byte { return encode(resize(session, count)) }})
	case machine.ChannelPayloadControl:
		return s.listPayloadControlLimits()
	case machine.ChannelPayload:
		geometry := update.NewGeometry(availability.GetCodecLayout(s.Config, 1))
		frame, _, err := geometry.CutFrame(s.findLargestSample(kind.channel)[len(encodeRound(0)):])
		s.Require(err)
		return []fieldLimit{{"frame count", 256, func(count int) []byte { return append(encodeRound(s.round), bytes.Repeat(frame, count)...) }}}
	case machine.ChannelResult:
		return []fieldLimit{{"root count", availability.MaxStripeCount, func(count int) []byte {
			return append(signing.Message{}.Uint64(s.round).Uint64(1<<64-1), bytes.Repeat([]byte{1}, count*len(signing.Hash{}))...)
		}}}
	case machine.ChannelBlob:
		lastIndex := model.GetCheckpointBlob(s.Config, 0, s.Config.Fragment(0)).GetChunkCount() - 1
		return []fieldLimit{{"chunk index", lastIndex, func(index int) []byte { return blob.EncodeRequest(s.getInitialCheckpoint(), index) }}}
	case machine.ChannelExplain:
		request := encodeExplainRequest(1)
		return []fieldLimit{{"request bytes", len(request), func(count int) []byte { return resize(request, count) }}}
	case machine.ChannelShares:
		listBytes := len(nodetest.Must(keyshare.DecodeRequest(s.findLargestSample(kind.channel))).List)
		return []fieldLimit{{"list bytes", listBytes, func(count int) []byte { return keyshare.Request{Round: s.round, List: make([]byte, count)}.Encode() }}}
	}
	panic(fmt.Sprintf("channel %v has no limits", kind.channel))
}

// isAccepted reports whether the node answers a call, or keeps the link after a message.
func (s *inputSweep) isAccepted(kind inputType, data []byte) bool {
	s.reconnect()
	if kind.isCall {
		_, err := s.host.Call(s.Context, 0, kind.channel, data)
		return err == nil
	}
	closedLinkCount := s.closedLinkCount.Load()
	s.sendInput(kind, data)
	time.Sleep(200 * time.Millisecond)
	return s.closedLinkCount.Load() == closedLinkCount
}

// The test is serial, because it measures the allocations of the process.
func TestEachFieldIsAcceptedAtItsLimitAndRefusedBeyond(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, Timeout: 10 * time.Minute}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		s := startInputSweep(w, w.Labs[3])
		s.reconnect()
		defer func() { s.host.Close() }()
		for _, kind := range inputTypes {
			for _, field := range s.listLimits(kind) {
				for _, value := range []int{field.limit, field.limit + 1} {
					data, before := field.buildInput(value), countAllocatedBytes()
					isAccepted := s.isAccepted(kind, data)
					if allocation := countAllocatedBytes() - before; isAccepted != (value == field.limit) || allocation > maxInputAllocation {
						t.Errorf("channel %v, %s %d with the limit %d: isAccepted is %v after %d allocated bytes",
							kind.channel, field.name, value, field.limit, isAccepted, allocation)
					}
				}
				// Gossip refuses the sender of an invalid message for the rest of the round.
				if kind.channel == machine.ChannelGossip {
					s.runRound()
				}
			}
			s.runRound()
		}
	})
}
