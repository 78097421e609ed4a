package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/signing"
)

// A removed node cannot authenticate the full nodes of later rosters. So they announce those rosters on a TLS connection
// with its own ALPN protocol and without a client certificate, whose content must prove itself.

var (
	announcementLimit = resource.Limit{Rate: 10, Burst: 20}
	// errAnnouncement ends the handshake of an inbound connection that carries an announcement.
	errAnnouncement = errors.New("the connection is an announcement")
)

// announcementState requires Host.mutex.
type announcementState struct {
	handler func(stream io.ReadWriter) error
	budget  resource.Bucket
	// config is the newest announced roster, or nil. Its members are guests.
	config *genesis.Config
	guests map[signing.PublicKey]*peer
}

func (h *Host) getAnnouncementALPN() string { return h.tlsConfig.NextProtos[0] + "/rosters" }

// HandleAnnouncements sets the handler of the streams that Announce opens. Anybody may open one.
func (h *Host) HandleAnnouncements(handler func(stream io.ReadWriter) error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.announcements.handler = handler
}

// SetAnnouncedConfig lets the members of config call as guests, while it is later than the host's own.
func (h *Host) SetAnnouncedConfig(config *genesis.Config) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.announcements.config = config
	for key, guest := range h.announcements.guests {
		if id, isMember := config.FindParticipant(key); !isMember || id != guest.id {
			guest.cancel()
			guest.counters.addTo(&h.removedTraffic)
			delete(h.announcements.guests, key)
		}
	}
}

// findAnnouncedGuest returns nil unless key is that of a member of a later roster. It requires h.mutex.
func (h *Host) findAnnouncedGuest(key signing.PublicKey) *peer {
	state := &h.announcements
	if state.config == nil || state.config.FirstRound <= h.config.FirstRound || h.closed || key == h.publicKey {
		return nil
	}
	if id, isMember := state.config.FindParticipant(key); isMember && state.guests[key] == nil {
		if state.guests == nil {
			state.guests = map[signing.PublicKey]*peer{}
		}
		state.guests[key] = h.newPeer(id, state.config.Members[id])
		state.guests[key].isGuest = true
	}
	return state.guests[key]
}

// Announce calls exchange with a stream to the announcement handler of member, the removed participant id.
func (h *Host) Announce(ctx context.Context, id genesis.Participant, member genesis.Member, exchange func(stream io.ReadWriter) error) error {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	raw, err := h.options.Dial(connectContext, id, member.Address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer closeOnTimeout(ctx, raw)()
	config := h.tlsConfig.Clone()
	config.Certificates, config.NextProtos = nil, []string{h.getAnnouncementALPN()}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !slices.Equal(key, member.PublicKey[:]) {
			return fmt.Errorf("another key than that of participant %d listens at %s", id, member.Address)
		}
		return nil
	}
	return exchange(tls.Client(raw, config))
}

// selectServerConfig is tls.Config.GetConfigForClient.
func (h *Host) selectServerConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Contains(hello.SupportedProtos, h.getAnnouncementALPN()) {
		return h.logVersionMismatch(hello)
	}
	config := h.tlsConfig.Clone()
	config.ClientAuth, config.NextProtos = tls.NoClientCert, []string{h.getAnnouncementALPN()}
	return config, nil
}

// serveAnnouncement has the time and the slot of a handshake.
func (h *Host) serveAnnouncement(ctx context.Context, c *connection) error {
	defer closeOnTimeout(ctx, c.socket)()
	h.mutex.Lock()
	handler, hasBudget := h.announcements.handler, h.announcements.budget.Take(h.getUptime(), announcementLimit, 1)
	h.mutex.Unlock()
	if handler == nil || !hasBudget {
		return errors.New("the announcement is refused")
	}
	return handler(c.stream)
}
