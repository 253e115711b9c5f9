package hl7

import (
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
)

// firstOrder reads a stranger's message only to tell the trail which patient it was about.
func (d *Door) firstOrder(message er7.Message) pharmacy.Order {
	site := d.sites.of(message.Header())
	head, groups := split(message)
	if len(groups) == 0 {
		return pharmacy.Order{}
	}
	o := &order{group: groups[0]}
	if giveScopes(head, []*order{o}, named(site.reads)) {
		site.readNames(o, o.scope)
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
