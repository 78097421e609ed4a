package node

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestUplinksVisitEveryFullNodeWithoutProgress(t *testing.T) {
	config := testnetwork.New(11, 10).Config
	u := newUplinks(config, 10, nil)
	peers := map[genesis.Participant]*peer{}
	for _, id := range config.FullNodes {
		peers[id] = &peer{progress: new(nodepb.Progress)}
	}
	visited := map[genesis.Participant]bool{}
	for now := time.Duration(0); now < 10*u.interval; now += maintenanceInterval {
		ids, _ := u.update(now, 0, 0, peers)
		if home := getHomeUplinks(config, 10); !slices.Equal(ids[:2], home[:2]) {
			t.Fatalf("the uplinks are %v, expected the first two of %v to stay", ids, home)
		}
		for _, id := range ids {
			visited[id] = true
		}
	}
	if len(visited) != len(config.FullNodes) {
		t.Errorf("%d of %d full nodes were uplinks", len(visited), len(config.FullNodes))
	}
}

func TestUplinkThatWithholdsCertificatesIsReplaced(t *testing.T) {
	config := testnetwork.New(11, 10).Config
	u := newUplinks(config, 10, []genesis.Participant{0, 1, 2})
	peers := map[genesis.Participant]*peer{0: {progress: &nodepb.Progress{CertifiedRound: 4}}}
	for _, id := range config.FullNodes[1:] {
		peers[id] = &peer{progress: &nodepb.Progress{CertifiedRound: 5}}
	}
	u.update(0, 0, 5, peers)
	if ids, isChanged := u.update(uplinkConnectTimeout, uplinkConnectTimeout, 5, peers); !isChanged || slices.Contains(ids, 0) || !slices.Contains(ids, 1) {
		t.Errorf("the uplinks are %v", ids)
	}
}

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
