package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// WrapSocket returns a connection that reads and writes a TCP socket without notifying the scheduler, and any other
// connection unchanged.
//
// Package net announces each system call as one that may block. That wakes the runtime's monitor thread, which then polls
// every 20 µs and hands the processor to another thread. A socket's calls never block (journal/transport.md).
func WrapSocket(connection net.Conn) net.Conn {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			return &rawSocket{connection, raw}
		}
	}
	return connection
}

// maxRawCallBytes bounds the time for which a system call cannot be preempted.
const maxRawCallBytes = 512 << 10

type rawSocket struct {
	net.Conn
	raw syscall.RawConn
}

// transferBytes makes one read or write system call. buffer is not empty.
func transferBytes(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(min(len(buffer), maxRawCallBytes)))
		if errno == 0 {
			return int(count), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s *rawSocket) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) (isDone bool) {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; errno == 0 && writtenCount < len(data); {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenCount:])
			writtenCount += count
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenCount, err
}
