package main

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/signing"
)

// peerListener accepts the node's peers. A lab that has no address yet binds it
// when a roster change gives it one; until then Accept blocks.
type peerListener struct {
	config *node.ConfigFile
	key    signing.PublicKey

	// ctx ends on Close. bound is closed after listener is set.
	ctx      context.Context
	cancel   context.CancelFunc
	bound    chan struct{}
	listener net.Listener
}

func newPeerListener(config *node.ConfigFile, key signing.PublicKey) *peerListener {
	l := &peerListener{config: config, key: key, bound: make(chan struct{})}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// bind listens if node.toml or roster gives the lab an address. It must not be called concurrently.
func (l *peerListener) bind(roster *genesis.Config) (err error) {
	address := l.getAddress(roster)
	if l.listener != nil || address == "" {
		return nil
	}
	if l.listener, err = net.Listen("tcp", address); err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	context.AfterFunc(l.ctx, func() { l.listener.Close() })
	close(l.bound)
	return nil
}

// followRoster calls bind after every round, until it has bound or ctx ends.
func (l *peerListener) followRoster(ctx context.Context, running *node.Node) error {
	for {
		round := running.GetStatus().FinalizedRound
		if err := l.bind(running.GetConfig()); err != nil || l.listener != nil || running.WaitForModel(ctx, round+1) != nil {
			return err
		}
	}
}

func (l *peerListener) getAddress(roster *genesis.Config) string {
	if l.config.ListenAddress != "" {
		return l.config.ListenAddress
	}
	publicAddress := l.config.AdvertisedAddress
	if participant, found := roster.FindParticipant(l.key); found {
		publicAddress = cmp.Or(publicAddress, roster.Members[participant].Address)
	}
	host, port, err := net.SplitHostPort(publicAddress)
	if err != nil {
		return ""
	}
	if isLoopback(host) {
		return publicAddress
	}
	// Behind a port forward the public host is not an address of this machine.
	return ":" + port
}

func (l *peerListener) Accept() (net.Conn, error) {
	select {
	case <-l.bound:
		return l.listener.Accept()
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *peerListener) Close() error {
	l.cancel()
	return nil
}

func (l *peerListener) Addr() net.Addr {
	select {
	case <-l.bound:
		return l.listener.Addr()
	default:
		return &net.TCPAddr{}
	}
}
