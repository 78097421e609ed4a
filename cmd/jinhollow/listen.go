package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/internal/node"
)

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// parseListenHost returns the host of a listen address, which may be empty. key names the address in the error.
func parseListenHost(key, address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return "", inputErrorf("%s is %q, expected HOST:PORT or :PORT with a port up to 65535", key, address)
	}
	return host, nil
}

// checkListenAddresses refuses a malformed address, and a configuration that would send the token over a
// network in plain text.
func checkListenAddresses(config *node.ConfigFile) error {
	if config.ListenAddress != "" {
		if _, err := parseListenHost("listen_address", config.ListenAddress); err != nil {
			return err
		}
	}
	host, err := parseListenHost("api_address", config.APIAddress)
	if err != nil {
		return err
	}
	if !isLoopback(host) && config.APICertificateFile == "" {
		return inputErrorf("api_address %q is not a loopback address, so it needs TLS: pass --api-tls-host to init, "+
			"or set api_certificate_file and api_key_file", config.APIAddress)
	}
	return nil
}

func listenForAPI(config *node.ConfigFile) (net.Listener, error) {
	var tlsConfig *tls.Config
	if config.APICertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(config.APICertificateFile, config.APIKeyFile)
		if err != nil {
			return nil, inputErrorf("api_certificate_file and api_key_file: %w", err)
		}
		var lastValid atomic.Pointer[tls.Certificate]
		lastValid.Store(&certificate)
		// A renewal replaces the two files one after the other.
		tlsConfig = &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			if renewed, err := tls.LoadX509KeyPair(config.APICertificateFile, config.APIKeyFile); err == nil {
				lastValid.Store(&renewed)
			}
			return lastValid.Load(), nil
		}}
	}
	listener, err := net.Listen("tcp", config.APIAddress)
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	if tlsConfig != nil {
		return tls.NewListener(listener, tlsConfig), nil
	}
	return listener, nil
}
