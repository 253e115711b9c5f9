package server

import (
	"context"
	"crypto/tls"
	"net"

	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy/hl7"
)

// serveMLLP opens the HL7 door, if the replica has an address for it. A sender
// whom stop cuts off has had no ACK, and so sends again.
func serveMLLP(address string, deployment *config.Deployment, service service.Service, keeper *access.Keeper, tlsConfig *tls.Config) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	door, err := hl7.New(service, keeper, deployment)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.ListenAddress(address))
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	go door.Serve(ctx, tls.NewListener(gate.Guard(listener, hl7.Limits), askingForCertificates(tlsConfig)))
	return stop, nil
}

// askingForCertificates lets a sender show a client certificate. TLS checks only that
// the sender has its key, and the door looks the certificate up. No authority is named,
// since most clients would then hold back a certificate from any other.
func askingForCertificates(serving *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := serving.GetConfigForClient(hello)
		if err == nil {
			config.ClientAuth, config.ClientCAs = tls.RequestClientCert, nil
		}
		return config, err
	}}
}
