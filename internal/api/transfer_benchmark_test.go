package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const benchmarkRowSize = 4096

type publisherFunc func(round uint64, body io.Reader) error

func (f publisherFunc) Publish(_ context.Context, round uint64, body io.Reader) (certificate.Header, error) {
	return certificate.Header{Round: round}, f(round, body)
}

// repeatedValues is an endless sequence of one block of encoded values.
type repeatedValues []byte

func (v repeatedValues) writeBody(writer io.Writer, byteCount int) (err error) {
	for ; byteCount > 0 && err == nil; byteCount -= len(v) {
		_, err = writer.Write(v[:min(len(v), byteCount)])
	}
	return err
}

func generateValues(valueBytes int) (values repeatedValues) {
	random := rand.New(rand.NewPCG(1, 1))
	for len(values) < 1<<20 {
		values = append(values, binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(random.NormFloat64()/100)))[4-valueBytes:]...)
	}
	return values
}

// serveWithoutModel returns a server whose node knows the shape of a model, which it does not hold.
func serveWithoutModel(b *testing.B, rowCount int) (*Server, net.Listener) {
	network := testnetwork.New(5, 4, func(file *genesis.File) {
		file.Model.Tensors, file.Settings.UpdateBits = []genesis.Tensor{{Name: "weight", Shape: []int{rowCount, benchmarkRowSize}}}, 1
	})
	fileSystem := memoryfs.New()
	if err := node.InitDataDirectory(fileSystem, network.Config, nil, nil); err != nil {
		b.Fatal(err)
	}
	running := nodetest.Must(node.Start(node.Options{
		Genesis: network.Config, Key: network.Keys[4], FS: fileSystem,
		Dial: func(context.Context, genesis.Participant, string) (net.Conn, error) { return nil, net.ErrClosed },
	}))
	b.Cleanup(func() { running.Close() })
	return NewServer(running, Tokens{Vote: testToken}), nodetest.Must(net.Listen("tcp", "127.0.0.1:0"))
}

// BenchmarkPublish sends an update over loopback TCP. The step "discard" is the roofline: the server only reads the body.
func BenchmarkPublish(b *testing.B) {
	for _, rowCount := range []int{256, 10_000, 262_144} {
		for _, dataType := range []struct {
			name       string
			valueBytes int
		}{{"F32", 4}, {"BF16", 2}} {
			for _, step := range []string{"discard", "encode", "seal"} {
				b.Run(fmt.Sprintf("%dM/%s/%s", rowCount*benchmarkRowSize/1_000_000, dataType.name, step), func(b *testing.B) {
					benchmarkPublish(b, rowCount, dataType.name, dataType.valueBytes, step)
				})
			}
		}
	}
}

func benchmarkPublish(b *testing.B, rowCount int, dataType string, valueBytes int, step string) {
	server, listener := serveWithoutModel(b, rowCount)
	buffer := make([]byte, 1<<20)
	server.Publisher = publisherFunc(func(round uint64, body io.Reader) error {
		if step == "discard" {
			_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{body}, buffer)
			return err
		}
		pieces, err := server.node.EncodeUpdate(round, body)
		if err == nil && step == "seal" {
			_, err = server.node.SealUpdate(round, pieces)
		}
		return err
	})
	go server.Serve(b.Context(), listener)
	connection := nodetest.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	values, dataBytes := generateValues(valueBytes), rowCount*benchmarkRowSize*valueBytes
	header := fmt.Sprintf(`{"weight":{"dtype":%q,"shape":[%d,%d],"data_offsets":[0,%d]}}`, dataType, rowCount, benchmarkRowSize, dataBytes)
	prefix := fmt.Appendf(nil, "PUT /v1/rounds/1/update HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s%s",
		testToken, 8+len(header)+dataBytes, binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header)
	b.SetBytes(int64(dataBytes))
	b.ReportAllocs()
	for response := make([]byte, 4096); b.Loop(); {
		nodetest.Must(connection.Write(prefix))
		err := values.writeBody(connection, dataBytes)
		if count := nodetest.Must(connection.Read(response)); err != nil || !bytes.Contains(response[:count], []byte(http.StatusText(http.StatusAccepted))) {
			b.Fatalf("the response is %q, and the error %v", response[:count], err)
		}
	}
}
