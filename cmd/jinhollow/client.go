package main

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/node"
)

// clientFlags is embedded in every command that calls a running node.
type clientFlags struct {
	Config   string `short:"c" env:"JINHOLLOW_CONFIG" placeholder:"FILE" help:"The node.toml that init wrote. It supplies the defaults of the --api flags."`
	APIURL   string `name:"api-url" env:"JINHOLLOW_API_URL" placeholder:"URL" help:"URL of the node's API (default: http://127.0.0.1:7100)."`
	APIToken string `name:"api-token" env:"JINHOLLOW_API_TOKEN" placeholder:"TOKEN" help:"Bearer token of the node's API: api-read.token, api.token to train, or api-vote.token for everything."`
	APICA    string `name:"api-ca" env:"JINHOLLOW_API_CA" placeholder:"FILE" help:"PEM certificate to trust for an https URL."`
}

func (f clientFlags) newClient() (*api.Client, error) {
	defaults := api.ClientOptions{URL: "http://" + node.DefaultAPIAddress}
	if f.Config != "" {
		config, err := node.LoadConfigFile(f.Config)
		if err != nil {
			return nil, inputError{err}
		}
		defaults = api.ClientOptions{URL: getLocalAPIURL(config), CAFile: config.APICertificateFile}
		if defaults.Token, err = readToken(config.APITokenFile); err != nil {
			return nil, err
		}
		// A user who may not read the file still reads and trains. The node's answer to a vote then names the file.
		defaults.VoteToken, _ = readToken(config.APIVoteTokenFile)
	}
	options := api.ClientOptions{
		URL:    cmp.Or(f.APIURL, defaults.URL),
		Token:  cmp.Or(strings.TrimSpace(f.APIToken), defaults.Token),
		CAFile: cmp.Or(f.APICA, defaults.CAFile),
	}
	if options.Token == defaults.Token {
		options.VoteToken = defaults.VoteToken
	}
	if options.Token == "" {
		return nil, inputErrorf("no API token: pass --config or --api-token, or set JINHOLLOW_CONFIG or JINHOLLOW_API_TOKEN")
	}
	client, err := api.NewClient(options)
	if err != nil {
		return nil, inputError{err}
	}
	return client, nil
}

// checkNotConfiguredFile refuses an outputPath that --config names. The content of a token file does not identify it.
func (f clientFlags) checkNotConfiguredFile(outputPath string) error {
	if info, err := os.Stat(f.Config); err != nil || !info.Mode().IsRegular() {
		return nil // A pipe can be read only once, by newClient.
	}
	config, err := node.LoadConfigFile(f.Config)
	if err != nil {
		return nil // newClient reports the error, and an offline export needs no configuration.
	}
	for _, path := range []string{config.APITokenFile, config.APIReadTokenFile, config.APIVoteTokenFile, config.APICertificateFile, config.BootstrapFile} {
		if isSameFile(path, outputPath) {
			return inputErrorf("refusing to replace %s, to which %s refers", outputPath, f.Config)
		}
	}
	return nil
}

// getLocalAPIURL returns the URL at which a client on the node's host reaches the API.
func getLocalAPIURL(config *node.ConfigFile) string {
	host, port, err := net.SplitHostPort(config.APIAddress)
	if err != nil {
		return "http://" + config.APIAddress // The request reports the error.
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	if config.APICertificateFile != "" {
		return "https://" + net.JoinHostPort(selectCertifiedHost(config.APICertificateFile, host), port)
	}
	return "http://" + net.JoinHostPort(host, port)
}

// selectCertifiedHost returns a name of this host for which the certificate at path is valid, and prefers listenHost.
func selectCertifiedHost(path, listenHost string) string {
	content, _ := input.ReadFile(path, input.MaxTextBytes) // The client reports an invalid file.
	block, _ := pem.Decode(content)
	certificate, err := x509.ParseCertificate(cmp.Or(block, &pem.Block{}).Bytes)
	if err != nil {
		return listenHost
	}
	hosts := append([]string{listenHost, "localhost"}, certificate.DNSNames...)
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	index := slices.IndexFunc(hosts, func(host string) bool { return !strings.Contains(host, "*") && certificate.VerifyHostname(host) == nil })
	return hosts[max(index, 0)]
}
