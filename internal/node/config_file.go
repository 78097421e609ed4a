package node

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
)

// DefaultAPIAddress is the HTTP API's listen address if the file sets none.
const DefaultAPIAddress = "127.0.0.1:7100"

// The defaults of ConfigFile.APIReadTokenFile and ConfigFile.APIVoteTokenFile.
const (
	DefaultReadTokenFile = "api-read.token"
	DefaultVoteTokenFile = "api-vote.token"
)

// ConfigFile is the content of a node's configuration file, node.toml. Relative
// paths are resolved against the directory of the file.
type ConfigFile struct {
	GenesisFile   string `toml:"genesis_file"`
	KeyFile       string `toml:"key_file"`
	DataDirectory string `toml:"data_directory"`
	// ListenAddress accepts peers. If it is empty, a full node listens on the
	// port of its roster address and a light node does not listen.
	ListenAddress string `toml:"listen_address,omitempty"`
	// AdvertisedAddress replaces the roster address through a signed record.
	AdvertisedAddress string `toml:"advertised_address,omitempty"`
	// PeerAddresses overrides the addresses of full nodes, by participant number.
	PeerAddresses map[genesis.Participant]string `toml:"peer_addresses,omitempty"`
	// BootstrapFile is a recent round document, whose roster names the full nodes to contact.
	BootstrapFile string `toml:"bootstrap_file,omitempty"`
	APIAddress    string `toml:"api_address"`
	// APITokenFile holds the trainer's token. The two others default to files beside node.toml.
	APITokenFile     string `toml:"api_token_file"`
	APIReadTokenFile string `toml:"api_read_token_file,omitempty"`
	APIVoteTokenFile string `toml:"api_vote_token_file,omitempty"`
	// APICertificateFile and APIKeyFile enable TLS on the HTTP API.
	APICertificateFile string     `toml:"api_certificate_file,omitempty"`
	APIKeyFile         string     `toml:"api_key_file,omitempty"`
	LogLevel           slog.Level `toml:"log_level"`
	// LogFormat is "text" (the default) or "json".
	LogFormat string               `toml:"log_format,omitempty"`
	Retention modelstore.Retention `toml:"retention,omitempty"`
}

// LoadConfigFile reads and validates the configuration file at path.
func LoadConfigFile(path string) (*ConfigFile, error) {
	data, err := input.ReadFile(path, input.MaxTextBytes)
	if err != nil {
		return nil, fmt.Errorf("read node configuration: %w", err)
	}
	config, err := parseConfigFile(data, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("node configuration %s: %w", path, err)
	}
	return config, nil
}

func parseConfigFile(data []byte, directory string) (*ConfigFile, error) {
	config := &ConfigFile{APIAddress: DefaultAPIAddress, APIReadTokenFile: DefaultReadTokenFile, APIVoteTokenFile: DefaultVoteTokenFile, LogFormat: "text"}
	if err := genesis.DecodeTOML(data, config); err != nil {
		return nil, err
	}
	for _, field := range []struct {
		key      string
		path     *string
		required bool
	}{
		{"genesis_file", &config.GenesisFile, true},
		{"key_file", &config.KeyFile, true},
		{"data_directory", &config.DataDirectory, true},
		{"api_token_file", &config.APITokenFile, true},
		{"api_read_token_file", &config.APIReadTokenFile, true},
		{"api_vote_token_file", &config.APIVoteTokenFile, true},
		{"bootstrap_file", &config.BootstrapFile, false},
		{"api_certificate_file", &config.APICertificateFile, config.APIKeyFile != ""},
		{"api_key_file", &config.APIKeyFile, config.APICertificateFile != ""},
	} {
		if *field.path == "" && field.required {
			return nil, fmt.Errorf("key %q is required", field.key)
		}
		if *field.path != "" && !filepath.IsAbs(*field.path) {
			*field.path = filepath.Join(directory, *field.path)
		}
	}
	if config.AdvertisedAddress != "" {
		if err := cmp.Or(addressbook.CheckAddressLength(config.AdvertisedAddress), genesis.ValidateDialAddress(config.AdvertisedAddress)); err != nil {
			return nil, fmt.Errorf("advertised_address: %w", err)
		}
	}
	for participant, address := range config.PeerAddresses {
		if err := genesis.ValidateAddress(address); err != nil {
			return nil, fmt.Errorf("peer_addresses.%d: %w", participant, err)
		}
	}
	if config.LogFormat != "text" && config.LogFormat != "json" {
		return nil, fmt.Errorf(`log_format is %q, expected "text" or "json"`, config.LogFormat)
	}
	return config, nil
}

// LoadBootstrap returns the value of Options.Bootstrap: the configuration to which
// the transitions of BootstrapFile lead from genesisConfig, or nil.
func (c *ConfigFile) LoadBootstrap(genesisConfig *genesis.Config) (*genesis.Config, error) {
	if c.BootstrapFile == "" {
		return nil, nil
	}
	file, err := os.Open(c.BootstrapFile)
	var config *genesis.Config
	if err == nil {
		defer file.Close()
		config, err = certificate.ReadLastConfig(genesisConfig, file)
	}
	if err != nil {
		return nil, fmt.Errorf("bootstrap_file %s: %w", c.BootstrapFile, err)
	}
	return config, nil
}

// Marshal returns the TOML encoding of the configuration.
func (c *ConfigFile) Marshal() ([]byte, error) {
	return toml.Marshal(c)
}

// NewLogger returns a logger to output with the configured level and format.
func (c *ConfigFile) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
