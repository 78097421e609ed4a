package transport

import (
	"net"
	"sync"
	"sync/atomic"
)

const (
	// writeBatchBytes is the amount of ciphertext that a socket accumulates per system call. It holds a whole chunk, so
	// that the receiver wakes up once for it.
	writeBatchBytes = 272 << 10
	readBatchBytes  = 128 << 10
)

var batchPool = sync.Pool{New: func() any {
	buffer := make([]byte, 0, writeBatchBytes+tlsRecordBytes+tlsRecordOverhead)
	return &buffer
}}

// socket sits below TLS. It counts wire bytes, and coalesces TLS records, for each of which crypto/tls would
// otherwise make a system call, in both directions.
type socket struct {
	net.Conn
	bytesRead, bytesWritten atomic.Uint64
	counters                atomic.Pointer[trafficCounters] // Set once the peer is authenticated.

	// The reader owns these. unread is the rest of readBatch, or the first byte of an accepted socket.
	readBatch      *[]byte
	unread         []byte
	hasReadBacklog bool

	writeMutex sync.Mutex // The TLS reader also writes: alerts and key updates.
	batch      *[]byte
}

func (s *socket) attachCounters(counters *trafficCounters) {
	counters.wireReceived.Add(s.bytesRead.Load())
	counters.wireSent.Add(s.bytesWritten.Load())
	s.counters.Store(counters)
}

// Read takes a batch at once while the peer sends faster than TLS reads. Otherwise it waits without holding one.
func (s *socket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 && !s.hasReadBacklog {
		return s.readThrough(buffer)
	}
	var err error
	if len(s.unread) == 0 {
		var count int
		s.readBatch = batchPool.Get().(*[]byte)
		count, err = s.readThrough((*s.readBatch)[:readBatchBytes])
		s.unread = (*s.readBatch)[:count]
	}
	count := copy(buffer, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 && s.readBatch != nil {
		batchPool.Put(s.readBatch)
		s.readBatch, s.unread = nil, nil
	}
	return count, err
}

func (s *socket) readThrough(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.hasReadBacklog = count == len(buffer) && count >= tlsRecordBytes/2
	s.bytesRead.Add(uint64(count))
	if counters := s.counters.Load(); counters != nil {
		counters.wireReceived.Add(uint64(count))
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return s.writeThrough(data)
	}
	*s.batch = append(*s.batch, data...)
	if len(*s.batch) < writeBatchBytes {
		return len(data), nil
	}
	_, err := s.writeThrough(*s.batch)
	*s.batch = (*s.batch)[:0]
	return len(data), err
}

func (s *socket) writeThrough(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.bytesWritten.Add(uint64(count))
	if counters := s.counters.Load(); counters != nil {
		counters.wireSent.Add(uint64(count))
	}
	return count, err
}

// beginBatch buffers writes until endBatch.
func (s *socket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = batchPool.Get().(*[]byte)
}

func (s *socket) endBatch() (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(*s.batch) > 0 {
		_, err = s.writeThrough(*s.batch)
	}
	*s.batch = (*s.batch)[:0]
	batchPool.Put(s.batch)
	s.batch = nil
	return err
}
