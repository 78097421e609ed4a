package transport

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func (c *cluster) amendConfig(amendment string) *genesis.Config {
	config, err := c.Config.Amend([]byte(amendment), 2)
	if err != nil {
		c.t.Fatal(err)
	}
	return config
}

func TestFormerKeyOnlyCallsForCertifiedDataDuringTheHandover(t *testing.T) {
	replacement := fmt.Sprintf("[[replace_key]]\nparticipant = 1\npublic_key = %q\n", testnetwork.NewKey(99).Public())
	for amendment, staysCallable := range map[string]bool{"remove = [1]": true, replacement: false} {
		c := newCluster(t, 5, 5)
		member := c.startHost(0, func(options *Options) { options.Config = c.amendConfig(amendment) })
		former := c.startHost(1)
		for _, channel := range []Channel{ChannelSync, ChannelBlob, machine.ChannelSigner} {
			member.HandleCall(channel, echoRequest)
			former.HandleCall(channel, echoRequest)
		}
		requireCalls := func(caller *Host, callee genesis.Participant, isOpen bool) {
			t.Helper()
			for _, channel := range []Channel{ChannelSync, ChannelBlob, machine.ChannelSigner} {
				if _, err := caller.Call(t.Context(), callee, channel, nil); (err == nil) != (isOpen && channel != machine.ChannelSigner) {
					t.Errorf("%q: the call of %d on channel %v has the error %v", amendment, callee, channel, err)
				}
			}
		}
		member.SetHandover(c.Config)
		requireCalls(former, 0, true)
		requireCalls(member, 1, true)
		former.SetNeighbors(PurposeGossip, []genesis.Participant{0})
		waitUntil(t, "the link is refused", func() bool { return len(former.ListDialFailures()) > 0 })

		member.SetHandover(nil)
		requireCalls(former, 0, false)
		requireCalls(member, 1, staysCallable)
	}
}

func TestUnknownKeyAnswersOnlyCallAddress(t *testing.T) {
	c := newCluster(t, 4, 4)
	stale := c.startHost(0)
	stale.HandleCall(ChannelSync, echoRequest)
	key := testnetwork.NewKey(99)
	rekeyed := c.startHost(1, func(options *Options) {
		options.Key, options.Config = key, c.amendConfig(fmt.Sprintf("[[replace_key]]\nparticipant = 1\npublic_key = %q\n", key.Public()))
	})
	rekeyed.HandleCall(ChannelSync, func(ctx context.Context, _ genesis.Participant, request []byte) ([]byte, error) {
		rekeyed.mutex.Lock()
		connection := rekeyed.peers[0].inboundCalls
		rekeyed.mutex.Unlock()
		if _, err := connection.issueCall(ctx, ChannelSync, nil); err == nil {
			t.Error("the unknown key has called back on the same connection")
		}
		return request, nil
	})
	if _, err := stale.Call(t.Context(), 1, ChannelSync, nil); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("Call has the error %v, expected %v", err, ErrUnknownKey)
	}
	if response, err := stale.CallAddress(t.Context(), 1, []byte("request")); err != nil || string(response) != "request" {
		t.Errorf("CallAddress returns %q and %v", response, err)
	}
}
