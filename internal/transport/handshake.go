package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
	"github.com/jinhollow/jinhollow/signing"
)

// After the TLS handshake the dialer sends a hello and the acceptor answers with its own, or closes the connection.
//
//	+-----------------------+------------------------+----------------------+
//	| connection kind (1 B) | requested purposes (1) | granted purposes (1) |
//	+-----------------------+------------------------+----------------------+
const helloBytes = 3

func encodeHello(kind connectionKind, state purposeState) []byte {
	return append([]byte{byte(kind)}, state.encode()...)
}

func readHello(reader io.Reader) (connectionKind, purposeState, error) {
	var hello [helloBytes]byte
	if _, err := io.ReadFull(reader, hello[:]); err != nil {
		return 0, purposeState{}, err
	}
	if connectionKind(hello[0]) >= connectionKindCount {
		return 0, purposeState{}, fmt.Errorf("unknown connection kind %d", hello[0])
	}
	state, err := decodePurposeState(hello[1:])
	return connectionKind(hello[0]), state, err
}

// newTLSConfig returns the settings common to both ends. The certificate only carries the roster key: there is no
// certificate authority, name or expiry. The ALPN protocol binds the protocol version and the network id.
func newTLSConfig(key *signing.PrivateKey, networkID signing.Hash) (*tls.Config, error) {
	privateKey := key.Standard()
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		NextProtos:                  []string{formatALPN(genesis.ProtocolVersion, networkID)},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection compares the key with the roster.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

func (h *Host) wrapSocket(raw net.Conn) net.Conn {
	socket := tcp.WrapSocket(raw)
	tcp.LimitRetransmissionTimeout(socket, cmp.Or(h.options.maxRetransmissionTimeout, maxRetransmissionTimeout))
	return socket
}

func (h *Host) newConnection(raw net.Conn) *connection {
	c := &connection{host: h, socket: &socket{Conn: h.wrapSocket(raw)}, wakeWriter: make(chan struct{}, 1)}
	c.calls.issued, c.calls.served = map[uint16]chan frame{}, map[uint16]context.CancelFunc{}
	return c
}

// canRefuseKey reports whether a TLS alert, which the caller takes as proof that the roster lacks key, is justified. Only
// a member is certain to learn of later rosters, so any other node refuses only a key whose removal it has seen.
func (h *Host) canRefuseKey(key signing.PublicKey) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isMember := h.config.FindParticipant(h.publicKey)
	return isMember || slices.ContainsFunc(h.config.Members, func(member genesis.Member) bool { return member.PublicKey == key })
}

// authenticate runs the TLS handshake. expected is the dialed peer, or nil for an inbound connection.
func (h *Host) authenticate(ctx context.Context, c *connection, expected *peer) error {
	config := h.tlsConfig.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !slices.Contains(config.NextProtos, state.NegotiatedProtocol) {
			return fmt.Errorf("protocol %q differs from %q", state.NegotiatedProtocol, config.NextProtos)
		}
		key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if !ok {
			return errors.New("certificate key is not Ed25519")
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if expected != nil && (expected.key == signing.PublicKey(key) || expected.key == signing.PublicKey{}) {
			c.peer = expected
			return expected.ctx.Err()
		}
		var err error
		if c.peer, err = h.findCaller(signing.PublicKey(key)); err == nil && expected != nil {
			return fmt.Errorf("key belongs to participant %d, expected %d with key %s", c.peer.id, expected.id, expected.key)
		}
		return err
	}
	if expected != nil {
		c.stream = tls.Client(c.socket, config)
	} else {
		config.GetConfigForClient = h.selectServerConfig
		verifyCaller := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			err := verifyCaller(state)
			if errors.Is(err, ErrUnknownKey) && !h.canRefuseKey(signing.PublicKey(state.PeerCertificates[0].PublicKey.(ed25519.PublicKey))) {
				c.socket.Close()
			}
			return err
		}
		c.stream = tls.Server(c.socket, config)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := c.stream.HandshakeContext(ctx); err != nil {
		return explainHandshakeError(err)
	}
	if c.peer == nil {
		return errAnnouncement
	}
	c.socket.attachCounters(&c.peer.counters)
	c.ctx, c.cancel = context.WithCancelCause(c.peer.ctx)
	context.AfterFunc(c.ctx, func() { c.socket.Close() })
	return nil
}

