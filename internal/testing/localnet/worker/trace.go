package worker

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// startTrace returns a frame observer that counts what the node sends. The
// counts are reported after each round.
func (w *worker) startTrace() func(transport.Frame) {
	var mutex sync.Mutex
	rows := map[history.TraceRow]history.TraceRow{}
	w.eventListeners = append(w.eventListeners, func(event node.Event) {
		if event.Kind == node.EventModel {
			mutex.Lock()
			defer mutex.Unlock()
			w.reportEntry(history.Entry{Kind: history.KindTrace, Trace: slices.Collect(maps.Values(rows))})
		}
	})
	return func(frame transport.Frame) {
		if !frame.Outbound {
			return
		}
		parts := measureParts(frame)
		mutex.Lock()
		defer mutex.Unlock()
		for part, byteCount := range parts {
			key := history.TraceRow{Type: frame.Channel.String() + "." + part, IsNeighbor: frame.Neighbor}
			row := key
			row.FrameCount, row.ByteCount = rows[key].FrameCount+1, rows[key].ByteCount+uint64(byteCount)
			rows[key] = row
		}
	}
}

// measureParts returns the size of each field of the message in frame.
func measureParts(frame transport.Frame) map[string]int {
	var candidates []proto.Message
	switch frame.Channel {
	case transport.ChannelPayload, transport.ChannelBlob:
		return map[string]int{"chunks": len(frame.Data)}
	case transport.ChannelGossip:
		if _, batch, err := gossip.DecodeBatch(frame.Data); err == nil && len(batch.ProtoReflect().GetUnknown()) == 0 {
			return measureFields(batch.ProtoReflect())
		}
	case transport.ChannelNode:
		candidates = []proto.Message{new(nodepb.Message)}
	case transport.ChannelPayloadControl:
		if _, err := dispersal.DecodeMessage(frame.Data); err == nil {
			return map[string]int{"message": len(frame.Data)}
		}
	case machine.ChannelResult:
		if aggregation.CheckAnnouncement(frame.Data) == nil {
			return map[string]int{"announcement": len(frame.Data)}
		}
	case transport.ChannelExplain, machine.ChannelShares:
		return map[string]int{"call": len(frame.Data)}
	case transport.ChannelSync:
		candidates = []proto.Message{new(nodepb.Request), new(nodepb.Reply)}
	case machine.ChannelSigner:
		candidates = []proto.Message{new(nodepb.SignerMessage)}
		if frame.Call {
			candidates = []proto.Message{new(nodepb.SignerRequest), new(nodepb.SignerReply)}
		}
	}
	for _, message := range candidates {
		if proto.Unmarshal(frame.Data, message) != nil || len(message.ProtoReflect().GetUnknown()) > 0 {
			continue
		}
		if frame.Call {
			// A frame does not say whether it is the request or the reply of a call.
			return map[string]int{"call": len(frame.Data)}
		}
		return measureFields(message.ProtoReflect())
	}
	return map[string]int{history.TraceUnrecognized: len(frame.Data)}
}

func measureFields(message protoreflect.Message) map[string]int {
	sizes := map[string]int{}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		single := message.New()
		single.Set(field, value)
		sizes[string(field.Name())] = proto.Size(single.Interface())
		return true
	})
	return sizes
}
