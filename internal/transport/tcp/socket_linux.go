package tcp

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WrapSocket returns a connection that reads and writes a TCP socket without notifying the scheduler, and any other
// connection unchanged.
//
// Package net announces each system call as one that may block. That wakes the runtime's monitor thread, which then polls
// every 20 µs and hands the processor to another thread. A socket's calls never block (journal/transport.md).
func WrapSocket(connection net.Conn) net.Conn {
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			return &rawSocket{Conn: connection, raw: raw, lowWaterMark: 1}
		}
	}
	return connection
}

// maxRawCallBytes bounds the time for which a system call cannot be preempted.
const maxRawCallBytes = 512 << 10

type rawSocket struct {
	net.Conn
	raw syscall.RawConn
	// lowWaterMark is the value of SO_RCVLOWAT. It requires the read lock of raw.
	lowWaterMark int32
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

func (s *rawSocket) Read(buffer []byte) (int, error) { return s.readPending(buffer, 1) }

// readPending is Read for a connection whose peer has written at least pendingBytes further bytes. If none has arrived, it
// waits for that many, so that the kernel does not wake the process for each packet.
func readPending(connection net.Conn, buffer []byte, pendingBytes int) (int, error) {
	if s, isRaw := connection.(*rawSocket); isRaw {
		return s.readPending(buffer, pendingBytes)
	}
	return connection.Read(buffer)
}

// setLowWaterMark sets the number of bytes from which the socket counts as readable.
func (s *rawSocket) setLowWaterMark(descriptor uintptr, byteCount int) {
	s.lowWaterMark = int32(byteCount)
	unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&s.lowWaterMark)), unsafe.Sizeof(s.lowWaterMark), 0)
}

func (s *rawSocket) readPending(buffer []byte, pendingBytes int) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) (isDone bool) {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		if errno == syscall.EAGAIN && int32(pendingBytes) != s.lowWaterMark {
			s.setLowWaterMark(descriptor, pendingBytes)
			// Bytes below the previous mark may have arrived without a notification.
			count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		}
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

// writeVector writes header and body, neither of which is empty, in one system call unless the send buffer is full.
func writeVector(connection net.Conn, header, body []byte) error {
	writtenCount := 0
	if s, isRaw := connection.(*rawSocket); isRaw {
		vector := [2]syscall.Iovec{{Base: &header[0]}, {Base: &body[0]}}
		vector[0].SetLen(len(header))
		vector[1].SetLen(min(len(body), maxRawCallBytes))
		s.raw.Control(func(descriptor uintptr) { // Write reports a persistent error below.
			if count, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), 2); errno == 0 {
				writtenCount = int(count)
			}
		})
	}
	for _, part := range [...][]byte{header, body} {
		if writtenCount < len(part) {
			if _, err := connection.Write(part[writtenCount:]); err != nil {
				return err
			}
		}
		writtenCount = max(0, writtenCount-len(part))
	}
	return nil
}

// SetCongestionControl selects the algorithm for what a result of WrapSocket sends. It fails with ENOENT if the
// kernel module is not loaded, and with EPERM if net.ipv4.tcp_allowed_congestion_control lacks the name.
func SetCongestionControl(connection net.Conn, name string) (err error) {
	s, isRaw := connection.(*rawSocket)
	if !isRaw {
		return errors.ErrUnsupported
	}
	controlError := s.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return cmp.Or(controlError, err)
}

// LimitRetransmissionTimeout bounds the exponential backoff of a result of WrapSocket. It does nothing before Linux 6.15.
func LimitRetransmissionTimeout(connection net.Conn, limit time.Duration) {
	if s, isRaw := connection.(*rawSocket); isRaw {
		_ = s.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(limit.Milliseconds()))
		})
	}
}

// GetState returns the kernel's state of a result of WrapSocket, and false if it is not an open TCP socket.
func GetState(connection net.Conn) (State, bool) {
	s, isRaw := connection.(*rawSocket)
	if !isRaw {
		return State{}, false
	}
	var info unix.TCPInfo
	s.raw.Control(func(descriptor uintptr) {
		size := uint32(unsafe.Sizeof(info))
		unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return convertTCPInfo(&info)
}

func convertTCPInfo(info *unix.TCPInfo) (State, bool) {
	packetBytes := int(info.Snd_mss)
	return State{
		RoundTrip:             time.Duration(info.Rtt) * time.Microsecond,
		MinRoundTrip:          time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		PacketBytes:           packetBytes,
		CongestionWindow:      int(info.Snd_cwnd) * packetBytes,
		InFlightBytes:         int(info.Unacked-info.Sacked) * packetBytes,
		UnsentBytes:           int(info.Notsent_bytes),
		PacingRate:            float64(info.Pacing_rate),
		RetransmissionTimeout: time.Duration(info.Rto) * time.Microsecond,
		TimeoutCount:          int(info.Retransmits),
		SentPackets:           info.Data_segs_out,
		RetransmittedCount:    info.Total_retrans,
	}, info.Min_rtt > 0 && packetBytes > 0 // Kernels before 4.6 and some sandboxes do not fill these fields.
}

// enlargeReceiveBuffer raises the low-water mark for a moment, which makes the kernel enlarge the buffer. SO_RCVBUF
// would end its autotuning, and a stock host limits that to 208 KiB.
func enlargeReceiveBuffer(connection net.Conn, windowBytes int) {
	if s, isRaw := connection.(*rawSocket); isRaw {
		s.raw.Control(func(descriptor uintptr) {
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, windowBytes)
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		})
	}
}

// LimitUnsentBytes makes a write block while byteCount bytes are unsent, so that writes return as the peer reads.
// It does nothing unless connection is a socket.
func LimitUnsentBytes(connection net.Conn, byteCount int) {
	if socket, ok := WrapSocket(connection).(*rawSocket); ok {
		_ = socket.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
		})
	}
}
