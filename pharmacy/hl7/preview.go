package hl7

import (
	"cmp"
	"context"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// Previewer returns a function that reads a message as the door does, but goes on after a problem. It has no cell to send anything to.
func Previewer(tables *settings.Tables) (func(message []byte) []pharmacy.Preview, error) {
	d, err := New(nil, tables)
	if err != nil {
		return nil, err
	}
	return d.preview, nil
}

func (d *Door) preview(message []byte) (previews []pharmacy.Preview) {
	p := parse(message[:min(len(message), maxMessageBytes)], len(message) > maxMessageBytes)
	header := p.message.Header()
	s, err := d.siteFor(header, once.Agreed{})
	if err != nil {
		return []pharmacy.Preview{{Problems: []string{err.Error()}}}
	}
	s.thorough = true
	if notices, isNotice := s.readNotices(context.Background(), p); isNotice {
		for _, o := range notices {
			preview := pharmacy.Preview{Hospital: o.Hospital, ID: o.OrderID, Problems: textsOf(append(o.problems, o.problem)), IsTest: valueOf(header, 11).String() != production}
			if len(preview.Problems) == 0 {
				preview.Notices = []pharmacy.Notice{*o.notice}
			}
			previews = append(previews, preview)
		}
		return previews
	}
	orders, refusal := s.read(context.Background(), p, func(string) error { return nil })
	ofAll := []*problem{refusal}
	if _, others := partition(orders); len(others) > 0 {
		ofAll = append(ofAll, s.checkHeader(header))
	}
	if texts := textsOf(ofAll); len(texts) > 0 {
		previews = append(previews, pharmacy.Preview{Problems: texts})
	}
	for _, o := range orders {
		if o.sequence > 0 {
			previews = append(previews, s.previewOf(o, ofAll))
			previews[len(previews)-1].IsTest = valueOf(header, 11).String() != production
		}
	}
	return previews
}

func (s *site) previewOf(o *order, ofAll []*problem) pharmacy.Preview {
	found := o.problems
	if !o.cancels {
		found = append(found, s.checkControl(o), s.checkHospital(o, func(string) error { return nil }), s.bar(o.Hospital))
	}
	if o.restated != nil && o.restated.isUnclear {
		found = append(found, o.restated.problem.despite(holdIsMade))
	}
	if first := cmp.Or(o.problem, o.refusal); slices.Contains(ofAll, first) && first != nil {
		found = append(found, errBeside)
	} else if len(o.problems) == 0 {
		found = append(found, first)
	}
	if len(textsOf(found)) > 1 {
		found = slices.DeleteFunc(found, func(p *problem) bool { return p == errBeside })
	}
	preview := pharmacy.Preview{Hospital: o.Hospital, ID: o.OrderID, Problems: textsOf(found)}
	switch {
	case len(preview.Problems) > 0:
	case o.cancels:
		preview.Withdrawal, preview.Change = &o.withdrawal, o.change
	case o.change != nil:
		preview.Change = o.change
	default:
		preview.Order = &o.Order
	}
	return preview
}

// textsOf passes over nil, and says nothing twice.
func textsOf(problems []*problem) (texts []string) {
	for _, p := range problems {
		if p != nil && !slices.Contains(texts, p.text) {
			texts = append(texts, p.text)
		}
	}
	return texts
}

// noteAll ends a thorough reading. The door checks the names only of an order that has no other problem.
func (r *reading) noteAll() {
	o := r.order
	for _, p := range r.Problems {
		o.problems = append(o.problems, explainProblem(p))
	}
	for which, name := range []string{ownID: o.OrderID, ownPatient: o.Patient, ownCabinet: o.Cabinet, ownDrug: o.Drug} {
		if p := r.site.explainField(once.CheckName(ownNames[which], name)); name != "" && p != nil {
			o.problems = append(o.problems, p)
		}
	}
}
