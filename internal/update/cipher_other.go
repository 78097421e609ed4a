//go:build !amd64 || purego

package update

func newFastestCipher(key [cipherKeyBytes]byte) Cipher { return newPortableCipher(key) }
