package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/huggingface"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

const configFileName = "node.toml"

func init() {
	registerCommand("init", "Prepare a node's configuration and data directory for a key that has never signed in the network.", &initCommand{})
}

type initCommand struct {
	Directory  string       `arg:"" help:"Directory for node.toml, genesis.toml, the API tokens and the data directory."`
	Genesis    string       `default:"genesis.toml" placeholder:"FILE" help:"The genesis file (default: ${default})."`
	Key        string       `default:"lab.key" placeholder:"FILE" help:"The lab's private key, which stays where it is (default: ${default})."`
	NetworkID  signing.Hash `name:"network-id" placeholder:"HASH" help:"Fail unless the genesis file has this network id."`
	Joining    bool         `help:"The key is not in the genesis file: a roster change adds it."`
	Model      []string     `sep:"none" placeholder:"PATH" help:"The initial model, as for genesis create. One full node needs it; the others fetch it."`
	Recipe     string       `placeholder:"FILE" help:"The recipe (default: that of a Hugging Face directory in --model). At least one full node needs it; the others fetch it."`
	Listen     string       `placeholder:"HOST:PORT" help:"Address that accepts peers (default: the port of the lab's roster address)."`
	APIAddress string       `name:"api-address" default:"127.0.0.1:7100" placeholder:"HOST:PORT" help:"Address of the HTTP API (default: ${default})."`
	APITLSHost []string     `name:"api-tls-host" placeholder:"HOST" help:"Serve the API over TLS, with a self-signed certificate for these host names or IP addresses."`
	outputFlags
}

func (c *initCommand) Run() error {
	genesisConfig, key, err := loadIdentity(c.Genesis, c.Key)
	if err != nil {
		return err
	}
	if !c.NetworkID.IsZero() && c.NetworkID != genesisConfig.NetworkID {
		return inputErrorf("%s has network id %s, expected %s", c.Genesis, genesisConfig.NetworkID, c.NetworkID)
	}
	participant, isFounder := genesisConfig.FindParticipant(key.Public())
	if !isFounder && !c.Joining {
		return inputErrorf("%s has public key %s, which is not in %s; pass --joining if a roster change adds it", c.Key, key.Public(), c.Genesis)
	}
	config, files, err := c.buildFiles()
	if err != nil {
		return err
	}
	configPath := filepath.Join(c.Directory, configFileName)
	if _, err := os.Lstat(configPath); err == nil {
		return inputErrorf("%s already exists. Run init once per key; after a lost disk, start the node without it", configPath)
	}
	for _, name := range append([]string{config.DataDirectory}, slices.Sorted(maps.Keys(files))...) {
		path := filepath.Join(c.Directory, name)
		if name == config.GenesisFile && isSameFile(path, c.Genesis) {
			delete(files, name)
		} else if _, err := os.Lstat(path); err == nil {
			return inputErrorf("%s already exists, but %s does not. If no node has run with this key, delete what an interrupted init has left, "+
				"or choose another directory. Otherwise restore %s and start the node without init", path, configPath, configFileName)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return inputError{err}
		}
	}
	if err := c.writeFiles(config, files, genesisConfig); err != nil {
		return err
	}

	result := map[string]any{"config": configPath, "network_id": genesisConfig.NetworkID, "participant": nil}
	membership := "assigned by the roster change"
	if isFounder {
		result["participant"], membership = participant, fmt.Sprint(participant)
	}
	return c.printResult(result, fmt.Sprintf("network id:  %s\nparticipant: %s\nstart with:  jinhollow node --config %s\n",
		genesisConfig.NetworkID, membership, configPath))
}

// buildFiles returns the node's configuration and, by name, the content of the files to which it refers.
func (c *initCommand) buildFiles() (*node.ConfigFile, map[string][]byte, error) {
	keyPath, err := filepath.Abs(c.Key)
	if err != nil {
		return nil, nil, err
	}
	config := &node.ConfigFile{
		GenesisFile: "genesis.toml", KeyFile: keyPath, DataDirectory: "data",
		ListenAddress: c.Listen, APIAddress: c.APIAddress, APITokenFile: "api.token",
	}
	files := map[string][]byte{config.APITokenFile: generateToken(), node.DefaultReadTokenFile: generateToken(), node.DefaultVoteTokenFile: generateToken()}
	if files[config.GenesisFile], err = input.ReadFile(c.Genesis, genesis.MaxFileBytes); err != nil {
		return nil, nil, err
	}
	if len(c.APITLSHost) > 0 {
		config.APICertificateFile, config.APIKeyFile = "api.crt", "api.key"
		files[config.APICertificateFile], files[config.APIKeyFile], err = api.GenerateCertificate(c.APITLSHost)
		if err != nil {
			return nil, nil, inputErrorf("--api-tls-host: %w", err)
		}
	}
	return config, files, checkListenAddresses(config)
}

// writeFiles creates the data directory, files and node.toml, and removes them after an error. node.toml is last, so that
// it exists only in a complete directory.
func (c *initCommand) writeFiles(config *node.ConfigFile, files map[string][]byte, genesisConfig *genesis.Config) (err error) {
	configText, err := config.Marshal()
	if err != nil {
		return err
	}
	dataDirectory := filepath.Join(c.Directory, config.DataDirectory)
	if _, err := store.NewOSFS(c.Directory); err != nil { // Creates and syncs the parent directories.
		return inputError{err}
	}
	// Mkdir fails for all but one of several concurrent commands, so only that one may remove dataDirectory.
	if err := os.Mkdir(dataDirectory, 0o700); err != nil {
		return inputError{err}
	}
	createdPaths := []string{dataDirectory}
	defer func() {
		if err != nil {
			for _, path := range createdPaths {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
	}()
	if err := c.initDataDirectory(dataDirectory, genesisConfig); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		path := filepath.Join(c.Directory, name)
		if err := createFile(path, files[name], privateFileMode); err != nil {
			return err
		}
		createdPaths = append(createdPaths, path)
	}
	return createFile(filepath.Join(c.Directory, configFileName), configText, privateFileMode)
}

func (c *initCommand) initDataDirectory(directory string, genesisConfig *genesis.Config) error {
	var initialModel io.Reader
	if len(c.Model) > 0 {
		files, err := huggingface.OpenModel(c.Model, genesisConfig.Model.Tensors)
		if err != nil {
			return inputErrorf("--model: %w", err)
		}
		defer files.Close()
		initialModel = showProgress(files.NewReader(), "imported", 0)
	}
	recipe, err := readRecipe(c.Recipe)
	if c.Recipe == "" {
		recipe, err = deriveMatchingRecipe(c.Model, genesisConfig.Model)
	}
	if err != nil {
		return err
	}
	fileSystem, err := store.NewOSFS(directory)
	if err != nil {
		return inputError{err}
	}
	if err := node.InitDataDirectory(fileSystem, genesisConfig, initialModel, recipe); err != nil {
		return inputError{err}
	}
	return nil
}

// readRecipe returns the content of the file at path, or nil if path is empty.
func readRecipe(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	recipe, err := input.ReadFile(path, genesis.MaxRecipeBytes)
	if err != nil {
		return nil, inputErrorf("--recipe: %w", err)
	}
	return recipe, nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}
