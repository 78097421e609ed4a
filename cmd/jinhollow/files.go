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

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/datadir"
	"github.com/jinhollow/jinhollow/internal/durable"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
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

// checkOutputPath refuses a path that belongs to a node, or that links to one.
func checkOutputPath(path string) error {
	// filepath.Abs would clean the path, which changes the meaning of ".." after a symbolic link.
	absolutePath := path
	if workingDirectory, err := os.Getwd(); err == nil && !filepath.IsAbs(path) {
		absolutePath = workingDirectory + string(filepath.Separator) + path
	}
	target, err := filepath.EvalSymlinks(absolutePath)
	if err != nil { // The file does not exist.
		directory, name := filepath.Split(absolutePath)
		if directory, err = filepath.EvalSymlinks(directory); err != nil {
			return nil // Creating the file fails too.
		}
		target = filepath.Join(directory, name)
	}
	// An entry of the data directory may be a link to another disk, so the unresolved path counts too.
	return cmp.Or(checkOutsideNodeData(filepath.Clean(absolutePath)), checkOutsideNodeData(target), checkReplaceable(path), checkReplaceable(target))
}

// checkOutsideNodeData refuses an absolute, clean path that is in or at one of a node's entries in its data directory.
func checkOutsideNodeData(path string) error {
	for entry := path; entry != filepath.Dir(entry); entry = filepath.Dir(entry) {
		directory := filepath.Dir(entry)
		if _, err := os.Lstat(filepath.Join(directory, signerfiles.RecordName)); err == nil && datadir.IsEntry(filepath.Base(entry)) {
			return inputErrorf("refusing to write %s, which belongs to the node with the data directory %s", path, directory)
		}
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
	if !isProtected && info.Mode().IsRegular() && info.Size() <= genesis.MaxFileBytes {
		content, err := os.ReadFile(path)
		if err != nil {
			return inputErrorf("refusing to replace a file that may hold a key: %w", err)
		}
		var settings map[string]any // No export is valid TOML.
		isProtected = len(content) <= input.MaxTextBytes && bytes.Contains(content, []byte("PRIVATE KEY-----")) ||
			genesis.DecodeTOML(content, &settings) == nil && len(settings) > 0
	}
	if isProtected {
		return inputErrorf("refusing to replace %s, which holds a key, a token or settings", path)
	}
	return nil
}

// resolveOutputPath follows the symbolic links of an existing path, since a rename would replace the link itself.
func resolveOutputPath(path string) (string, error) {
	if err := checkOutputPath(path); err != nil {
		return "", err
	}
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
	return target, nil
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
