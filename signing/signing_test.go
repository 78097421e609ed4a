package signing

import (
	standard "crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func newTestKey(t *testing.T, seed byte) (*PrivateKey, *Verifier) {
	key := NewKeyFromSeed([32]byte{seed})
	verifier, err := NewVerifier(key.Public())
	if err != nil {
		t.Fatal(err)
	}
	return key, verifier
}

func TestMessageLayout(t *testing.T) {
	actual := NewMessage("test", Hash{0xaa}).Uint8(1).Uint32(2).Uint64(3).Bytes([]byte("x"))
	expected := "jinhollow/test\x00\x01\xaa" + strings.Repeat("\x00", 31) + "\x01" + "\x00\x00\x00\x02" + "\x00\x00\x00\x00\x00\x00\x00\x03" + "\x00\x00\x00\x01x"
	if string(actual) != expected {
		t.Fatalf("message is %q, expected %q", actual, expected)
	}
}

func TestBatchIdentifiesEachInvalidSignature(t *testing.T) {
	var batch Batch
	for size := range 8 {
		for invalidIndex := -1; invalidIndex < size; invalidIndex++ {
			for index := range size {
				key, verifier := newTestKey(t, byte(index))
				signature := key.Sign(Message("message"))
				if index == invalidIndex && size%2 == 0 {
					signature[40]++
				} else if index == invalidIndex {
					verifier = nil
				}
				batch.Add(verifier, Message("message"), signature)
			}
			allValid, valid := batch.Verify()
			if allValid != (invalidIndex < 0) || slices.Index(valid, false) != invalidIndex || slices.Contains(valid[invalidIndex+1:], false) {
				t.Fatalf("size %d, invalid index %d: results are %v, %v", size, invalidIndex, allValid, valid)
			}
		}
	}
}

// A member can sign with a commitment R of small order. Single and batch
// verification must agree on it, although crypto/ed25519 refuses it.
func TestSingleAndBatchAgreeOnTorsionSignature(t *testing.T) {
	key, verifier := newTestKey(t, 1)
	message, publicKey := Message("message"), key.Public()
	secret := sha512.Sum512(key.key.Seed())
	secret[0], secret[31] = secret[0]&248, secret[31]&127|64
	var signature Signature // R = 0 encodes a point of order 4.
	digest := sha512.Sum512(slices.Concat(signature[:32], publicKey[:], message))
	challenge, _ := scalar.NewFromBytesModOrderWide(digest[:])
	secretScalar, _ := scalar.NewFromBytesModOrder(secret[:32])
	if err := challenge.Mul(challenge, secretScalar).ToBytes(signature[32:]); err != nil {
		t.Fatal(err)
	}
	entries := slices.Repeat([]batchEntry{{verifier, message, signature}}, minBatchSize)
	single, together, strict := verifier.Verify(message, signature), verifyTogether(entries), standard.Verify(publicKey[:], message, signature[:])
	if !single || !together || strict {
		t.Fatalf("single, batch and crypto/ed25519 results are %v, %v, %v; expected true, true, false", single, together, strict)
	}
}

func TestKeyFile(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "lab.key"), GenerateKey()
	if err := WriteKeyFile(path, key); err != nil {
		t.Fatal(err)
	}
	if err := WriteKeyFile(path, GenerateKey()); err == nil {
		t.Fatal("overwrote an existing key file")
	}
	if loaded, err := ReadKeyFile(path); err != nil || loaded.Public() != key.Public() {
		t.Fatalf("loaded %v, %v; expected %v", loaded, err, key)
	}
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadKeyFile(path); !strings.Contains(fmt.Sprint(err), "chmod 600") {
		t.Fatalf("error for a world-readable key file is %v", err)
	}
}
