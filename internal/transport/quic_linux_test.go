package transport

import (
	"context"
	"net"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/netpath"
)

func init() { pathDesigns["quic"] = useQUIC }

func useQUIC(path *netpath.Path, _ int, options *Options) {
	var endpoint *QUICEndpoint
	err := path.Run(func() error {
		socket, err := net.ListenPacket("udp4", options.Listener.Addr().String())
		if err == nil {
			endpoint, err = NewQUICEndpoint(socket, *options)
		}
		return err
	})
	if err != nil {
		panic(err)
	}
	options.Listener = endpoint
	options.Dial = func(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
		return endpoint.Dial(ctx, address)
	}
}
