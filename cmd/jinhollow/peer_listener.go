package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/jinhollow/jinhollow/internal/node"
)

// peerListener accepts the node's peers at the address that node.toml or the roster in force gives the lab. While the lab
// has none, Accept blocks.
type peerListener struct {
	config *node.ConfigFile
	// ctx ends on Close.
	ctx    context.Context
	cancel context.CancelFunc

	mutex    sync.Mutex
	address  string
	listener net.Listener
	// replaced is closed when listener changes.
	replaced chan struct{}
}

func newPeerListener(config *node.ConfigFile) *peerListener {
	l := &peerListener{config: config, replaced: make(chan struct{})}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// bind is node.Options.SetRosterAddress.
func (l *peerListener) bind(rosterAddress string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	address := l.getAddress(rosterAddress)
	if address == "" || address == l.address {
		return nil
	}
	if l.listener != nil {
		l.listener.Close() // The two addresses may have the same port.
		l.address = ""
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	context.AfterFunc(l.ctx, func() { listener.Close() })
	close(l.replaced)
	l.address, l.listener, l.replaced = address, listener, make(chan struct{})
	return nil
}

func (l *peerListener) getAddress(rosterAddress string) string {
	if l.config.ListenAddress != "" {
		return l.config.ListenAddress
	}
	publicAddress := cmp.Or(l.config.AdvertisedAddress, rosterAddress)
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

func (l *peerListener) getListener() (_ net.Listener, replaced <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listener, l.replaced
}

func (l *peerListener) Accept() (net.Conn, error) {
	for {
		listener, replaced := l.getListener()
		if listener != nil {
			if connection, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
				return connection, err
			}
		}
		select {
		case <-replaced:
		case <-l.ctx.Done():
			return nil, net.ErrClosed
		}
	}
}

func (l *peerListener) Close() error {
	l.cancel()
	return nil
}

func (l *peerListener) Addr() net.Addr {
	if listener, _ := l.getListener(); listener != nil {
		return listener.Addr()
	}
	return &net.TCPAddr{}
}
