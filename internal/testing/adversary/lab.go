// Package adversary holds faulty behaviour as wrappers of the interfaces of an honest node.
package adversary

import (
	"context"
	"io"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/signing"
)

// Publication is one payload that a Lab stores, signs and releases.
type Publication struct {
	// Pieces is the payload, one piece per stripe. It is not validated.
	Pieces [][]byte
	// BaseModelHash, if not nil, replaces the hash of the round's base model.
	BaseModelHash *signing.Hash
	// WithholdPayload sends the header only.
	WithholdPayload bool
	// Peers, if not nil, are the full nodes that may receive the header and the payload directly.
	Peers []genesis.Participant
}

// Lab is an api.Publisher that signs headers itself, also after the deadline. Its node needs NewSharedKeySigner.
type Lab struct {
	Node *node.Node
	Key  *signing.PrivateKey
	// Headers is the queue whose headers Node sends.
	Headers *HeaderQueue
	// IsHonest selects the rounds in which the node publishes.
	IsHonest func(round uint64) bool
	// Plan returns what to publish instead of pieces.
	Plan func(round uint64, pieces [][]byte) []Publication
	// Observer is told of each signed header.
	Observer func(node.Event)

	Variants
}

// Publish implements api.Publisher. It returns the last header.
func (l *Lab) Publish(ctx context.Context, round uint64, body io.Reader) (header certificate.Header, err error) {
	if l.IsHonest(round) {
		return l.Node.Publish(ctx, round, body)
	}
	pieces, err := l.Node.EncodeUpdate(round, body)
	if err != nil {
		return header, err
	}
	for _, publication := range l.Plan(round, pieces) {
		if header, err = l.signAndRelease(ctx, round, publication); err != nil {
			break
		}
	}
	return header, err
}

func (l *Lab) signAndRelease(ctx context.Context, round uint64, publication Publication) (certificate.Header, error) {
	status := l.Node.GetStatus()
	payload, err := l.Node.SealUpdate(round, publication.Pieces)
	if err == nil {
		err = l.Node.StorePayload(ctx, round, payload)
	}
	if err != nil {
		return certificate.Header{}, err
	}
	header := certificate.Header{
		Participant: status.Participant, Round: round, BaseModelHash: status.ModelHash, PayloadHash: payload.PayloadHash,
	}
	if publication.BaseModelHash != nil {
		header.BaseModelHash = *publication.BaseModelHash
	}
	header.ValueDigest = payload.ValueDigest
	header = header.Sign(l.Node.GetGenesis().NetworkID, l.Key)
	l.Observer(node.Event{Kind: node.EventPublish, Round: round, Header: &header, Pieces: publication.Pieces})
	if publication.WithholdPayload {
		l.SendHeader(header, publication.Peers...)
	} else {
		l.Release(l, header, dispersal.Key{ID: payload.ID, Reveal: payload.Reveal}, publication.Peers)
	}
	return header, nil
}

// SendHeader implements Releaser.
func (l *Lab) SendHeader(header certificate.Header, fullNodes ...genesis.Participant) {
	l.Headers.Add(header, fullNodes...)
	l.Node.WakeLoop()
}

// ReleasePayload implements Releaser.
func (l *Lab) ReleasePayload(round uint64, key dispersal.Key) { l.Node.ReleasePayload(round, key) }
