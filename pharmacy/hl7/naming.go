package hl7

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// An order's hospital and id are read where the cell says that they are, whatever this replica's
// file says. After the cell has changed that, an order is first sought under the names that it had before.

var errUnapplied = passing(cannotTell,
	"this replica's hl7_site gives the facility another hospital than the cell goes by: send the message again, to another replica or after `unidose settings --apply`")

// siteFor returns the file's site for a message, with the cell's naming.
func (d *Door) siteFor(header er7.Segment, agreed once.Agreed) (*site, error) {
	own := d.sites.of(header)
	s := *own
	if s.mark = cmp.Or(agreed.Mark, d.ownMark); agreed.Text == "" {
		return &s, nil
	}
	namings, err := d.namingsIn(agreed.Text)
	if err != nil {
		return nil, err
	}
	naming := namings.of(header)
	s.hospital, s.sources = naming.hospital, maps.Clone(own.sources)
	s.sources["hospital"], s.sources["order_id"] = naming.sources["hospital"], naming.sources["order_id"]
	if own == d.sites[settings.AnyFacility] {
		s.idsElsewhere = naming.idsElsewhere
	}
	s.unapplied = s.hospitalIn(header) != own.hospitalIn(header)
	return &s, nil
}

func (d *Door) namingsIn(text string) (sites, error) {
	if known, ok := d.namings.Load(text); ok {
		return known.(sites), nil
	}
	listed, err := settings.NamingSites(text)
	if err != nil {
		return nil, err
	}
	namings, err := newSites(&settings.Tables{Sites: listed})
	if err == nil {
		d.namings.Store(text, namings)
	}
	return namings, err
}

// hospitalIn returns the hospital of a message's orders, or else where each of them gives it.
func (s *site) hospitalIn(header er7.Segment) string {
	f, _ := s.sources["hospital"].find(er7.Message{header}) // One segment is not ambiguous.
	return cmp.Or(s.hospital, f.text(), s.sources["hospital"].name)
}

func (s *site) namesLike(other *site, header er7.Segment) bool {
	return s.hospitalIn(header) == other.hospitalIn(header) && slices.Equal(s.sources["order_id"].paths, other.sources["order_id"].paths)
}

// read fills in the exchange's orders, each under the name that it was first placed with.
func (d *Door) read(ctx context.Context, x *exchange, p content) error {
	header, terms := p.message.Header(), d.service.Terms()
	allow := func(hospital string) error { return d.service.MaySubmit(x.grant, hospital) }
	current, err := d.siteFor(header, terms.Agreed)
	if err != nil {
		return err
	}
	x.mark = current.mark
	x.orders, x.refusal = current.read(ctx, p, allow)
	alike, unlike := []uint32{current.mark}, []formerSite(nil)
	for _, agreed := range slices.Backward(terms.Former) {
		former, err := d.siteFor(header, agreed)
		if err != nil {
			return err
		}
		if former.unapplied = false; former.namesLike(current, header) {
			alike = append(alike, agreed.Mark)
		} else {
			unlike = append(unlike, formerSite{former, agreed})
		}
	}
	for _, former := range unlike {
		earlier, _ := former.read(ctx, p, allow)
		for _, was := range earlier {
			if err := x.renameIfPlaced(ctx, was, former.agreed, alike); err != nil {
				return err
			}
			if err := x.heedFormerName(ctx, was, former.agreed); err != nil {
				return err
			}
		}
	}
	return nil
}

type formerSite struct {
	*site
	agreed once.Agreed
}

// renameIfPlaced puts an order's former reading in its place, if only that one has a record which the message is about.
// The marks are those of the namings that read the message as the present one does.
func (x *exchange) renameIfPlaced(ctx context.Context, was *order, former once.Agreed, marks []uint32) error {
	i := x.presentReadingOf(was)
	if i < 0 || was.problem != nil {
		return nil
	}
	sendings, err := x.service.Sendings(ctx, x.grant, was.Hospital, was.OrderID)
	if _, elsewhere := errors.AsType[*once.ElsewhereError](err); elsewhere && isDatedBefore(was.Order, former) {
		return err // Only that cell knows whether it has dispensed.
	}
	if !slices.ContainsFunc(sendings, func(held pharmacy.Request) bool { return was.means(held, former) }) {
		return unlessAbsent(err)
	}
	now := x.orders[i]
	sendings, err = x.service.Sendings(ctx, x.grant, now.Hospital, now.OrderID)
	if !slices.ContainsFunc(sendings, func(held pharmacy.Request) bool { return now.meansNow(held, former, marks) }) {
		x.orders[i], was.renamed = was, true
	}
	return unlessAbsent(err)
}

// presentReadingOf returns an index of the orders, or -1 if a former reading has taken its place.
func (x *exchange) presentReadingOf(was *order) int {
	return slices.IndexFunc(x.orders, func(o *order) bool { return o.sequence == was.sequence && !o.renamed })
}

// heedFormerName is for a former reading that has no record. A cancellation's former name tells its order from an older
// one that has its present name. An order's may have a cancellation that overtook it before the change.
func (x *exchange) heedFormerName(ctx context.Context, was *order, former once.Agreed) error {
	i := x.presentReadingOf(was)
	if i < 0 || was.problem != nil || x.orders[i].problem != nil {
		return nil
	}
	now := x.orders[i]
	if now.cancels {
		now.numbers = append(now.numbers, was.numbers...)
		now.withdrawal.Names = pharmacy.NamesOf(now.numbers, nil)
		return nil
	}
	was.Names = pharmacy.NamesOf(slices.Concat(was.numbers, now.numbers), nil).WithPatient(was.reading.PatientAliases)
	request, err := was.Request()
	if err != nil || now.ResendOnly {
		return nil
	}
	overtaken, err := x.service.IsOvertaken(ctx, x.grant, was.Hospital, was.OrderID, request, former.Until)
	if overtaken { // Under that name it fails, and has a record for its resends to find.
		was.Naming, was.renamed = x.mark, true
		x.orders[i] = was
	}
	return unlessAbsent(err)
}

// unlessAbsent drops an error which says that this cell has no order that the sender could have placed under the name.
func unlessAbsent(err error) error {
	_, elsewhere := errors.AsType[*once.ElsewhereError](err)
	_, noName := errors.AsType[*once.FieldError](err)
	switch {
	case elsewhere, noName, errors.Is(err, once.ErrNotFound), errors.Is(err, once.ErrForbidden):
		return nil
	}
	return err
}

func isDatedBefore(o pharmacy.Order, former once.Agreed) bool {
	date, dated := pharmacy.ParseDate(o.OrderedAt)
	return dated && date.Before(former.Until)
}

// means reports whether an order that was read by a former naming is about the held one, which has that name.
func (o *order) means(held pharmacy.Request, former once.Agreed) bool {
	if o.cancels {
		return held.Naming() == former.Mark || held.Naming() == 0
	}
	return o.resends(held)
}

// meansNow is means for the present reading. A former naming may have given its name to another order.
func (o *order) meansNow(held pharmacy.Request, former once.Agreed, marks []uint32) bool {
	switch {
	case !o.cancels:
		return o.resends(held)
	case held.Naming() == 0: // An earlier build, another door or a restore made it.
		return !isDatedBefore(held.Order(o.Hospital, o.OrderID), former)
	}
	return slices.Contains(marks, held.Naming())
}

func (o *order) resends(held pharmacy.Request) bool {
	request, err := o.Request()
	return err == nil && held.IsResentBy(request)
}
