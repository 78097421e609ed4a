// Package netpath runs the kernel's TCP and UDP over an emulated packet path with delay, loss, a rate limit and one FIFO
// queue per direction. Package link emulates a path above TCP instead, and needs no privileges.
//
// A Path has its own network namespace with one TUN device. It returns each packet that is sent to the peer address
// with source and destination swapped, so one address serves as both ends.
package netpath

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Listeners bind LocalHost with a port up to maxListenerPort, and dialers reach them at PeerHost.
	LocalHost = "192.0.2.1"
	PeerHost  = "192.0.2.2"
	// maxListenerPort is below the ephemeral ports, so that the destination port gives a packet's direction.
	maxListenerPort = 32767

	defaultMTU         = 1500
	deviceName         = "path0"
	deviceQueuePackets = 16 << 10
	// maxQueuedPackets exceeds what any tested path holds.
	maxQueuedPackets = 1 << 17
)

// Conditions apply to each direction, and are shared by all connections.
type Conditions struct {
	RoundTrip   time.Duration
	Mbit        float64
	LossPercent float64
	// QueueDelay is the length of the bottleneck's queue. Packets beyond it are dropped.
	QueueDelay time.Duration
	// MTU defaults to 1500, at which one core forwards about 500 Mbit/s.
	MTU int
}

// Path is an emulated packet path.
type Path struct {
	conditions Conditions
	namespace  *os.File
	device     *os.File
	goroutines sync.WaitGroup
	isCut      atomic.Bool
}

type packet struct {
	data    []byte
	dueTime time.Time
}

// New returns a Path. It needs CAP_SYS_ADMIN and /dev/net/tun.
func New(conditions Conditions) (*Path, error) {
	conditions.MTU = cmp.Or(conditions.MTU, defaultMTU)
	p := &Path{conditions: conditions}
	if err := runOnDisposableThread(p.createNamespace); err != nil {
		p.Close()
		return nil, fmt.Errorf("create a network namespace with a TUN device: %w", err)
	}
	p.goroutines.Go(p.readPackets)
	return p, nil
}

// runOnDisposableThread lets action change its thread's namespace: a goroutine that ends while locked ends its thread.
func runOnDisposableThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The runtime never ends the main thread.
			defer runtime.UnlockOSThread()
			result <- runOnDisposableThread(action)
			return
		}
		result <- action()
	}()
	return <-result
}

func (p *Path) createNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	if p.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq(deviceName)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(device, unix.TUNSETIFF, request)
	p.device = os.NewFile(uintptr(device), deviceName)
	socket, socketError := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	defer unix.Close(socket)
	request.SetInet4Addr(net.ParseIP(LocalHost).To4())
	err = errors.Join(err, socketError, unix.IoctlIfreq(socket, unix.SIOCSIFADDR, request))
	request.SetInet4Addr(net.ParseIP(PeerHost).To4())
	err = errors.Join(err, unix.IoctlIfreq(socket, unix.SIOCSIFDSTADDR, request))
	request.SetUint32(deviceQueuePackets)
	err = errors.Join(err, unix.IoctlIfreq(socket, unix.SIOCSIFTXQLEN, request))
	request.SetUint32(uint32(p.conditions.MTU))
	err = errors.Join(err, unix.IoctlIfreq(socket, unix.SIOCSIFMTU, request))
	request.SetUint16(unix.IFF_UP)
	return errors.Join(err, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// Run calls action in the path's namespace. The sockets that it creates on its own goroutine stay there.
func (p *Path) Run(action func() error) error {
	return runOnDisposableThread(func() error {
		if err := unix.Setns(int(p.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return action()
	})
}

// Listen returns a TCP listener, and the address at which Dial reaches it. index distinguishes the listeners.
func (p *Path) Listen(index int) (listener net.Listener, address string, err error) {
	port := fmt.Sprint(maxListenerPort - index)
	err = p.Run(func() (err error) {
		listener, err = net.Listen("tcp4", net.JoinHostPort(LocalHost, port))
		return err
	})
	return listener, net.JoinHostPort(PeerHost, port), err
}

// Dial opens a TCP connection across the path.
func (p *Path) Dial(ctx context.Context, address string) (connection net.Conn, err error) {
	err = p.Run(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, "tcp4", address)
		return err
	})
	return connection, err
}

// SetCut makes the path drop every further packet while isCut is true.
func (p *Path) SetCut(isCut bool) { p.isCut.Store(isCut) }

// Close drops the packets in flight.
func (p *Path) Close() {
	p.device.Close()
	p.goroutines.Wait()
	p.namespace.Close()
}

func (p *Path) readPackets() {
	var directions [2]struct {
		packets  chan packet
		freeTime time.Time
	}
	for index := range directions {
		packets := make(chan packet, maxQueuedPackets)
		defer close(packets)
		directions[index].packets = packets
		p.goroutines.Go(func() { p.writePackets(packets) })
	}
	random := rand.New(rand.NewPCG(1, 1))
	buffer := make([]byte, p.conditions.MTU)
	for {
		size, err := p.device.Read(buffer)
		if err != nil {
			return
		}
		const ipv4WithoutOptions, destinationPortOffset = 0x45, 22
		if buffer[0] != ipv4WithoutOptions || p.isCut.Load() || random.Float64()*100 < p.conditions.LossPercent {
			continue
		}
		direction := &directions[binary.BigEndian.Uint16(buffer[destinationPortOffset:])/(maxListenerPort+1)]
		now := time.Now()
		backlog := max(0, direction.freeTime.Sub(now))
		if backlog > p.conditions.QueueDelay {
			continue
		}
		direction.freeTime = now.Add(backlog + time.Duration(float64(size)*8e3/p.conditions.Mbit))
		data := slices.Clone(buffer[:size])
		copy(data[12:16], buffer[16:20]) // Swapping the addresses changes no checksum.
		copy(data[16:20], buffer[12:16])
		select {
		case direction.packets <- packet{data, direction.freeTime.Add(p.conditions.RoundTrip / 2)}:
		default:
		}
	}
}

func (p *Path) writePackets(packets <-chan packet) {
	for next := range packets {
		if delay := time.Until(next.dueTime); delay > 0 {
			time.Sleep(max(delay, time.Millisecond))
		}
		if _, err := p.device.Write(next.data); errors.Is(err, os.ErrClosed) {
			return
		}
	}
}
