package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	// responseTimeout bounds the wait for a response's header, and each read of its body.
	responseTimeout = time.Minute
	// rebuildTimeoutFactor extends the wait for the header if the node may first have to rebuild a model.
	rebuildTimeoutFactor = 30
)

// getHeaderTimeout returns the longest wait for the response header of request, or 0 if only its context limits that.
func getHeaderTimeout(request *http.Request) time.Duration {
	timeout := responseTimeout
	matchesRoute := func(method, path string) bool {
		return request.Method == method && strings.Contains(request.URL.Path, path)
	}
	switch {
	case matchesRoute(http.MethodPut, "/update"): // The trainer monitors the progress of its upload.
		return 0
	case matchesRoute(http.MethodGet, "/v1/models/"), matchesRoute(http.MethodGet, "/v1/checkpoints/"),
		matchesRoute(http.MethodPut, "/v1/pins/"),
		// The approval of a rollback pins its model.
		matchesRoute(http.MethodPost, "/v1/proposals"), matchesRoute(http.MethodPut, "/v1/proposals/"):
		timeout *= rebuildTimeoutFactor
	}
	wait, _ := time.ParseDuration(request.URL.Query().Get("wait"))
	return timeout + min(max(wait, 0), maxWait)
}

// sendWithTimeout limits the wait for the header and for each read, but not the duration of a download.
func (c *Client) sendWithTimeout(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	body := timeoutBody{ctx: ctx, cancel: cancel}
	if timeout := getHeaderTimeout(request); timeout > 0 {
		defer body.startTimer(timeout).Stop()
	}
	response, err := c.httpClient.Do(request.WithContext(ctx))
	if err != nil {
		// Unlike HTTP/1, the HTTP/2 transport omits the cause of a cancellation.
		if urlError, isURLError := errors.AsType[*url.Error](err); isURLError && ctx.Err() != nil {
			urlError.Err = context.Cause(ctx)
		}
		cancel(nil)
		return nil, err
	}
	body.ReadCloser = response.Body
	response.Body = body
	return response, nil
}

// timeoutBody cancels its request if one Read blocks for responseTimeout.
type timeoutBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (b timeoutBody) startTimer(timeout time.Duration) *time.Timer {
	return time.AfterFunc(timeout, func() { b.cancel(fmt.Errorf("timeout: the node sent no data for %v", timeout)) })
}

func (b timeoutBody) Read(buffer []byte) (int, error) {
	defer b.startTimer(responseTimeout).Stop()
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, context.Canceled) && b.ctx.Err() != nil {
		err = context.Cause(b.ctx)
	}
	return count, err
}

func (b timeoutBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
