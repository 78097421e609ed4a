package payload

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// startReceiver returns the round of node 0, which needs the returned frames of the unreleased update of node 1.
func startReceiver(t testing.TB) (*cluster, *Round, []chunkFrame) {
	c := startCluster(t, clusterOptions{labCount: 4, fullNodeCount: 4, stripeCount: 8, parameterCount: 8 * 64 * 40, period: time.Hour})
	c.openRound(1)
	header := c.storeUpdate(1, 1)
	round := c.nodes[0].round
	round.AddHeaders([]certificate.Header{header})
	c.waitUntil("node 1 is subscribed", func() bool {
		round.mutex.Lock()
		defer round.mutex.Unlock()
		return round.peers[1] != nil && round.peers[1].isSubscribed
	})
	frames, err := round.geometry.buildFrames(c.config.NetworkID, 1, 1, c.pieces[getKey(header)])
	c.requireNoError(err)
	return c, round, slices.DeleteFunc(frames, func(frame chunkFrame) bool { return !round.startStripes.Contains(frame.index) })
}

func encodeFrame(frame chunkFrame) []byte { return append(frame.appendHeader(nil), frame.data...) }

func TestChunkWithProofOfAnotherChunkIsRejected(t *testing.T) {
	_, round, frames := startReceiver(t)
	if err := round.receiveChunks(1, encodeFrame(frames[0])); err != nil {
		t.Fatal(err)
	}
	forged := frames[0]
	forged.index = frames[1].index
	if err := round.receiveChunks(1, encodeFrame(forged)); err == nil {
		t.Fatal("a chunk was accepted at another index")
	}
	round.mutex.Lock()
	defer round.mutex.Unlock()
	if stored := round.updates[forged.key].stored; stored != 1<<frames[0].index {
		t.Fatalf("stored chunks are %#x, expected only chunk %d", stored, frames[0].index)
	}
}

func TestPayloadHashBindsRoundAndParticipant(t *testing.T) {
	config := testnetwork.New(4, 4).Config
	pieces, err := GetCodecLayout(config).Encode(make([]float32, config.Model.ParameterCount()))
	if err != nil {
		t.Fatal(err)
	}
	hashes := map[signing.Hash]bool{}
	for index := range 4 {
		hash, err := HashPayload(config, uint64(1+index/2), genesis.Participant(index%2), pieces)
		if err != nil || hashes[hash] {
			t.Fatalf("case %d: error %v, or a repeated hash", index, err)
		}
		hashes[hash] = true
	}
}

func TestFetchBlobReplacesFaultySources(t *testing.T) {
	c := startCluster(t, clusterOptions{labCount: 13, fullNodeCount: 12, stripeCount: 1, getHooks: func(_ *cluster, id genesis.Participant) Hooks {
		switch {
		case id == 11:
			return Hooks{}
		case id%2 == 0:
			return Hooks{AlterBlobChunk: func(_ BlobID, chunk []byte) []byte { return make([]byte, len(chunk)) }}
		default:
			return Hooks{DelayServe: func(uint64, genesis.Participant, int) time.Duration { return -1 }}
		}
	}})
	data := make([]byte, 100_001)
	rand.NewChaCha8([32]byte{}).Read(data)
	layout := merkle.Blob{Size: int64(len(data)), ChunkSize: 4096}
	tree := layout.BuildTree(data)
	id := BlobID{BlobCheckpoint, 0, tree.Root()}
	c.mutex.Lock()
	c.blobs[id] = &Blob{layout, tree, bytes.NewReader(data)}
	c.mutex.Unlock()
	fetched := make(Buffer, len(data))
	if _, err := c.nodes[12].service.FetchBlob(c.ctx, id, layout, fetched); err != nil || !bytes.Equal(fetched, data) {
		t.Fatalf("error %v, or other contents", err)
	}
}

func FuzzPeerMessages(f *testing.F) {
	c, round, frames := startReceiver(f)
	chunkRange := &ChunkRange{Participant: 1, PayloadHash: frames[0].key.payloadHash[:], Chunks: 3}
	control, err := proto.Marshal(&ControlMessage{
		Round: 1, Subscription: &Subscription{Chunks: 7}, HaveParticipants: []uint32{1}, HaveChunks: []uint64{255},
		Requests: []*ChunkRange{chunkRange}, Rejections: []*ChunkRange{chunkRange}, Shortages: []*ChunkRange{chunkRange},
	})
	c.requireNoError(err)
	f.Add(control)
	f.Add(encodeFrame(frames[0]))
	f.Add(encodeBlobRequest(BlobID{Kind: BlobStripeResult, Round: 1}, 0))
	f.Add(append([]byte{attestationVersion, 0, 0, 0, 0, 0, 0, 0, 1}, make([]byte, hashBytes)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var message ControlMessage
		if proto.Unmarshal(data, &message) == nil {
			_ = round.receiveControl(1, &message)
		}
		_ = round.receiveChunks(1, data)
		_ = round.AddAttestation(1, data)
		if _, err := round.service.serveBlobChunk(t.Context(), 1, data); err == nil {
			t.Error("a blob was served although none exists")
		}
		if _, _, err := decodeBlobChunk(data, signing.Hash{1}, merkle.Blob{Size: 10, ChunkSize: 4}, 1); err == nil {
			t.Error("a chunk verified against an arbitrary root")
		}
	})
}

func TestStalledFetchAsksTwiceAsManySources(t *testing.T) {
	host := startCluster(t, clusterOptions{labCount: 4, fullNodeCount: 4, stripeCount: 1}).nodes[0].host
	fetch := blobFetch{pending: []int{0}, leaves: make([]signing.Hash, 1), callLimit: minBlobCalls, timeout: time.Second}
	for index := range 20 {
		fetch.sources = append(fetch.sources, &blobSource{id: genesis.Participant(100 + index)})
	}
	now, asked := time.Now(), map[*blobSource]bool{}
	for _, expected := range []int{1, 3, 7} {
		for _, call := range fetch.startCalls(now) {
			asked[call.source] = true
		}
		if len(asked) != expected {
			t.Fatalf("%d sources were asked, expected %d", len(asked), expected)
		}
		now = now.Add(time.Minute)
		fetch.expireCalls(now, host)
	}
}
