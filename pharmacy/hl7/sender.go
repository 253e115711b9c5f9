package hl7

import (
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
)

// firstOrder reads a stranger's message only to tell the trail which patient it was about.
func (d *Door) firstOrder(message er7.Message) pharmacy.Order {
	var o order
	site := d.sites.of(message.Header())
	head, groups := split(message)
	for _, scope := range scopes(head, groups[:min(1, len(groups))], site.reads) {
		site.readNames(&o, scope)
	}
	return o.about()
}

// about is what the trail is told of an order.
func (o *order) about() pharmacy.Order {
	return pharmacy.Order{Hospital: o.Hospital, OrderID: o.OrderID, Patient: o.subject}
}

// noteRefusal puts an order in the trail if err refuses the sender's token. It returns the error to answer with.
func (x *exchange) noteRefusal(err error, o pharmacy.Order) error {
	return x.service.NoteRefusal(err, x.grant, "order", once.About{Tenant: o.Hospital, Subject: o.Patient, ID: o.OrderID})
}
