package transport

import "sync"

const (
	// pooledBufferBytes holds a chunk of 256 KiB with its proof. The allocator never rounds a capacity to
	// this odd number, so it identifies the buffers of the pool.
	pooledBufferBytes = 257<<10 + 1
	// minPooledBytes keeps short messages from occupying whole buffers.
	minPooledBytes = pooledBufferBytes / 8
)

var bufferPool = sync.Pool{New: func() any { return new([pooledBufferBytes]byte) }}

// usesBufferPool reports whether the bodies of the channel's frames are recycled.
func usesBufferPool(c Channel) bool { return c == ChannelPayload || c == ChannelBlob }

// NewBuffer returns size bytes with unspecified contents. Sending the buffer, as a message or a response
// on ChannelPayload or ChannelBlob, releases it: it must be sent once and not be used afterwards.
func NewBuffer(size int) []byte {
	if size < minPooledBytes || size > pooledBufferBytes {
		return make([]byte, size)
	}
	return bufferPool.Get().(*[pooledBufferBytes]byte)[:size]
}

// ReleaseBuffer recycles a result of NewBuffer, or a body received on ChannelPayload or ChannelBlob.
// The caller must not use it afterwards. Calling it is optional.
func ReleaseBuffer(buffer []byte) {
	if cap(buffer) == pooledBufferBytes {
		bufferPool.Put((*[pooledBufferBytes]byte)(buffer[:pooledBufferBytes]))
	}
}
