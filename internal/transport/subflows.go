package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

// A dialer starts a TCP connection either with TLS, or with this preamble. The token is random, and the same for all
// subflows of a group. TLS runs above the group, so a subflow needs no handshake of its own.
//
//	+--------------------------------------+------------+
//	| preambleGroup or preambleJoin (1 B)  | token (16) |
//	+--------------------------------------+------------+
const (
	preambleGroup = 1 // Segments follow.
	preambleJoin  = 2 // The acceptor returns this byte if it adds the subflow. Then segments follow.
)

type groupToken [16]byte

const (
	// minGroupRoundTrip is the round trip from which a bulk or call connection is a group of subflows.
	minGroupRoundTrip = 2 * time.Millisecond
	// A node divides fullSubflowBudget among its full neighbours, and a full node lightSubflowBudget among its clients.
	fullSubflowBudget  = 1024
	lightSubflowBudget = 4096
	maxLightSubflows   = 16
	// maxBudgetShareCount is above the number of full neighbours while no node is exempt.
	maxBudgetShareCount = 80
	// callerSubflowBudget is for all accepted call connections and rate tests, which any member may open.
	callerSubflowBudget = 512
	// largeResponseBytes is the response size at which a call connection opens its subflows.
	largeResponseBytes = 64 << 10
)

// GetSubflowLimit returns the size of a group between two full nodes, or else between a full and a light node.
func GetSubflowLimit(config *genesis.Config, areBothFull bool) int {
	fullCount := len(config.FullNodes)
	if areBothFull {
		return min(fullSubflowBudget/min(max(fullCount-1, 1), maxBudgetShareCount), tcp.MaxSubflows)
	}
	clientCount := (len(config.Members) - fullCount) * min(MaxLightUplinks, fullCount) / max(fullCount, 1)
	return min(lightSubflowBudget/max(clientCount, 1), maxLightSubflows)
}

// getSubflowLimit returns the size of a group between this node and p. Both ends compute the same. It requires h.mutex.
func (h *Host) getSubflowLimit(p *peer) int {
	self, _ := h.config.FindParticipant(h.publicKey)
	limit := GetSubflowLimit(h.config, p.full && h.config.IsFull(self))
	return min(limit, cmp.Or(h.options.maxSubflows, limit))
}

// configureBulkSocket selects BBR, whose rate does not fall with random loss. A socket keeps the host's default
// if that is not allowed. Control connections keep it too: BBR drains to four packets every 10 s.
func (h *Host) configureBulkSocket(socket net.Conn) {
	if emulated, isEmulated := socket.(interface{ MarkBulk() }); isEmulated {
		emulated.MarkBulk()
	}
	_ = tcp.SetCongestionControl(socket, cmp.Or(h.options.congestionControl, "bbr"))
}

// prepareDialedSocket makes c a group if it is not a control connection and its path is long.
func (c *connection) prepareDialedSocket() error {
	if c.kind == kindControl {
		return nil
	}
	c.host.configureBulkSocket(c.socket.Conn)
	if state, ok := tcp.GetState(c.socket.Conn); !ok || state.MinRoundTrip < minGroupRoundTrip || c.host.options.maxSubflows < 0 {
		return nil
	}
	rand.Read(c.token[:])
	_, err := c.socket.Conn.Write(append([]byte{preambleGroup}, c.token[:]...))
	c.startGroup()
	return err
}

func (c *connection) startGroup() {
	c.group = tcp.NewGroup(c.socket.Conn)
	c.socket.Conn = c.group
}

// readPreamble consumes the preamble of an accepted socket, if it has one, and reports whether it joins a group.
func (c *connection) readPreamble(ctx context.Context) (isJoin bool, err error) {
	socket := c.socket.Conn
	defer closeOnTimeout(ctx, socket)()
	first := make([]byte, 1)
	if _, err := io.ReadFull(socket, first); err != nil {
		return false, err
	}
	if first[0] != preambleGroup && first[0] != preambleJoin {
		c.socket.unread = first
		c.socket.bytesRead.Add(1)
		return false, nil
	}
	if _, err := io.ReadFull(socket, c.token[:]); err != nil {
		return false, err
	}
	c.host.configureBulkSocket(socket)
	if first[0] == preambleGroup {
		c.startGroup()
	}
	return first[0] == preambleJoin, nil
}

