package main

import (
	"errors"
	"net"
	"testing"

	"github.com/jinhollow/jinhollow/internal/node"
)

func TestPeerListenerMovesToTheRosterAddress(t *testing.T) {
	listener, results := newPeerListener(new(node.ConfigFile)), make(chan error)
	go func() {
		for {
			connection, err := listener.Accept()
			if results <- err; err != nil {
				return
			}
			connection.Close()
		}
	}()
	first, second := findUnusedAddress(), findUnusedAddress()
	for _, step := range []struct{ rosterAddress, expected string }{{first, first}, {second, second}, {"", second}, {first, first}} {
		if err := listener.bind(step.rosterAddress); err != nil {
			t.Fatal(err)
		}
		connection, err := net.Dial("tcp", step.expected)
		if err != nil {
			t.Fatalf("roster address %q: %v", step.rosterAddress, err)
		}
		if err := errors.Join(<-results, connection.Close()); err != nil {
			t.Fatal(err)
		}
	}
	if listener.Close(); !errors.Is(<-results, net.ErrClosed) {
		t.Error("Accept does not return net.ErrClosed after Close")
	}
}

func TestPeerListenerReturnsToAnAddressAfterAFailedBind(t *testing.T) {
	occupant, err := net.Listen("tcp", findUnusedAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer occupant.Close()
	listener, address := newPeerListener(new(node.ConfigFile)), findUnusedAddress()
	defer listener.Close()
	for _, rosterAddress := range []string{address, occupant.Addr().String(), address} {
		if err := listener.bind(rosterAddress); (err == nil) != (rosterAddress == address) {
			t.Fatalf("roster address %s gives error %v", rosterAddress, err)
		}
	}
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	connection.Close()
}
