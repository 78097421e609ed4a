package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/jinhollow/jinhollow/internal/durable"
	"github.com/jinhollow/jinhollow/internal/input"
)

const (
	publicFileMode  = 0o644
	privateFileMode = 0o600
)

// createFile durably writes data to a new file. It never overwrites one.
func createFile(path string, data []byte, mode os.FileMode) error {
	if err := durable.CreateFile(path, data, mode); err != nil {
		return inputError{err}
	}
	return nil
}

// checkReplaceable refuses an existing key, token or settings file.
func checkReplaceable(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return nil // The file does not exist, or creating the new one fails too.
	}
	isProtected := slices.Contains([]string{".key", ".token", ".toml"}, filepath.Ext(path))
	if !isProtected && info.Mode().IsRegular() && info.Size() <= input.MaxTextBytes {
		content, err := os.ReadFile(path)
		if err != nil {
			return inputErrorf("refusing to replace a file that may hold a key: %w", err)
		}
		isProtected = bytes.Contains(content, []byte("PRIVATE KEY-----"))
	}
	if isProtected {
		return inputErrorf("refusing to replace %s, which holds a key, a token or settings", path)
	}
	return nil
}

// resolveOutputPath follows the symbolic links of an existing path, since a rename would replace the link itself.
func resolveOutputPath(path string) (string, error) {
	if _, err := os.Lstat(path); err != nil {
		return path, nil // The file does not exist, or creating the new one fails too.
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", inputErrorf("refusing to replace %s, which is neither a regular file nor a link to one", path)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", inputError{err}
	}
	return target, cmp.Or(checkReplaceable(path), checkReplaceable(target))
}

// replaceFile copies source to path and returns the byte count. If it fails, path is unchanged.
func replaceFile(path string, source io.Reader) (int64, error) {
	path, err := resolveOutputPath(path)
	if err != nil {
		return 0, err
	}
	temporaryPath := path + "." + rand.Text() + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, publicFileMode)
	if err != nil {
		return 0, inputErrorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(temporaryPath)
	byteCount, err := io.Copy(file, source)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	return byteCount, errors.Join(os.Rename(temporaryPath, path), durable.SyncDirectory(filepath.Dir(path)))
}
