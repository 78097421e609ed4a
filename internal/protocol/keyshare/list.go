package keyshare

import (
	"crypto/subtle"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// A share list has one entry per recipient:
//
//	list  = segment root (32) | seal key XOR mask of the secret (32) | entries
//	entry = share XOR mask of the pad (32) | commitment to the pad (16)
//
// The shares are those of Shamir's scheme modulo the order of Ed25519. Recipient i has the polynomial's value at i+1, and the secret is that at 0.
const (
	listPrefixBytes = len(update.Reveal{})
	commitmentBytes = 16
	entryBytes      = scalar.ScalarSize + commitmentBytes
	// maxRecipientCount keeps a list within the 64 KiB of a call's request.
	maxRecipientCount = 1280
)

// pad unmasks one share. Only the lab and the share's recipient can derive it.
type pad [16]byte

// scheme is how the keys of one round are split.
type scheme struct {
	networkID signing.Hash
	round     uint64
	// recipients are all full nodes, or a sample of them in a larger network than maxRecipientCount.
	recipients []genesis.Participant
	// threshold shares give the key. It is f+1, unless that is over half of a sample.
	threshold int
}

func newScheme(context certificate.RoundContext) scheme {
	config := context.Config
	s := scheme{networkID: config.NetworkID, round: context.Round, recipients: config.FullNodes, threshold: min(config.FaultBound()+1, maxRecipientCount/2)}
	if len(s.recipients) > maxRecipientCount {
		ranks := map[genesis.Participant]signing.Hash{}
		for _, recipient := range s.recipients {
			ranks[recipient] = signing.NewMessage("share-recipient", s.networkID).Hash(context.Seed).Uint32(uint32(recipient)).Digest()
		}
		s.recipients = slices.SortedFunc(slices.Values(s.recipients), func(first, second genesis.Participant) int {
			firstRank, secondRank := ranks[first], ranks[second]
			return slices.Compare(firstRank[:], secondRank[:])
		})[:maxRecipientCount]
		slices.Sort(s.recipients)
	}
	return s
}

func (s *scheme) getListSize() int { return listPrefixBytes + len(s.recipients)*entryBytes }

// findRecipient returns the index of participant's entry.
func (s *scheme) findRecipient(participant genesis.Participant) (index int, isRecipient bool) {
	return slices.BinarySearch(s.recipients, participant)
}

func (s *scheme) hashValue(domain string, lab genesis.Participant, value []byte) signing.Hash {
	return signing.NewMessage(domain, s.networkID).Uint64(s.round).Uint32(uint32(lab)).Bytes(value).Digest()
}

// derivePad binds the secret that lab and recipient share to the network, the round and their roles. So no release opens another list.
func (s *scheme) derivePad(lab, recipient genesis.Participant, sharedSecret signing.Hash) pad {
	hash := s.hashValue("share-pad", lab, signing.Message{}.Uint32(uint32(recipient)).Hash(sharedSecret))
	return pad(hash[:])
}

// applyMask sets value to its XOR with the mask of source.
func (s *scheme) applyMask(value []byte, domain string, lab genesis.Participant, source []byte) {
	mask := s.hashValue(domain, lab, source)
	subtle.XORBytes(value, value, mask[:])
}

func (s *scheme) commitToPad(lab genesis.Participant, value pad) []byte {
	commitment := s.hashValue("share-commitment", lab, value[:])
	return commitment[:commitmentBytes]
}

// buildList splits the seal key in reveal. The polynomial derives from that key, so a restarted lab builds the same list.
func (s *scheme) buildList(lab genesis.Participant, reveal update.Reveal, getPad func(recipient genesis.Participant) pad) []byte {
	key := reveal.GetKey()
	// The polynomial is given by its forward differences at 0, so that each further value takes only additions.
	stream, differences := rand.NewChaCha8(s.hashValue("share-polynomial", lab, key[:])), make([]scalar.Scalar, s.threshold)
	for order := range differences {
		must(differences[order].SetRandom(stream))
	}
	list := append(make([]byte, 0, s.getListSize()), reveal[:]...)
	s.applyMask(list[len(key):], "share-key", lab, must(differences[0].MarshalBinary()))
	for _, recipient := range s.recipients {
		for order := range len(differences) - 1 {
			differences[order].Add(&differences[order], &differences[order+1])
		}
		recipientPad, encoded := getPad(recipient), must(differences[0].MarshalBinary())
		s.applyMask(encoded, "share-mask", lab, recipientPad[:])
		list = append(append(list, encoded...), s.commitToPad(lab, recipientPad)...)
	}
	return list
}

// share is one point of a lab's polynomial.
type share struct{ position, value *scalar.Scalar }

// openShare returns the share at index of lab's list, if value is its pad. So a faulty recipient cannot spoil a reconstruction.
func (s *scheme) openShare(lab genesis.Participant, list []byte, index int, value pad) (_ share, isValid bool) {
	entry := list[listPrefixBytes+index*entryBytes:][:entryBytes]
	if !slices.Equal(entry[scalar.ScalarSize:], s.commitToPad(lab, value)) {
		return share{}, false
	}
	encoded := slices.Clone(entry[:scalar.ScalarSize])
	s.applyMask(encoded, "share-mask", lab, value[:])
	return share{scalar.NewFromUint64(uint64(index + 1)), must(scalar.NewFromBytesModOrder(encoded))}, true
}

// reconstructReveal interpolates threshold shares with distinct positions. The result is wrong only if lab has made a wrong list.
func (s *scheme) reconstructReveal(lab genesis.Participant, list []byte, shares []share) update.Reveal {
	// The secret is the product of all positions times the sum of value / (position * product of (other position - position)).
	product, denominators := scalar.NewFromUint64(1), make([]*scalar.Scalar, len(shares))
	var secret, term scalar.Scalar
	for index, point := range shares {
		product.Mul(product, point.position)
		denominators[index] = scalar.New().Set(point.position)
		for otherIndex, other := range shares {
			if otherIndex != index {
				denominators[index].Mul(denominators[index], term.Sub(other.position, point.position))
			}
		}
	}
	term.BatchInvert(denominators)
	for index, point := range shares {
		secret.Add(&secret, term.Mul(point.value, denominators[index]))
	}
	reveal := update.Reveal(list)
	s.applyMask(reveal[len(update.SealKey{}):], "share-key", lab, must(secret.Mul(&secret, product).MarshalBinary()))
	return reveal
}

// must takes the results of the scalar functions, which fail only for a wrong length or a failed reader.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
