package transport

import (
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	alpnPrefix       = "jinhollow/"
	maxOtherVersions = 32
)

var versionWarningLimit = resource.Every(10*time.Second, 1)

func formatALPN(version int, networkID signing.Hash) string {
	return fmt.Sprintf("%s%d/%s", alpnPrefix, version, networkID)
}

// parseALPNVersion returns the version in protocol, or 0.
func parseALPNVersion(protocol string) int {
	versionText, _, _ := strings.Cut(strings.TrimPrefix(protocol, alpnPrefix), "/")
	version, _ := strconv.Atoi(versionText)
	return version
}

// logVersionMismatch warns of a dialer that names this network and another protocol version. The handshake with it
// fails before authentication, so the warning can name only its address.
func (h *Host) logVersionMismatch(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if len(hello.SupportedProtos) == 0 || slices.Contains(hello.SupportedProtos, h.tlsConfig.NextProtos[0]) {
		return nil, nil
	}
	version := parseALPNVersion(hello.SupportedProtos[0])
	if hello.SupportedProtos[0] != formatALPN(version, h.options.Config.NetworkID) {
		return nil, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordOtherVersion(hello.Conn.RemoteAddr(), version)
	if h.versionWarnings.Take(h.getUptime(), versionWarningLimit, 1) {
		h.logger.Warn("a peer runs another protocol version; the lab with the lower one must upgrade its node",
			"address", hello.Conn.RemoteAddr(), "peer_version", version, "version", genesis.ProtocolVersion)
	}
	return nil, nil
}

// PeerVersion is the protocol version that a dialer has named. It is not authenticated.
type PeerVersion struct {
	Host            string `json:"host"`
	ProtocolVersion int    `json:"protocol_version"`
}

type versionObservation struct {
	version int
	time    time.Time
}

// recordOtherVersion requires h.mutex.
func (h *Host) recordOtherVersion(address net.Addr, version int) {
	if h.otherVersions == nil {
		h.otherVersions = map[string]versionObservation{}
	}
	maps.DeleteFunc(h.otherVersions, func(_ string, seen versionObservation) bool { return time.Since(seen.time) >= dialFailureLifetime })
	host, _, _ := net.SplitHostPort(address.String())
	if _, isKnown := h.otherVersions[host]; isKnown || len(h.otherVersions) < maxOtherVersions {
		h.otherVersions[host] = versionObservation{version, time.Now()}
	}
}

// ListOtherVersions returns the hosts that have recently dialed this network with only protocol versions that the node refuses.
func (h *Host) ListOtherVersions() (versions []PeerVersion) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, host := range slices.Sorted(maps.Keys(h.otherVersions)) {
		if seen := h.otherVersions[host]; time.Since(seen.time) < dialFailureLifetime {
			versions = append(versions, PeerVersion{host, seen.version})
		}
	}
	return versions
}

// explainHandshakeError names the causes of the alert that an acceptor sends if the ALPN protocols differ.
func explainHandshakeError(err error) error {
	if strings.Contains(err.Error(), "no application protocol") { // crypto/tls does not export the alert's type.
		return fmt.Errorf("the peer belongs to another network, or does not run protocol version %d: %w", genesis.ProtocolVersion, err)
	}
	return fmt.Errorf("TLS handshake: %w", err)
}
