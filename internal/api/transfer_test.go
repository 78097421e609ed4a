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
	"strings"
	"sync"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const benchmarkRowSize = 4096

type publisherFunc func(round uint64, body io.Reader) error

func (f publisherFunc) Publish(_ context.Context, round uint64, body io.Reader) (certificate.Header, error) {
	return certificate.Header{Round: round}, f(round, body)
}

// generatedFile is a safetensors file of one tensor, whose data repeats block.
type generatedFile struct {
	header, block []byte
	dataBytes     int
}

func generateFile(rowCount int, dataType string) generatedFile {
	valueBytes, random := map[string]int{"F32": 4, "BF16": 2}[dataType], rand.New(rand.NewPCG(1, 1))
	file := generatedFile{dataBytes: rowCount * benchmarkRowSize * valueBytes}
	for len(file.block) < 1<<20 {
		file.block = append(file.block, binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(random.NormFloat64()/100)))[4-valueBytes:]...)
	}
	header := fmt.Sprintf(`{"weight":{"dtype":%q,"shape":[%d,%d],"data_offsets":[0,%d]}}`, dataType, rowCount, benchmarkRowSize, file.dataBytes)
	file.header = append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	return file
}

// newReader returns a reader whose WriteTo copies nothing.
func (f generatedFile) newReader() io.Reader {
	parts := []io.Reader{bytes.NewReader(f.header)}
	for rest := f.dataBytes; rest > 0; rest -= len(f.block) {
		parts = append(parts, bytes.NewReader(f.block[:min(len(f.block), rest)]))
	}
	return io.MultiReader(parts...)
}

func (f generatedFile) commitToTwoFragments(file *genesis.File) {
	file.Settings.FragmentCount = 2
	imported := nodetest.Must(model.ImportInitialModel(f.newReader(), model.NewImportOptions(file.Settings)))
	file.Model = nodetest.Must(imported.Describe(genesis.ProtocolVersion, nil))
}

// startLoneServer returns the server of a node without peers. It holds no model if initialModel is nil.
func startLoneServer(b testing.TB, directory string, editGenesis func(*genesis.File), initialModel io.Reader) (*Server, net.Listener) {
	network, fileSystem := testnetwork.New(5, 4, editGenesis), nodetest.Must(store.NewOSFS(directory))
	if err := node.InitDataDirectory(fileSystem, network.Config, initialModel, nil); err != nil {
		b.Fatal(err)
	}
	running := nodetest.Must(node.Start(node.Options{
		Genesis: network.Config, Key: network.Keys[4], FS: fileSystem,
		Dial: func(context.Context, genesis.Participant, string) (net.Conn, error) { return nil, net.ErrClosed },
	}))
	b.Cleanup(func() { running.Close() })
	return NewServer(running, Tokens{Vote: testToken}), nodetest.Must(net.Listen("tcp", "127.0.0.1:0"))
}

func serveUntilCleanup(b testing.TB, server *Server, listener net.Listener) {
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(b.Context(), listener) })
	b.Cleanup(serving.Wait)
}

// BenchmarkDownload reads weights over loopback TCP. The node holds fragment 1 of 2 in memory, and verifies fragment 0 from its file.
// The roofline is a handler that writes a constant buffer.
func BenchmarkDownload(b *testing.B) {
	for _, rowCount := range []int{512, 20_000, 65_536} {
		b.Run(fmt.Sprintf("%dM", rowCount*benchmarkRowSize/1_000_000), func(b *testing.B) { benchmarkDownload(b, rowCount) })
	}
}

func benchmarkDownload(b *testing.B, rowCount int) {
	file := generateFile(rowCount, "F32")
	server, listener := startLoneServer(b, b.TempDir(), file.commitToTwoFragments, file.newReader())
	server.mux.HandleFunc("GET /roofline", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(len(file.header)+file.dataBytes))
		io.Copy(w, file.newReader())
	})
	serveUntilCleanup(b, server, listener)
	var ranges []string
	for rowsBytes, start := file.dataBytes/2/64, 0; len(ranges) < 32; start += 2 * rowsBytes {
		ranges = append(ranges, fmt.Sprintf("%d-%d", start, start+rowsBytes-1))
	}
	for _, test := range []struct{ name, path, ranges string }{
		{"roofline", "/roofline", ""}, {"memory", "/v1/models/0/fragments/1", ""}, {"file", "/v1/models/0/fragments/0", ""}, {"model", "/v1/models/0", ""},
		{"memory_ranges", "/v1/models/0/fragments/1", strings.Join(ranges, ",")}, {"file_ranges", "/v1/models/0/fragments/0", strings.Join(ranges, ",")},
	} {
		b.Run(test.name, func(b *testing.B) {
			request := nodetest.Must(http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+test.path+"?wait=1m", nil))
			if request.Header.Set("Authorization", "Bearer "+testToken); test.ranges != "" {
				request.Header.Set("Range", "bytes="+test.ranges)
			}
			download := func() int64 {
				response := nodetest.Must(http.DefaultClient.Do(request))
				defer response.Body.Close()
				if response.StatusCode >= http.StatusBadRequest {
					b.Fatal(response.Status)
				}
				return nodetest.Must(discardBody(response.Body))
			}
			for b.SetBytes(download()); b.Loop(); {
				download()
			}
		})
	}
}

func discardBody(body io.Reader) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{body}, make([]byte, 256<<10))
}

// BenchmarkPublish sends an update over loopback TCP. The step "discard" is the roofline: the server only reads the body.
func BenchmarkPublish(b *testing.B) {
	for _, rowCount := range []int{256, 10_000, 262_144} {
		for _, dataType := range []string{"F32", "BF16"} {
			for _, step := range []string{"discard", "encode", "seal"} {
				b.Run(fmt.Sprintf("%dM/%s/%s", rowCount*benchmarkRowSize/1_000_000, dataType, step), func(b *testing.B) {
					benchmarkPublish(b, rowCount, dataType, step)
				})
			}
		}
	}
}

func benchmarkPublish(b *testing.B, rowCount int, dataType, step string) {
	server, listener := startLoneServer(b, b.TempDir(), func(file *genesis.File) {
		file.Model.Tensors, file.Settings.UpdateBits = []genesis.Tensor{{Name: "weight", Shape: []int{rowCount, benchmarkRowSize}}}, 1
	}, nil)
	server.Publisher = publisherFunc(func(round uint64, body io.Reader) error {
		if step == "discard" {
			_, err := discardBody(body)
			return err
		}
		pieces, err := server.node.EncodeUpdate(round, body)
		if err == nil && step == "seal" {
			_, err = server.node.SealUpdate(round, pieces)
		}
		return err
	})
	serveUntilCleanup(b, server, listener)
	connection := nodetest.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	file := generateFile(rowCount, dataType)
	prefix := fmt.Appendf(nil, "PUT /v1/rounds/1/update HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n",
		testToken, len(file.header)+file.dataBytes)
	b.SetBytes(int64(file.dataBytes))
	b.ReportAllocs()
	for response := make([]byte, 4096); b.Loop(); {
		nodetest.Must(connection.Write(prefix))
		_, err := io.Copy(connection, file.newReader())
		if count := nodetest.Must(connection.Read(response)); err != nil || !bytes.Contains(response[:count], []byte(http.StatusText(http.StatusAccepted))) {
			b.Fatalf("the response is %q, and the error %v", response[:count], err)
		}
	}
}
