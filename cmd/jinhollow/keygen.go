package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/signing"
)

func init() {
	registerCommand("keygen", "Make a lab's private key and public entry.", &keygenCommand{})
}

type keygenCommand struct {
	Name         string  `required:"" help:"The lab's display name."`
	Address      string  `placeholder:"HOST:PORT" help:"Address at which other nodes reach this one. With it the lab is a full node, without it a light node."`
	Weight       *int    `placeholder:"N" help:"The lab's compute, in a unit that all labs agree on, such as thousands of tokens per second. 0 only votes."`
	CapacityMbit float64 `placeholder:"RATE" help:"The download rate that this full node sustains, or the slower direction of a light node, in Mbit/s (default: the network's link_mbit)."`
	Key          string  `default:"lab.key" placeholder:"FILE" help:"Private key file to create (default: ${default})."`
	Entry        string  `default:"lab.toml" placeholder:"FILE" help:"Public entry file to create (default: ${default})."`
	outputFlags
}

func (c *keygenCommand) Run() error {
	key := signing.GenerateKey()
	member := genesis.Member{Name: c.Name, PublicKey: key.Public(), Address: c.Address, Full: c.Address != ""}
	member.Resources = genesis.Resources{Weight: c.Weight, CapacityMbit: c.CapacityMbit}
	if err := member.Validate(); err != nil {
		return inputError{err}
	}
	entry, err := toml.Marshal(member)
	if err != nil {
		return err
	}
	if err := signing.WriteKeyFile(c.Key, key); err != nil {
		return inputError{err}
	}
	if err := createFile(c.Entry, entry, publicFileMode); err != nil {
		return errors.Join(err, os.Remove(c.Key))
	}
	return c.printResult(member, fmt.Sprintf("private key:  %s (keep it secret)\npublic entry: %s (send it to the other labs)\npublic key:   %s\n",
		c.Key, c.Entry, member.PublicKey))
}

func loadEntries(paths []string) (members []genesis.Member, _ error) {
	paths, err := expandEntryDirectories(paths)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		member, err := loadEntry(path)
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	return members, nil
}

// expandEntryDirectories replaces each directory by its files with the extension .toml, in the order of their names.
// It skips hidden files, such as the ._NAME.toml that macOS puts into an archive.
func expandEntryDirectories(paths []string) (files []string, _ error) {
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			files = append(files, path)
			continue
		}
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, inputError{err}
		}
		previousCount := len(files)
		for _, entry := range entries {
			switch file := filepath.Join(path, entry.Name()); {
			case strings.HasPrefix(entry.Name(), "."):
			case strings.EqualFold(filepath.Ext(file), ".toml"):
				files = append(files, file)
			default:
				fmt.Fprintf(os.Stderr, "warning: skipping %q, which lacks the extension .toml\n", file)
			}
		}
		if len(files) == previousCount {
			return nil, inputErrorf("the directory %s has no public entry file with the extension .toml", path)
		}
	}
	return files, nil
}

// loadEntry reads a public entry file that keygen wrote.
func loadEntry(path string) (genesis.Member, error) {
	var member genesis.Member
	text, err := input.ReadFile(path, input.MaxTextBytes)
	if err != nil {
		return member, inputErrorf("read public entry: %w", err)
	}
	if err = genesis.DecodeTOML(text, &member); err == nil {
		err = member.Validate()
	}
	if err != nil {
		return member, inputErrorf("public entry %s: %w", path, err)
	}
	return member, nil
}
