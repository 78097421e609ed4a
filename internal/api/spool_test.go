package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// delayedReader waits for delay or the end of ctx before each read.
type delayedReader struct {
	io.Reader
	ctx   context.Context
	delay time.Duration
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	if parallel.Sleep(r.ctx, r.delay); r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	return r.Reader.Read(buffer)
}

// drainingPublisher reads each update in parts of progressBytes.
type drainingPublisher struct{}

func (drainingPublisher) Publish(_ context.Context, _ uint64, body io.Reader) (certificate.Header, error) {
	return certificate.Header{}, drainBody(body)
}

func drainBody(body io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{body}, make([]byte, progressBytes))
	return err
}

func TestPartialUploadsAbortNoHolderOfAnUploadSlot(t *testing.T) {
	server := NewServer(startTestNetwork(t)[0].server.node, Tokens{Vote: testToken})
	server.Publisher = drainingPublisher{}
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	for range 2 * maxConcurrentUploads {
		body := io.MultiReader(bytes.NewReader(make([]byte, 200<<10)), delayedReader{ctx: ctx, delay: time.Hour})
		request := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/rounds/1/update", body)
		request.Header.Set("Authorization", "Bearer "+testToken)
		requests.Go(func() { server.ServeHTTP(httptest.NewRecorder(), request) })
	}
	time.Sleep(2 * maxContendedStallTime)
	pool := server.pools.uploads
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.aborts) > 0 {
		t.Errorf("aborts are %v, expected none", pool.aborts)
	}
}

func TestFailedSpoolWriteKeepsTheBody(t *testing.T) {
	readOnlyFile, err := os.Open(os.DevNull)
	requireNoError(t, err)
	defer readOnlyFile.Close()
	writableFile, err := os.CreateTemp(t.TempDir(), "")
	requireNoError(t, err)
	defer writableFile.Close()
	expected := strings.Repeat("abc", progressBytes+1)
	for _, file := range []*os.File{readOnlyFile, writableFile} {
		body, err := spoolBody(file, strings.NewReader(expected), func(int) {})
		requireNoError(t, err)
		if actual, err := io.ReadAll(body); err != nil || string(actual) != expected {
			t.Errorf("%s: read %d bytes with error %v, expected the %d original ones", file.Name(), len(actual), err, len(expected))
		}
	}
}

func TestFullSpoolBudgetAbortsTheMostStalledUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newSlotPools().spools
		var uploads []*exchange
		for range 3 {
			e, _ := newExchange(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil), time.Minute)
			e.recordProgress()
			budget.reserve(e, 40, 100)
			e.beginTransfer()
			uploads = append(uploads, e)
			time.Sleep(time.Second)
		}
		for index, e := range uploads {
			if isAborted := e.ctx.Err() != nil; isAborted != (index == 0) {
				t.Errorf("upload %d: isAborted is %t", index, isAborted)
			}
			budget.release(e)
		}
		if budget.totalBytes != 0 {
			t.Errorf("totalBytes is %d, expected 0", budget.totalBytes)
		}
	})
}
