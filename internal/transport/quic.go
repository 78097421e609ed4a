package transport

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/quic-go/quic-go"
)

// quicWindowBytes keeps QUIC's flow control from limiting a long path.
const quicWindowBytes = 64 << 20

// QUICEndpoint carries each connection of a Host as one QUIC connection with one stream. Pass it as Options.Listener,
// and its Dial as Options.Dial. The Host authenticates its peers above it, so the data is encrypted twice.
type QUICEndpoint struct {
	*quic.Listener
	transport *quic.Transport
	tlsConfig *tls.Config
	config    *quic.Config
}

// NewQUICEndpoint listens and dials on socket.
func NewQUICEndpoint(socket net.PacketConn, options Options) (*QUICEndpoint, error) {
	tlsConfig, err := newTLSConfig(options.Key, options.Config.NetworkID)
	if err != nil {
		return nil, err
	}
	e := &QUICEndpoint{transport: &quic.Transport{Conn: socket}, tlsConfig: tlsConfig, config: &quic.Config{
		InitialStreamReceiveWindow: quicWindowBytes, MaxStreamReceiveWindow: quicWindowBytes,
		InitialConnectionReceiveWindow: quicWindowBytes, MaxConnectionReceiveWindow: quicWindowBytes,
	}}
	e.Listener, err = e.transport.Listen(tlsConfig, e.config)
	return e, err
}

// Dial opens a connection to address.
func (e *QUICEndpoint) Dial(ctx context.Context, address string) (net.Conn, error) {
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	connection, err := e.transport.Dial(ctx, remote, e.tlsConfig, e.config)
	if err != nil {
		return nil, err
	}
	stream, err := connection.OpenStream()
	return quicStream{stream, connection}, err
}

// Accept waits for a connection and for its stream.
func (e *QUICEndpoint) Accept() (net.Conn, error) {
	connection, err := e.Listener.Accept(context.Background())
	if err != nil {
		return nil, err
	}
	stream, err := connection.AcceptStream(context.Background())
	return quicStream{stream, connection}, err
}

// Close closes all connections and the socket.
func (e *QUICEndpoint) Close() error {
	e.transport.Close()
	return e.transport.Conn.Close()
}

type quicStream struct {
	*quic.Stream
	connection *quic.Conn
}

func (s quicStream) LocalAddr() net.Addr  { return s.connection.LocalAddr() }
func (s quicStream) RemoteAddr() net.Addr { return s.connection.RemoteAddr() }
func (s quicStream) Close() error         { return s.connection.CloseWithError(0, "") }
