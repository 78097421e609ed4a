package link

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"
)

func readCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkLoopback reports the achieved rate, and the CPU time of both ends,
// for 16 streams of TLS-sized writes over real sockets.
func BenchmarkLoopback(b *testing.B) {
	const streamCount, streamBytes = 16, 16 << 20
	for name, profile := range map[string]*Profile{"plain": nil, "uncapped": {}, "1Gbit-100ms": {UploadMbit: 1000, DownloadMbit: 1000, RoundTrip: 100 * time.Millisecond}} {
		b.Run(name, func(b *testing.B) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer listener.Close()
			addresses := []string{"", listener.Addr().String()}
			dial := func(ctx context.Context, address string) (net.Conn, error) { return net.Dial("tcp", address) }
			if profile != nil {
				profiles := []Profile{*profile, *profile}
				dial, listener = NewNetwork(0, profiles, addresses).Dial, NewNetwork(1, profiles, addresses).WrapListener(listener)
			}
			startCPU := readCPUSeconds()
			for b.Loop() {
				var streams sync.WaitGroup
				for range streamCount {
					streams.Go(func() {
						output, err := dial(b.Context(), addresses[1])
						if err != nil {
							b.Error(err)
							return
						}
						defer output.Close()
						for record, count := make([]byte, 16<<10), 0; count < streamBytes && err == nil; count += len(record) {
							_, err = output.Write(record)
						}
					})
					streams.Go(func() {
						if input, err := listener.Accept(); err == nil {
							_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{input}, make([]byte, 64<<10))
							input.Close()
						}
					})
				}
				streams.Wait()
			}
			byteCount := float64(b.N * streamCount * streamBytes)
			b.ReportMetric(byteCount*8/1e6/b.Elapsed().Seconds(), "Mbit/s")
			b.ReportMetric((readCPUSeconds()-startCPU)/byteCount*1e9, "CPU-s/GB")
		})
	}
}
