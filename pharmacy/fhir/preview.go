package fhir

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// Previewer returns a function that reads a resource as if it were posted to a hospital's base. It has no cell to send anything to.
func Previewer(tables *settings.Tables) (func(hospital string, body []byte) pharmacy.Preview, error) {
	vocabularies, err := intake.Compile(tables.Vocabularies)
	if err != nil {
		return nil, err
	}
	d := &door{tables: tables, vocabularies: vocabularies, ownKeys: tables.Namings()}
	return func(hospital string, body []byte) pharmacy.Preview {
		preview := pharmacy.Preview{Hospital: hospital}
		if err := d.preview(&preview, body); err != nil && len(preview.Problems) == 0 {
			for _, issue := range explain(err).issues {
				preview.Problems = append(preview.Problems, *issue.Diagnostics)
			}
		}
		return preview
	}, nil
}

func (d *door) preview(into *pharmacy.Preview, body []byte) error {
	if len(body) > once.MaxBodyBytes {
		return once.ErrTooLarge
	}
	present, err := d.keyIn(d.ownKeys, into.Hospital)
	if err != nil {
		return err
	}
	keys, resource := keys{hospital: into.Hospital, present: present}, cut(string(body))
	if kind, _ := kindOf(resource); noticeKinds[kind].read != nil && d.vocabularies.Of(keys.hospital).HasProfile() {
		notices, err := d.readNotices(keys, kind, "", resource)
		if err == nil {
			into.Notices = append([]pharmacy.Notice{}, notices...)
		}
		return err
	}
	if d.withdraws(keys.hospital, resource) {
		w, err := d.readWithdrawal(&http.Request{URL: &url.URL{}}, resource, keys)
		if into.ID = w.OrderID; err != nil {
			return err
		}
		into.Withdrawal, into.Change = &w.Withdrawal, cmp.Or(w.withTerms, w.status)
		return cmp.Or(once.CheckName("order_id", once.SendersID(w.OrderID)), w.unclear)
	}
	request, err := decode(resource)
	if err != nil {
		return err
	}
	read, err := translate(keys, request, d.tables.FHIR, d.vocabularies.Of(keys.hospital))
	for _, p := range read.problems { // An answer has only the first few.
		if text := p.Where + " " + p.Why; !slices.Contains(into.Problems, text) {
			into.Problems = append(into.Problems, text)
		}
	}
	switch into.ID = read.OrderID; {
	case err != nil:
	case read.change != nil:
		into.Change = read.change
		_, err = read.change.Revision()
	default:
		into.Order = &read.Order
		_, err = read.Request()
	}
	return err
}
