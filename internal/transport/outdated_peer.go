package transport

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/jinhollow/jinhollow/signing"
)

const (
	wireVersion = 2
	// upgradeNoticeInterval spaces the warnings in an outdated peer's log.
	upgradeNoticeInterval = 10 * time.Second
	// upgradeNotice is in wire version 1: a hello, and a node message with a decision of format version 2. A node
	// of that version hides dial errors, but logs this as the warning "unsupported format version 2, expected 1".
	upgradeNotice = "\x00\x00\x00" + "\x00\x01\x00\x00\x00\x00\x00\x05" + "\x1a\x03\x0a\x01\x02"
)

func formatALPN(version int, networkID signing.Hash) string {
	return fmt.Sprintf("jinhollow/%d/%s", version, networkID)
}

// refuseOutdatedPeer closes the connection of a member that missed the upgrade, and lets both ends log the cause.
func (h *Host) refuseOutdatedPeer(ctx context.Context, c *connection) error {
	err := fmt.Errorf("participant %d runs wire version 1, expected %d", c.peer.id, wireVersion)
	defer c.close(err)
	if c.kind == kindControl && h.upgradeNotices.Allow() {
		h.logger.Warn("a lab has not upgraded its node", "peer", c.peer.id)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		context.AfterFunc(ctx, func() { c.close(err) })
		io.WriteString(c.stream, upgradeNotice)
		io.Copy(io.Discard, io.LimitReader(c.stream, MaxMessageBytes)) // Closing first could reset the connection before the peer reads.
	}
	return err
}
