package fhir

import (
	"cmp"
	"slices"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
	"larchfield.example/unidose/pharmacy/settings"
)

// A key is a hospital's fhir_order_id. It chooses the one identifier that is a request's id.
type key string

func (k key) fits(identifier r4.Identifier, all []r4.Identifier) bool {
	switch k {
	case "":
		return len(all) == 1 && !isFillers(identifier)
	case intake.Placer:
		return isPlacers(identifier)
	case intake.Filler:
		return isFillers(identifier)
	case settings.Unkeyed:
		return len(all) == 1 || isPlacers(identifier)
	}
	return text(identifier.System) == string(k)
}

// split never chooses by place in the list, which a resend may shuffle.
func (k key) split(all []r4.Identifier) (own r4.Identifier, others []r4.Identifier, found bool) {
	for _, identifier := range all {
		if k.fits(identifier, all) {
			own = identifier
		} else {
			others = append(others, identifier)
		}
	}
	if len(others) != len(all)-1 {
		return r4.Identifier{}, all, false
	}
	return own, others, true
}

func (k key) requirement() string {
	which := "of the system that the vocabulary's fhir_order_id gives"
	switch k {
	case "":
		return "must be exactly one, which is not of type FILL, unless the vocabulary's fhir_order_id chooses the order's id: set that to PLAC, FILL or a system"
	case intake.Placer, intake.Filler:
		which = "of type " + string(k) + ", as the vocabulary's fhir_order_id says"
	}
	return "must have exactly one " + which + ", since no other names the order"
}

func (k key) refuseCancellation() error {
	return unprocessable(r4.IssueTypeValue, identifierPath, k.requirement()+"; nothing was cancelled")
}

// keys are those that the cell goes by for one hospital, whatever this replica's file says.
type keys struct {
	hospital string
	present  key
	mark     uint32
	// former has those that the cell has replaced by another, the latest last.
	former []formerKey
}

type formerKey struct {
	key
	once.Agreed
}

func (d *door) keysOf(hospital string) (keys, error) {
	terms := d.service.Terms()
	present, err := d.keyIn(cmp.Or(terms.Agreed.Text, d.ownKeys), hospital)
	if err != nil {
		return keys{}, err
	}
	all := keys{hospital: hospital, present: present, mark: terms.Agreed.Mark}
	if all.mark == 0 {
		all.mark = once.MarkOf(d.ownKeys)
	}
	for _, agreed := range terms.Former {
		former, err := d.keyIn(agreed.Text, hospital)
		if err != nil {
			return keys{}, err
		}
		if former != present {
			all.former = append(all.former, formerKey{former, agreed})
		}
	}
	return all, nil
}

func (d *door) keyIn(agreed, hospital string) (key, error) {
	known, ok := d.keys.Load(agreed)
	if !ok {
		read, err := d.tables.KeysIn(agreed)
		if err != nil {
			return "", err
		}
		known, _ = d.keys.LoadOrStore(agreed, read)
	}
	return key(known.(*settings.Keys).FHIROrderID(hospital)), nil
}

// splitAsBefore lets a request that lacks today's key get the record that it was placed under.
func (k keys) splitAsBefore(all []r4.Identifier) (own r4.Identifier, others []r4.Identifier, found bool) {
	for _, former := range slices.Backward(k.former) {
		if own, others, found = former.split(all); found {
			break
		}
	}
	return own, others, found
}

// formers returns what each former key makes of a request's identifiers.
func (k keys) formers(all []r4.Identifier) (formers []resend.Former) {
	for _, former := range k.former {
		own, others, _ := former.split(all)
		read := resend.Former{Agreed: former.Agreed, ID: resend.ID{Hospital: k.hospital, OrderID: text(own.Value)}}
		if former.key == settings.Unkeyed {
			for _, other := range others {
				read.Others = append(read.Others, text(other.Value))
			}
		}
		formers = append(formers, read)
	}
	return formers
}
