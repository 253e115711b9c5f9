package hl7

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/settings"
)

// An order's hospital and id are read where the cell says that they are, whatever this replica's file says.

var errUnapplied = passing(cannotTell,
	"this replica's hl7_site gives the facility another hospital than the cell goes by: send the message again, to another replica or after `unidose settings --apply`")

var errUnlikeFHIR = final(unknownValue, "unsupported", "ORC-2 is the placer's number, and this hospital's fhir_order_id is the filler's, so an order could leave once through each door. "+
	"This placed and stopped nothing: set fields.order_id to ORC-3 in this sender's hl7_site, or fhir_order_id to PLAC")

var errUnlikeSite = final(unknownValue, "unsupported", "MSH-4 names a sender whose order_id is not that of an hl7_site which takes this hospital's orders, so an order could leave once through each. "+
	"This placed and stopped nothing: send that site's facility, or give all of the hospital's sites the same fields.order_id")

// siteFor returns the file's site for a message, with the cell's naming.
func (d *Door) siteFor(header er7.Segment, agreed once.Agreed) (*site, error) {
	own := d.sites.of(header)
	s := *own
	namings, err := d.namingsIn(cmp.Or(agreed.Text, d.ownKeys))
	if err != nil {
		return nil, err
	}
	naming := namings.of(header)
	s.mark, s.keys, s.facility = cmp.Or(agreed.Mark, d.ownMark), naming.keys, naming.facility
	s.hospital, s.sources = naming.hospital, maps.Clone(own.sources)
	s.sources["hospital"], s.sources["order_id"] = naming.sources["hospital"], naming.sources["order_id"]
	s.unapplied = s.hospitalIn(header) != own.hospitalIn(header)
	return &s, nil
}

func (d *Door) namingsIn(text string) (sites, error) {
	if known, ok := d.namings.Load(text); ok {
		return known.(sites), nil
	}
	keys, err := d.tables.KeysIn(text)
	if err != nil {
		return nil, err
	}
	namings, err := newSites(&settings.Tables{Sites: keys.NamingSites()})
	if err != nil {
		return nil, err
	}
	for facility, naming := range namings {
		naming.keys, naming.facility = keys, facility
	}
	d.namings.Store(text, namings)
	return namings, nil
}

// bar returns nil unless a hospital's orders have another id at a site or a door to which this site yields.
func (s *site) bar(hospital string) *problem {
	switch key := s.sources["order_id"].paths[0]; {
	case s.keys.BarsSite(hospital, s.facility, key):
		return errUnlikeSite
	case s.keys.BarsHL7(hospital, key):
		return errUnlikeFHIR
	}
	return nil
}

// hospitalIn returns the hospital of a message's orders, or else where each of them gives it.
func (s *site) hospitalIn(header er7.Segment) string {
	f, _ := s.sources["hospital"].find(er7.Message{header}) // One segment is not ambiguous.
	return cmp.Or(s.hospital, f.text(), s.sources["hospital"].name)
}

// read fills in the exchange's orders.
func (d *Door) read(ctx context.Context, x *exchange, p content) error {
	header, terms := p.message.Header(), d.service.Terms()
	current, err := d.siteFor(header, terms.Agreed)
	if err != nil {
		return err
	}
	x.orders, x.refusal = current.read(ctx, p, func(hospital string) error { return d.service.MaySubmit(x.grant, hospital) })
	for _, agreed := range terms.Former {
		namings, err := d.namingsIn(agreed.Text)
		if err != nil {
			return err
		}
		if former := namings.of(header); !former.namesLike(current, header) {
			former.readAsFormer(agreed, p.message, x.orders)
		} else {
			former.readAsBarred(agreed, current, x.orders)
		}
	}
	return x.heedFormerKeys(ctx)
}

func (s *site) namesLike(other *site, header er7.Segment) bool {
	return s.hospitalIn(header) == other.hospitalIn(header) && slices.Equal(s.sources["order_id"].paths, other.sources["order_id"].paths)
}

// readAsFormer notes what a site's former key makes of each order.
func (s *site) readAsFormer(agreed once.Agreed, message er7.Message, orders []*order) {
	head, _ := split(message)
	head = named(s.namesOrder)(head)
	for _, o := range orders {
		scope := slices.Concat(head, named(s.namesOrder)(o.group))
		// An order that was ambiguous had no id.
		hospital, _ := s.sources["hospital"].find(scope)
		id, _ := s.sources["order_id"].find(scope)
		former := resend.Former{Agreed: agreed, ID: resend.ID{Hospital: cmp.Or(s.hospital, hospital.text()), OrderID: id.text()}}
		for _, path := range s.sources["order_id"].paths[1:] {
			other, _ := source{paths: []er7.Path{path}}.find(scope)
			former.Others = append(former.Others, other.text())
		}
		o.formers = append(o.formers, former)
	}
}

// readAsBarred notes each order that the former key of another site, or FHIR's, may have placed under another id.
func (s *site) readAsBarred(agreed once.Agreed, current *site, orders []*order) {
	for _, o := range orders {
		if s.bar(o.Hospital) != nil && current.bar(o.Hospital) == nil {
			o.formers = append(o.formers, resend.Former{Agreed: agreed, ID: resend.ID{Hospital: o.Hospital}})
		}
	}
}

// heedFormerKeys leaves an order that may have another id to be placed only as a resend, and so all the others of its message.
func (x *exchange) heedFormerKeys(ctx context.Context) error {
	_, orders := partition(x.orders)
	flawed := false
	for _, o := range orders {
		switch renamed, err := resend.MayHaveAnotherID(ctx, x.service, x.grant, o.Order, o.formers); {
		case err != nil:
			return err
		case !renamed:
		case o.problem != nil:
			o.problem = withFormerID(o.problem)
		case o.refusal != nil:
			o.refusal = withFormerID(o.refusal)
		default:
			flawed = true
			o.refuseUnlessResent(explainError(resend.ErrKeyChanged))
		}
	}
	if flawed {
		placeNoneAnew(orders)
	}
	return nil
}

func withFormerID(p *problem) *problem {
	warned := *p
	warned.text += "; and " + resend.ErrKeyChanged.Error()
	return &warned
}
