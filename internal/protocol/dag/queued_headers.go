package dag

import (
	"encoding/binary"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/wire"
)

// RegisterHeaders verifies and registers the unknown headers of the envelopes that were queued since its previous
// call, so that the own deadline event carries them although Process has left or postponed them. It returns the sources of invalid ones.
func (b *Backlog) RegisterHeaders() (faultySources []genesis.Creator) {
	g, entries := b.graph, machine.Take(&b.uninspected)
	if len(entries) == 0 {
		return nil
	}
	var headers []certificate.Header
	var checks []Check
	var sources []genesis.Creator
	// Each source gets one check per participant, and a forgery hides no other source's header.
	isListed := map[[2]int]bool{}
	for _, entry := range entries {
		for _, header := range g.peekHeaders(entry.envelope) {
			if key := [2]int{int(entry.source), int(header.Participant)}; len(g.headers[header.Participant]) == 0 && !isListed[key] {
				isListed[key], headers, sources = true, append(headers, header), append(sources, entry.source)
				checks = append(checks, Check{header.Participant, header.Message(g.Config.NetworkID), header.Signature})
			}
		}
	}
	for index, isValid := range g.VerifyAll(checks) {
		if isValid {
			g.registerStandaloneHeader(headers[index])
		} else if !slices.Contains(faultySources, sources[index]) {
			faultySources = append(faultySources, sources[index])
		}
	}
	return faultySources
}

// HasUnknownHeader reports whether an unverified envelope with a valid position carries a participant's first header.
func (g *Graph) HasUnknownHeader(envelope []byte) bool {
	return slices.ContainsFunc(g.peekHeaders(envelope), func(header certificate.Header) bool { return len(g.headers[header.Participant]) == 0 })
}

// peekHeaders returns the unverified headers of an envelope whose body starts with one, as every honest carrier's does.
func (g *Graph) peekHeaders(envelope []byte) []certificate.Header {
	_, sequence, _ := PeekPosition(envelope)
	reader := wire.NewReader(envelope)
	reader.Bytes(contentOffset + int(binary.BigEndian.Uint16(envelope[positionSize:]))*hintSize)
	if content := g.readContent(reader, sequence); reader.Err() == nil && len(content.body) > 0 && content.body[0] == tagHeader {
		if body, err := g.decodeBody(content.body); err == nil {
			return body.Headers
		}
	}
	return nil
}
