package blob

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/signing"
)

var (
	testData   = []byte("five chunks, the last of which is shorter")
	testSource = Wrap(merkle.Blob{Context: []byte("test"), Size: int64(len(testData)), ChunkSize: 10}, testData)
)

func buildResponse(chunkIndex int) []byte {
	_, tree := testSource.GetContents()
	response, chunk := NewResponse(testSource.Layout, tree, chunkIndex)
	copy(chunk, testData[10*chunkIndex:])
	return response
}

func TestBufferIsCompleteOnlyWithEveryChunk(t *testing.T) {
	buffer := NewBuffer(testSource.Layout, testSource.Root)
	for _, chunkIndex := range []int{4, 0, 0, 2, 1, 3} {
		if data, _ := buffer.GetContents(); data != nil {
			t.Fatalf("the buffer is complete before chunk %d", chunkIndex)
		}
		if err := buffer.AddChunk(chunkIndex, buildResponse(chunkIndex)); err != nil {
			t.Fatal(err)
		}
	}
	if data, tree := buffer.GetContents(); !bytes.Equal(data, testData) || tree.GetRoot() != testSource.Root {
		t.Errorf("the buffer holds %q", data)
	}
}

func FuzzResponse(f *testing.F) {
	f.Add(buildResponse(1))
	f.Add(buildResponse(2))
	f.Add(append(buildResponse(1), 0))
	f.Add([]byte{255})
	f.Fuzz(func(t *testing.T, response []byte) {
		err := NewBuffer(testSource.Layout, testSource.Root).AddChunk(1, response)
		if (err == nil) != bytes.Equal(response, buildResponse(1)) {
			t.Errorf("response %x gives error %v", response, err)
		}
	})
}

func FuzzRequest(f *testing.F) {
	f.Add(EncodeRequest(aggregation.Blob{Kind: aggregation.BlobPart, Index: 3, Round: 7, Root: signing.Hash{9}}, 1<<31))
	f.Fuzz(func(t *testing.T, request []byte) {
		if id, chunkIndex, err := DecodeRequest(request); err == nil && !bytes.Equal(EncodeRequest(id, chunkIndex), request) {
			t.Errorf("request %x decodes to chunk %d of %v", request, chunkIndex, id)
		}
	})
}