// dial returns an authenticated connection on which no hello has been sent.
func (h *Host) dial(ctx context.Context, p *peer, kind connectionKind) (*connection, error) {
	h.mutex.Lock()
	address, isRefused := p.address, time.Now().Before(p.refusedUntil)
	h.mutex.Unlock()
	if isRefused {
		return nil, fmt.Errorf("dial participant %d: %w", p.id, errRefused)
	}
	if address == "" {
		return nil, fmt.Errorf("%w: participant %d has no address", ErrNotNeighbor, p.id)
	}
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var c *connection
	raw, err := h.options.Dial(connectContext, p.id, address)
	if err == nil {
		c = h.newConnection(raw)
		c.kind = kind
		if err = c.prepareDialedSocket(); err == nil {
			err = h.authenticate(ctx, c, p)
		}
		if err != nil {
			c.socket.Close()
		}
	}
	if err != nil { // A dial has succeeded only after the hello: TLS 1.3 reports a refused key after the client's handshake.
		h.mutex.Lock()
		h.recordDialResult(p, err)
		h.mutex.Unlock()
	}
	if err != nil {
		return nil, fmt.Errorf("dial participant %d at %s: %w", p.id, address, err)
	}
	return c, nil
}

func dialTCP(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// receiveHello reads the peer's hello, and closes c on failure.
func (c *connection) receiveHello(ctx context.Context) (connectionKind, purposeState, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { c.close(ctx.Err()) })()
	kind, state, err := readHello(c.stream)
	if err != nil {
		c.close(err)
		return 0, state, fmt.Errorf("read hello of participant %d: %w", c.peer.id, err)
	}
	return kind, state, nil
}

// exchangeHello is the dialer's side of the hello. It closes c on failure.
func (c *connection) exchangeHello(ctx context.Context, local purposeState) (purposeState, error) {
	if _, err := c.stream.Write(encodeHello(c.kind, local)); err != nil {
		c.close(err)
		return purposeState{}, c.closeError()
	}
	kind, remote, err := c.receiveHello(ctx)
	if kind == kindRefusal {
		c.close(errRefused)
		c.host.mutex.Lock()
		defer c.host.mutex.Unlock()
		c.peer.refusedUntil, err = time.Now().Add(refusalDuration), errRefused
	}
	return remote, err
}

// getDescriptorShare returns a quarter of the file descriptors. Unauthenticated connections and subflows each get at
// most that, so that the disk and the neighbours always have theirs.
func getDescriptorShare() int {
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32) / 4)
}

func (h *Host) acceptConnections() {
	var pending pendingHandshakes
	for {
		raw, err := h.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && h.ctx.Err() != nil {
			return
		}
		if err != nil { // For example, the file descriptor limit.
			h.logger.Warn("accept failed", "error", err)
			time.Sleep(RedialBackoff.Min)
			continue
		}
		// After a restart or an outage, all light nodes dial at once.
		h.mutex.Lock()
		lightCount := len(h.config.Members) - len(h.config.FullNodes)
		h.mutex.Unlock()
		ctx, finish := pending.add(h.ctx, min(getDescriptorShare(), MaxPendingHandshakes+lightCount))
		h.goroutines.Go(func() {
			defer finish()
			if err := h.acceptConnection(ctx, raw); err != nil {
				h.logger.Debug("inbound connection refused", "address", raw.RemoteAddr(), "error", err)
			}
		})
	}
}

func (h *Host) acceptConnection(ctx context.Context, raw net.Conn) error {
	c := h.newConnection(raw)
	isJoin, err := c.readPreamble(ctx)
	if err == nil && isJoin {
		err = h.acceptSubflow(c.socket.Conn, c.token)
	} else if err == nil {
		err = h.authenticate(ctx, c, nil)
	}
	if errors.Is(err, errAnnouncement) {
		defer c.socket.Close()
		return h.serveAnnouncement(ctx, c)
	}
	if err != nil {
		c.socket.Close()
	}
	if err != nil || isJoin {
		return err
	}
	var remote purposeState
	if c.kind, remote, err = c.receiveHello(ctx); err != nil {
		return err
	}
	if err = h.admitConnection(c, remote); err == errSuspended {
		_, _ = c.stream.Write(encodeHello(kindRefusal, purposeState{})) // It fits into the empty send buffer.
	}
	if err != nil {
		c.close(err)
	}
	return err
}

func (h *Host) admitConnection(c *connection, remote purposeState) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	p := c.peer
	if !p.connectionBudget.Take(h.getUptime(), resource.Limit{Rate: MaxConnectionsPerSecond, Burst: 2 * MaxConnectionsPerSecond}, 1) {
		return fmt.Errorf("participant %d exceeds %d connections per second", p.id, MaxConnectionsPerSecond)
	}
	if p.isSuspended {
		return errSuspended
	}
	if p.isGuest && c.kind != kindCall {
		return fmt.Errorf("key %s is not in the roster in force, and may only call", p.key)
	}
	h.registerGroup(c)
	switch c.kind {
	case kindControl:
		return h.acceptLink(c, remote)
	case kindBulk:
		c.hello = encodeHello(c.kind, purposeState{})
		return h.installBulkConnection(p.link, c)
	case kindDownloadTest, kindUploadTest, kindPing:
		h.serveRateTest(c)
		return nil
	case kindCall:
		c.hello = encodeHello(c.kind, purposeState{})
		return h.installCallConnection(&p.inboundCalls, c)
	}
	return fmt.Errorf("participant %d has dialed with connection kind %d", p.id, c.kind)
}
