package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
)

func init() {
	registerRoute("GET /v1/models/{round}", (*Server).getModel)
	registerRoute("GET /v1/models/{round}/fragments/{fragment}", (*Server).getFragment)
}

func (s *Server) getModel(w http.ResponseWriter, r *http.Request) error {
	return s.sendWeights(w, r, s.node.OpenWeights)
}

func (s *Server) getFragment(w http.ResponseWriter, r *http.Request) error {
	index, err := parseInteger("fragment", r.PathValue("fragment"), 31)
	if err != nil {
		return err
	}
	if count := s.node.GetGenesis().Settings.GetFragmentCount(); int(index) >= count {
		return newError(http.StatusNotFound, CodeNotFound, "fragment is %d, expected 0 to %d", index, count-1)
	}
	return s.sendWeights(w, r, func(ctx context.Context, round uint64) (*node.WeightsFile, error) {
		return s.node.OpenFragment(ctx, round, int(index))
	})
}

// waitForDownloadSlot waits for the model of the request's round, which it returns, and then for a slot.
func (s *Server) waitForDownloadSlot(r *http.Request) (round uint64, err error) {
	if round, err = parseRound(r); err != nil {
		return 0, err
	}
	if err := s.waitForRound(r, round, s.node.WaitForModel); err != nil {
		return 0, err
	}
	pool := s.pools.currentModels
	if round < s.node.GetStatus().FinalizedRound {
		pool = s.pools.earlierModels
	}
	return round, getExchange(r).switchPool(pool)
}

// abortPartialResponse returns err, unless the status is sent. Aborting the connection then keeps the client from taking a prefix for the whole body.
func abortPartialResponse(r *http.Request, err error) error {
	if err != nil && getExchange(r).hasWritten {
		panic(http.ErrAbortHandler)
	}
	return err
}

// sendWeights answers with the result of open, or with the ranges of it that the request names.
func (s *Server) sendWeights(w http.ResponseWriter, r *http.Request, open func(context.Context, uint64) (*node.WeightsFile, error)) error {
	round, err := s.waitForDownloadSlot(r)
	if err != nil {
		return err
	}
	file, err := open(r.Context(), round)
	if err != nil {
		return err
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("ETag", fmt.Sprintf("%q", file.Hash))
	response, content := &deferredResponse{ResponseWriter: w}, &guardedReader{reader: file}
	http.ServeContent(response, r, "", time.Time{}, io.NewSectionReader(content, 0, file.Size()))
	if err = content.stop(); response.status >= http.StatusBadRequest {
		err = newError(response.status, CodeBadRequest, "Range %.100q or a precondition does not fit the file, which has %d bytes and the ETag %q",
			r.Header.Get("Range"), file.Size(), file.Hash)
	}
	if err == nil {
		response.sendHeader()
	}
	return abortPartialResponse(r, err)
}

// deferredResponse holds back the header until the first byte of a successful response, so that an error can still replace it.
type deferredResponse struct {
	http.ResponseWriter
	status int
	once   sync.Once
}

func (d *deferredResponse) WriteHeader(status int) { d.status = status }

func (d *deferredResponse) sendHeader() { d.once.Do(func() { d.ResponseWriter.WriteHeader(d.status) }) }

func (d *deferredResponse) Write(data []byte) (int, error) {
	if d.status >= http.StatusBadRequest {
		return len(data), nil
	}
	d.sendHeader()
	return d.ResponseWriter.Write(data)
}

// downloadBuffers are large enough that the node verifies the chunks of one read on all cores.
var downloadBuffers = sync.Pool{New: func() any { return new([4 << 20]byte) }}

// ReadFrom replaces the small buffer of io.Copy.
func (d *deferredResponse) ReadFrom(reader io.Reader) (int64, error) {
	buffer := downloadBuffers.Get().(*[4 << 20]byte)
	defer downloadBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{d}, reader, buffer[:])
}

// guardedReader keeps the error that http.ServeContent ignores, and ends the reads of its goroutine, which can outlive the call.
type guardedReader struct {
	mutex  sync.Mutex
	reader io.ReaderAt
	err    error
}

func (g *guardedReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.err == nil {
		if count, g.err = g.reader.ReadAt(buffer, offset); count == len(buffer) {
			g.err = nil
		}
	}
	return count, g.err
}

// stop returns the error of an earlier read, and makes later ones fail.
func (g *guardedReader) stop() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := g.err
	g.err = cmp.Or(err, io.ErrClosedPipe)
	return err
}

// GetFragment is GetModel for one fragment.
func (c *Client) GetFragment(ctx context.Context, round uint64, index int, wait time.Duration) (io.ReadCloser, error) {
	return c.Send(ctx, http.MethodGet, fmt.Sprintf("/v1/models/%d/fragments/%d?wait=%s", round, index, formatWait(wait)), nil)
}
