package transport

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/signing"
)

const alpnPrefix = "jinhollow/"

var versionWarningLimit = resource.Every(10*time.Second, 1)

func formatALPN(version int, networkID signing.Hash) string {
	return fmt.Sprintf("%s%d/%s", alpnPrefix, version, networkID)
}

// logVersionMismatch warns of a dialer that names this network and another protocol version. The handshake with it
// fails before authentication, so the warning can name only its address.
func (h *Host) logVersionMismatch(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if len(hello.SupportedProtos) == 0 {
		return nil, nil
	}
	versionText, _, _ := strings.Cut(strings.TrimPrefix(hello.SupportedProtos[0], alpnPrefix), "/")
	version, _ := strconv.Atoi(versionText)
	if version == genesis.ProtocolVersion || hello.SupportedProtos[0] != formatALPN(version, h.options.Config.NetworkID) {
		return nil, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.versionWarnings.Take(h.getUptime(), versionWarningLimit, 1) {
		h.logger.Warn("a peer runs another protocol version; the lab with the lower one must upgrade its node",
			"address", hello.Conn.RemoteAddr(), "peer_version", version, "version", genesis.ProtocolVersion)
	}
	return nil, nil
}

// explainHandshakeError names the causes of the alert that an acceptor sends if the ALPN protocols differ.
func explainHandshakeError(err error) error {
	if strings.Contains(err.Error(), "no application protocol") { // crypto/tls does not export the alert's type.
		return fmt.Errorf("the peer belongs to another network, or does not run protocol version %d: %w", genesis.ProtocolVersion, err)
	}
	return fmt.Errorf("TLS handshake: %w", err)
}
