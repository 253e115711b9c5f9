package hl7

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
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

// A keying is one text of the keys that the cell has gone by.
type keying struct {
	text  string
	sites sites
	// files has each site of the file, as it reads with one of those, by a [2]*site.
	files sync.Map
}

// siteFor returns the file's site for a message, with the cell's naming.
func (d *Door) siteFor(header er7.Segment, agreed once.Agreed) (*site, error) {
	n, err := d.keyingOf(cmp.Or(agreed.Text, d.ownKeys))
	if err != nil {
		return nil, err
	}
	file, cell := d.sites.of(header), n.sites.of(header)
	named, known := n.files.Load([2]*site{file, cell})
	if !known {
		named, _ = n.files.LoadOrStore([2]*site{file, cell}, file.namedAs(cell))
	}
	s := *named.(*site)
	s.mark, s.unapplied = cmp.Or(agreed.Mark, d.ownMark), s.hospitalIn(header) != file.hospitalIn(header)
	s.now = d.clock()
	return &s, nil
}

func (s site) namedAs(cell *site) *site {
	s.keys, s.facility, s.hospital = cell.keys, cell.facility, cell.hospital
	s.sources[ownHospital], s.sources[ownID] = cell.sources[ownHospital], cell.sources[ownID]
	s.noteSources()
	return &s
}

// keyingOf hashes no text, since one may name thousands of sites. It is quick to compare one with itself.
func (d *Door) keyingOf(text string) (*keying, error) {
	known := d.keyings.Load()
	for _, n := range slices.Backward(*known) {
		if n.text == text {
			return n, nil
		}
	}
	keys, err := d.tables.KeysIn(text)
	if err != nil {
		return nil, err
	}
	n := &keying{text: text}
	if n.sites, err = newSites(&settings.Tables{Sites: keys.NamingSites()}); err != nil {
		return nil, err
	}
	for facility, s := range n.sites {
		s.keys, s.facility = keys, facility
	}
	d.keyings.CompareAndSwap(known, new(append(slices.Clip(*known), n))) // If another came first, this is made again.
	return n, nil
}

// bar returns nil unless a hospital's orders have another id at a site or a door to which this site yields.
func (s *site) bar(hospital string) *problem {
	switch key := s.sources[ownID].paths[0]; {
	case s.keys.BarsSite(hospital, s.facility, key):
		return errUnlikeSite
	case s.keys.BarsHL7(hospital, key):
		return errUnlikeFHIR
	}
	return nil
}

// allNumbers returns nil unless the hospital's FHIR key may be another of the order's numbers than its id.
func (r *reading) allNumbers(orc er7.Segment) []string {
	if settings.NamesItsNumber(r.site.keys.FHIROrderID(r.order.Hospital)) {
		return nil
	}
	return pharmacy.NumbersOf(r.order.OrderID, valueOf(orc, 2).String(), valueOf(orc, 3).String())
}

// hospitalIn returns the hospital of a message's orders, or else where each of them gives it.
func (s *site) hospitalIn(header er7.Segment) string {
	f, _ := s.sources[ownHospital].find(er7.Message{header}) // One segment is not ambiguous.
	return cmp.Or(s.hospital, f.text(), s.sources[ownHospital].name)
}

// read fills in the exchange's orders.
func (d *Door) read(ctx context.Context, x *exchange, p content) error {
	header, terms := p.message.Header(), d.service.Terms()
	current, err := d.siteFor(header, terms.Agreed)
	if err != nil {
		return err
	}
	if notices, isNotice := current.readNotices(ctx, p); isNotice {
		x.orders = notices
		return d.readAsFormerly(ctx, terms.Former, p, notices[0])
	}
	x.orders, x.refusal = current.read(ctx, p, func(hospital string) error { return d.service.MaySubmit(x.grant, hospital) })
	for _, agreed := range terms.Former {
		n, err := d.keyingOf(agreed.Text)
		if err != nil {
			return err
		}
		if former := n.sites.of(header); !former.namesLike(current, header) {
			former.readAsFormer(agreed, p.message, x.orders)
		} else {
			former.readAsBarred(agreed, current, x.orders)
		}
	}
	return x.heedFormerKeys(ctx)
}

func (s *site) namesLike(other *site, header er7.Segment) bool {
	return s.hospitalIn(header) == other.hospitalIn(header) && slices.Equal(s.sources[ownID].paths, other.sources[ownID].paths)
}

// readAsFormer notes what a site's former key makes of each order.
func (s *site) readAsFormer(agreed once.Agreed, message er7.Message, orders []*order) {
	head, _ := split(message)
	head = named(s.namesOrder)(head)
	for _, o := range orders {
		scope := slices.Concat(head, named(s.namesOrder)(o.group))
		// An order that was ambiguous had no id.
		hospital, _ := s.sources[ownHospital].find(scope)
		id, _ := s.sources[ownID].find(scope)
		former := resend.Former{Agreed: agreed, ID: resend.ID{Hospital: cmp.Or(s.hospital, hospital.text()), OrderID: id.text()}}
		for _, path := range s.sources[ownID].paths[1:] {
			other, _ := (&source{paths: []er7.Path{path}}).find(scope)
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
	return p.despite("and " + resend.ErrKeyChanged.Error())
}
