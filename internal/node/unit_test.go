package node

import (
	"reflect"
	"strings"
	"testing"
)

const minimalConfigFile = "genesis_file = 'g'\nkey_file = '/k'\ndata_directory = 'd'\napi_token_file = 't'\n"

func TestConfigFile(t *testing.T) {
	text := "\ufeff" + strings.ReplaceAll(minimalConfigFile+"log_level = 'debug'\n[peer_addresses]\n3 = 'host:7000'\n", "\n", "\r\n")
	config, err := parseConfigFile([]byte(text), "/etc/node")
	if err != nil {
		t.Fatal(err)
	}
	if config.GenesisFile != "/etc/node/g" || config.KeyFile != "/k" || config.APIAddress != DefaultAPIAddress || config.PeerAddresses[3] != "host:7000" {
		t.Errorf("the configuration is %+v", config)
	}
	if again, err := parseConfigFile(must(config.Marshal()), "/other"); err != nil || !reflect.DeepEqual(again, config) {
		t.Errorf("after encoding, the configuration is %+v (error: %v)", again, err)
	}
	for text, expected := range map[string]string{
		"key_file = 'k'":                                   "genesis_file",
		minimalConfigFile + "listen = ':1'":                "listen",
		minimalConfigFile + "log_format = 'xml'":           "log_format",
		minimalConfigFile + "api_key_file = 'k'":           "api_certificate_file",
		minimalConfigFile + "[peer_addresses]\n1 = 'host'": "peer_addresses.1",
	} {
		if _, err := parseConfigFile([]byte(text), "."); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %q is %v, expected one that names %s", text, err, expected)
		}
	}
}
