package hl7

import (
	"crypto/tls"
	"net"

	"unidose/internal/access"
	"unidose/internal/er7"
)

// authenticate goes by the token in MSH-8 or, if that is empty, by the connection's
// client certificate. Either is checked for every message, so an open connection
// loses its identity as soon as that is revoked.
func (d *Door) authenticate(socket net.Conn, header er7.Segment) (access.Grant, error) {
	token := header.Field(8)
	if secure, ok := socket.(*tls.Conn); ok && token == "" {
		if shown := secure.ConnectionState().PeerCertificates; len(shown) > 0 {
			return d.keeper.CheckCertificate(shown[0].Raw)
		}
	}
	return d.keeper.Check(token)
}
