package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// slowReader yields 100 MB per second, and leaves the buffer as it is.
type slowReader struct{}

func (slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Duration(len(buffer)) * 10 * time.Nanosecond)
	return len(buffer), nil
}

func TestProgressIsShownOnlyForLongTransfers(t *testing.T) {
	for byteCount, expected := range map[int64]string{4e8: "", 12e8: "read 0.5 of 1.2 GB (100 MB/s)\nread 1.0 of 1.2 GB (100 MB/s)\n"} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			reader := showProgress(io.LimitReader(slowReader{}, byteCount), "read", byteCount)
			reader.output = &output
			if count, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, reader, make([]byte, 1e6)); count != byteCount || output.String() != expected {
				t.Errorf("%d of %d bytes give the output %q and error %v, expected %q", count, byteCount, output.String(), err, expected)
			}
		})
	}
}

func TestWaitingIsShownUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		stop := showWaiting(&output, 7)
		time.Sleep(2*progressInterval + time.Second)
		stop()
		if text := output.String(); strings.Count(text, "\n") != 2 || !strings.HasSuffix(text, "round 7 (10 s)\n") {
			t.Errorf("the output is %q, expected two lines", text)
		}
	})
}
