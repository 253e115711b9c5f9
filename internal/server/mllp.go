package server

import (
	"context"
	"crypto/tls"
	"net"

	"unidose/internal/access"
	"unidose/internal/config"
	"unidose/internal/desk"
	"unidose/internal/hl7"
)

// serveMLLP opens the HL7 door, if the replica has an address for it. A sender
// whom stop cuts off has had no ACK, and so sends again.
func serveMLLP(address string, sites []config.Site, desk desk.Desk, keeper *access.Keeper, tlsConfig *tls.Config) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	door, err := hl7.New(desk, keeper, sites)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.ListenAddress(address))
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	go door.Serve(ctx, tls.NewListener(listener, tlsConfig))
	return stop, nil
}
