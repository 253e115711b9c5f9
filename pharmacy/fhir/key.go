package fhir

import (
	"cmp"
	"slices"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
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
	case intake.Only:
		return len(all) == 1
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
			own = withID(identifier)
		} else {
			others = append(others, identifier)
		}
	}
	if len(others) != len(all)-1 {
		return r4.Identifier{}, all, false
	}
	return own, others, true
}

// allNumbers returns nil unless HL7 may take another of the request's numbers for its id.
func (k key) allNumbers(id string, all []r4.Identifier) []string {
	if settings.NamesItsNumber(string(k)) {
		return nil
	}
	var others []string
	for _, identifier := range all {
		if value := text(identifier.Value); value == idIn(value) { // No HL7 message has a resource's UUID.
			others = append(others, value)
		}
	}
	return pharmacy.NumbersOf(id, others...)
}

func (k key) requirement() string {
	which := "of the system that the vocabulary's fhir_order_id gives"
	switch k {
	case "":
		return "must be exactly one, which is not of type FILL, unless the vocabulary's fhir_order_id chooses the order's id: set that to PLAC, FILL or a system"
	case intake.Only:
		return "must be exactly one, as the vocabulary's fhir_order_id says"
	case intake.Placer, intake.Filler:
		which = "of type " + string(k) + ", as the vocabulary's fhir_order_id says"
	}
	return "must have exactly one " + which + ", since no other names the order"
}

func (k key) refuseCancellation() error {
	return unprocessable(r4.IssueTypeValue, identifierPath, k.requirement()+"; nothing was cancelled")
}

// A keying is a hospital's key, beside those of its HL7 sites.
type keying struct {
	key
	// inHL7 is settings.Keys.HL7Numbers.
	inHL7 []string
}

const unlikeHL7 = "gives the order another number as its id than the hospital's hl7_site does, so it could leave once through each door. " +
	"Set the vocabulary's fhir_order_id to choose that same number: FILL, PLAC, its system, or ONLY if a request has no other"

// differsFromHL7 reports whether the key, or else the identifiers' types, show that the order has another id in HL7.
func (n keying) differsFromHL7(all []r4.Identifier) bool {
	own, others, _ := n.split(all)
	return slices.ContainsFunc(n.inHL7, func(number string) bool {
		switch n.key {
		case "":
			return number != intake.Placer
		case intake.Placer:
			return number == intake.Filler
		case intake.Filler: // The HL7 door gives way.
			return false
		}
		isIt := func(identifier r4.Identifier) bool { return key(number).fits(identifier, all) }
		if number == "" || isIt(own) {
			return false
		}
		if i := slices.IndexFunc(others, isIt); i >= 0 {
			return idIn(text(others[i].Value)) != text(own.Value)
		}
		return isPlacers(own) || isFillers(own)
	})
}

// keys are those that the cell goes by for one hospital, whatever this replica's file says.
type keys struct {
	hospital string
	present  keying
	mark     uint32
	// former has those that the cell has replaced by another, the latest last.
	former []formerKey
}

type formerKey struct {
	keying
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
		if former.key != present.key || !slices.Equal(former.inHL7, present.inHL7) {
			all.former = append(all.former, formerKey{former, agreed})
		}
	}
	return all, nil
}

func (d *door) keyIn(agreed, hospital string) (keying, error) {
	known, ok := d.keys.Load(agreed)
	if !ok {
		read, err := d.tables.KeysIn(agreed)
		if err != nil {
			return keying{}, err
		}
		known, _ = d.keys.LoadOrStore(agreed, read)
	}
	all := known.(*settings.Keys)
	return keying{key(all.FHIROrderID(hospital)), all.HL7Numbers(hospital)}, nil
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
		if former.key == k.present.key && former.differsFromHL7(all) && !k.present.differsFromHL7(all) {
			read.ID.OrderID = "" // HL7's key has changed, and may have placed the order under another id.
		}
		if former.key == settings.Unkeyed {
			for _, other := range others {
				read.Others = append(read.Others, text(other.Value))
			}
		}
		formers = append(formers, read)
	}
	return formers
}
