package hl7

import (
	"crypto/tls"
	"net"
	"slices"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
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

func addressOf(socket net.Conn) string {
	if socket == nil {
		return ""
	}
	return socket.RemoteAddr().String()
}

// firstOrder reads a stranger's message only to tell the trail which patient it was about.
func (d *Door) firstOrder(message er7.Message) pharmacy.Order {
	var o order
	if head, groups := split(message); len(groups) > 0 {
		d.sites.of(message.Header()).readOrder(&o, slices.Concat(head, groups[0]))
	}
	return o.Order
}

// noteRefusal puts an order in the trail if err refuses the sender's token.
func (x *exchange) noteRefusal(err error, o pharmacy.Order) {
	if err != nil {
		x.service.NoteRefusal(err, x.grant, "order", o.Hospital, o.Patient, o.OrderID)
	}
}