// closeOnTimeout closes socket when ctx ends or handshakeTimeout has passed, unless stop is called before.
func closeOnTimeout(ctx context.Context, socket net.Conn) (stop func()) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	return func() {
		stopClosing()
		cancel()
	}
}

// registerGroup lets subflows join an accepted and authenticated connection. It requires h.mutex.
func (h *Host) registerGroup(c *connection) {
	if c.group == nil {
		if c.kind != kindControl {
			h.configureBulkSocket(c.socket.Conn)
		}
		return
	}
	if h.groups[c.token] == nil {
		h.groups[c.token] = c
		context.AfterFunc(c.ctx, func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			delete(h.groups, c.token)
		})
	}
}

// subflowClass is a set of connections with a common limit on subflows, so that it cannot take those of the others.
type subflowClass int

const (
	// classChosen holds the bulk connections to full nodes, and the dialed connections.
	classChosen subflowClass = iota
	classLightClient
	classCaller

	subflowClassCount
)

// classifySubflows returns the class of c, and the limit of that class. It requires h.mutex.
func classifySubflows(c *connection, isDialed bool, descriptorShare int) (class subflowClass, limit int) {
	switch {
	case c.kind == kindControl || c.kind == kindPing:
		return classCaller, 0
	case isDialed || c.kind == kindBulk && c.peer.full:
		return classChosen, descriptorShare
	case c.kind == kindBulk:
		return classLightClient, min(lightSubflowBudget, descriptorShare*3/4)
	}
	return classCaller, min(callerSubflowBudget, descriptorShare/8)
}

// reserveSubflow counts one more subflow of c until c closes. It requires h.mutex.
func (h *Host) reserveSubflow(c *connection, isDialed bool) bool {
	descriptorShare := getDescriptorShare()
	class, classLimit := classifySubflows(c, isDialed, descriptorShare)
	totalCount := h.subflowCounts[classChosen] + h.subflowCounts[classLightClient] + h.subflowCounts[classCaller]
	if c.extraSubflowCount+1 >= h.getSubflowLimit(c.peer) || h.subflowCounts[class] >= classLimit || totalCount >= descriptorShare {
		return false
	}
	h.subflowCounts[class]++
	c.extraSubflowCount++
	context.AfterFunc(c.ctx, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.subflowCounts[class]--
	})
	return true
}

func (h *Host) acceptSubflow(socket net.Conn, token groupToken) error {
	h.mutex.Lock()
	c := h.groups[token]
	isReserved := c != nil && h.reserveSubflow(c, false)
	h.mutex.Unlock()
	if !isReserved {
		return errors.New("subflow with an unknown token, or beyond the limit")
	}
	if _, err := socket.Write([]byte{preambleJoin}); err != nil {
		return err
	}
	return c.group.AddSubflow(socket)
}

// openSubflows dials the further subflows of a dialed group. The group works with those that succeed.
func (h *Host) openSubflows(c *connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for c.group != nil && c.ctx.Err() == nil && h.reserveSubflow(c, true) {
		address := c.peer.address
		h.goroutines.Go(func() {
			if err := h.dialSubflow(c, address); err != nil {
				h.logger.Debug("subflow failed", "peer", c.peer.id, "error", err)
			}
		})
	}
}

func (h *Host) dialSubflow(c *connection, address string) error {
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	raw, err := h.options.Dial(ctx, c.peer.id, address)
	if err != nil {
		return err
	}
	socket := h.wrapSocket(raw)
	h.configureBulkSocket(socket)
	stop := closeOnTimeout(ctx, socket)
	if _, err = socket.Write(append([]byte{preambleJoin}, c.token[:]...)); err == nil {
		_, err = io.ReadFull(socket, make([]byte, 1))
	}
	stop()
	if err == nil {
		err = c.group.AddSubflow(socket)
	}
	if err != nil {
		socket.Close()
		return fmt.Errorf("join the group at %s: %w", address, err)
	}
	return nil
}
