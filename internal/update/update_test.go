package update

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/signing"
)

func newFormat(parameterCount, stripeCount int) Format {
	return Format{NewGeometry(codec.NewVectorLayout(parameterCount, stripeCount)), signing.Hash{1}, 7}
}

func sealRandomPieces(t testing.TB, format Format, participant genesis.Participant) ([][]byte, *Payload) {
	random := rand.NewChaCha8([32]byte{})
	var pieces [][]byte
	for stripe := range format.Layout.StripeCount {
		pieces = append(pieces, make([]byte, format.GetPieceSize(stripe)))
		random.Read(pieces[stripe])
	}
	payload, err := format.Seal(participant, SealKey{9}, pieces)
	if err != nil {
		t.Fatal(err)
	}
	return pieces, payload
}

func TestSealedSegmentsVerifyAndDecrypt(t *testing.T) {
	for _, size := range [][2]int{{100, 1}, {100, 7}, {30_000, 30}, {2_000_000, 1}, {3_000_000, 3}, {200_000, 64}, {30_000_000, 33}} {
		format := newFormat(size[0], size[1])
		pieces, payload := sealRandomPieces(t, format, 3)
		cipher := NewCipher(format.GetOrigin(3), payload.Reveal.GetKey())
		var terms []fingerprint.Fingerprint
		for index, frame := range payload.Frames {
			root, err := format.VerifyFrame(frame)
			if err != nil || NewReveal(root, SealKey{9}) != payload.Reveal || frame.GetID() != (SegmentID{payload.ID, index}) {
				t.Fatalf("%v: segment %d has root %s and error %v", size, index, root, err)
			}
			stripe, start, end := format.LocateSegment(index)
			data := slices.Clone(frame[format.GetFrameHeaderBytes():])
			if len(data) > 8 && bytes.Equal(data, pieces[stripe][start:end]) {
				t.Fatalf("%v: segment %d is not encrypted", size, index)
			}
			split := len(data) / 3
			cipher.XORKeyStream(data[split:], data[split:], stripe, start+split)
			cipher.XORKeyStream(data[:split], data[:split], stripe, start)
			if !bytes.Equal(data, pieces[stripe][start:end]) {
				t.Fatalf("%v: segment %d decrypts to other bytes", size, index)
			}
		}
		for stripe, piece := range pieces {
			terms = append(terms, fingerprint.ComputeSums(format.Layout, stripe, piece).GetTerm())
		}
		if fingerprint.Sum(terms) != fingerprint.FromPayloadHash(payload.PayloadHash) {
			t.Errorf("%v: the payload hash does not end with the fingerprint", size)
		}
	}
}

func TestEveryByteOfAFrameAndARevealIsAuthenticated(t *testing.T) {
	for _, stripeCount := range []int{1, 5} {
		format := newFormat(2560, stripeCount)
		_, payload := sealRandomPieces(t, format, 3)
		for offset := range payload.Frames[0] {
			data := slices.Clone(payload.Frames[0])
			data[offset] ^= 1
			frame, _, err := format.CutFrame(data)
			if err == nil {
				_, err = format.VerifyFrame(frame)
			}
			if err == nil {
				t.Errorf("%d stripes: a frame with byte %d changed verifies", stripeCount, offset)
			}
		}
		header := certificate.Header{Participant: 3, Round: format.Round, PayloadHash: payload.PayloadHash}
		if !VerifyReveal(format.NetworkID, header, payload.Reveal[:]) || VerifyReveal(format.NetworkID, header, payload.Reveal[1:]) {
			t.Errorf("%d stripes: the reveal is invalid, or a truncated one is valid", stripeCount)
		}
		for offset := range payload.Reveal {
			reveal := payload.Reveal
			if reveal[offset] ^= 1; VerifyReveal(format.NetworkID, header, reveal[:]) {
				t.Errorf("%d stripes: a reveal with byte %d changed verifies", stripeCount, offset)
			}
		}
	}
}

func TestCopiedCiphertextAndKeyGiveAnotherPlaintext(t *testing.T) {
	format := newFormat(10_000, 1)
	pieces, victim := sealRandomPieces(t, format, 3)
	for _, copier := range []Origin{format.GetOrigin(4), {format.NetworkID, format.Round + 1, 3}, {signing.Hash{2}, format.Round, 3}} {
		if copier.CommitToKey(victim.Reveal.GetKey()) == victim.Frames[0].GetKeyCommitment() {
			t.Errorf("%+v opens the victim's key commitment", copier)
		}
		if victim.Reveal.ComputePayloadHash(copier) == victim.PayloadHash {
			t.Errorf("%+v opens the victim's payload hash", copier)
		}
		plaintext := make([]byte, len(pieces[0]))
		NewCipher(copier, victim.Reveal.GetKey()).XORKeyStream(plaintext, victim.Frames[0][format.GetFrameHeaderBytes():], 0, 0)
		if bytes.Equal(plaintext[:16], pieces[0][:16]) {
			t.Errorf("%+v decrypts the victim's ciphertext", copier)
		}
	}
}

func TestStripesHaveDistinctKeyStreams(t *testing.T) {
	var first, second [32]byte
	cipher := NewCipher(Origin{}, SealKey{})
	cipher.XORKeyStream(first[:], first[:], 0, 0)
	cipher.XORKeyStream(second[:], second[:], 1, 0)
	if bytes.Contains(first[:], second[:16]) {
		t.Error("the key streams of stripes 0 and 1 overlap")
	}
}

func FuzzFrame(f *testing.F) {
	format := newFormat(1500, 3)
	_, payload := sealRandomPieces(f, format, 3)
	f.Add([]byte(payload.Frames[1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, _, err := format.CutFrame(data)
		if err != nil {
			return
		}
		if _, err := format.VerifyFrame(frame); err == nil && !bytes.Equal(frame, payload.Frames[frame.GetID().Index]) {
			t.Errorf("a changed frame verifies: %x", frame)
		}
	})
}

func TestPaddingLeafCannotChangeTheFingerprint(t *testing.T) {
	format := newFormat(2560, 3)
	_, payload := sealRandomPieces(t, format, 3)
	frame, padding := payload.Frames[2], fingerprint.Fingerprint{1}.Embed(signing.Hash{})
	root := hashChildren(signing.Hash(frame[proofOffset+hashBytes:]), hashChildren(format.hashSegment(frame), padding))
	hash := format.GetOrigin(3).hashPayload(root, frame.GetKeyCommitment())
	copy(frame[proofOffset:], padding[:])
	copy(frame[payloadHashOffset:], hash[:])
	if _, err := format.VerifyFrame(frame); err == nil {
		t.Error("a frame verifies although a leaf that no holder audits adds to the fingerprint")
	}
}
