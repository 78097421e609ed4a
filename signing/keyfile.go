package signing

import (
	"bytes"
	standard "crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/jinhollow/jinhollow/internal/durable"
	"github.com/jinhollow/jinhollow/internal/input"
)

// WriteKeyFile stores key as PKCS #8 PEM in a new file that only its owner can
// read. It never overwrites an existing file.
func WriteKeyFile(path string, key *PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key.Standard())
	if err != nil {
		return err
	}
	if err := durable.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600); err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	return nil
}

// ReadKeyFile loads a key written by WriteKeyFile. It refuses a file that other users can access.
func ReadKeyFile(path string) (*PrivateKey, error) {
	data, err := input.ReadFile(path, input.MaxTextBytes)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	block, _ := pem.Decode(bytes.TrimPrefix(data, []byte("\ufeff")))
	if block == nil {
		return nil, fmt.Errorf("key file %s holds no PEM private key", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	key, ok := parsed.(standard.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key file %s holds a %T, expected an Ed25519 key", path, parsed)
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, which lets other users access it; run chmod 600 on it", path, mode)
	}
	return NewKeyFromSeed([32]byte(key.Seed())), nil
}
