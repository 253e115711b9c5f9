package hl7

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// findFields finds some of the order's own fields. The meaning of those after the hospital depends on it.
func (r *reading) findFields(first, last own) *problem {
	for name := first; name <= last; name++ {
		if name == ownHospital && r.site.hospital != "" || name == ownCabinet && r.Kind() == intake.Prescription {
			continue
		}
		switch f, p := r.findField(name); {
		case p == nil:
			r.found[name] = f
		case !r.site.thorough:
			return p
		default:
			r.order.problems = append(r.order.problems, p)
		}
		if name <= ownHospital { // These name the order in an ERR and to the cell, whatever else is wrong.
			r.order.OrderID, r.order.Hospital = r.text(ownID), cmp.Or(r.site.hospital, r.text(ownHospital))
		}
	}
	return nil
}

func (r *reading) findField(name own) (field, *problem) {
	from := r.site.sources[name]
	f, p := from.find(r.scope)
	switch {
	case p != nil:
	case f.where == "" && name == ownQuantity && r.Kind() == intake.Prescription:
	case f.where == "" && name < ownUnit:
		p = from.missing()
	case f.repeated && name != ownPatient:
		p = final(badField, "malformed", from.name+" must not be repeated")
	case f.path.Subcomponent == 1 && !f.Part(f.path.Component).Simple():
		p = final(badField, "malformed", from.name+` must not have subcomponents: an & in a name is written \T\`)
	}
	return f, p
}

// text returns one of the order's own fields as the message spells it.
func (r *reading) text(name own) string { return r.found[name].text() }

func (f field) text() string { return f.Part(f.path.Component).Part(f.path.Subcomponent).String() }

// readPatient reads a list of identifiers, of the type CX, unless the site points at one value.
func (r *reading) readPatient() {
	f := r.found[ownPatient]
	if f.where == "" {
		return // A cancellation's is read by possiblePatients.
	}
	if f.isList() {
		for _, id := range f.segment.Values(f.number) {
			r.checkParts(field{Value: id, where: f.where}, patientID) // The site may have put the list in a field with no rule.
		}
	}
	r.order.Patient = r.numberIn(f, "")
}

// numberIn returns the hospital's own number for a patient. It passes over a former one, unless that is empty or the only one.
func (r *reading) numberIn(f field, former string) string {
	if f.isList() {
		return r.PatientBesides(former, f.where, r.order.Hospital, f.identifiers()...)
	}
	if f.repeated {
		r.Malformed(f.where, "must not be repeated")
	}
	if f.path.Component == 1 && f.path.Subcomponent == 1 {
		r.CheckAuthority(f.where, r.order.Hospital, identifierOf(f.Value))
	}
	return f.text()
}

// isList reports whether the site's path is to the whole field, and not to one value in it.
func (f field) isList() bool {
	return max(f.path.Repetition, f.path.Component, f.path.Subcomponent) == 1
}

// identifiers returns the patient's numbers at the field's path.
func (f field) identifiers() (identifiers []intake.Identifier) {
	if !f.isList() {
		return []intake.Identifier{{Value: f.text()}}
	}
	values := f.segment.Values(f.number)
	identifiers = make([]intake.Identifier, len(values))
	for i, id := range values {
		identifiers[i] = identifierOf(id)
	}
	return identifiers
}

// identifierOf takes the assigning facility, agency or jurisdiction for the assigner: the first that is given.
func identifierOf(cx er7.Value) intake.Identifier {
	authority := cx.Part(4)
	id := intake.Identifier{Value: cx.String(), Type: cx.Part(5).String(), Authority: []string{authority.String(), authority.Part(2).String()}}
	for _, component := range []int{6, 10, 9} {
		if id.Assigner == nil {
			id.Assigner = cx.Part(component).Texts()
		}
	}
	return id
}

// codeComponents are where a coded field has its codes. Each one's system is two further on.
var codeComponents = []int{1, 4, 10}

// codes returns the code at the site's path and any other of its system, where all declared ones are one.
// With a table of drugs it returns those of other systems too.
func (r *reading) codes(f field) (codes []intake.Code) {
	path := r.found[ownDrug].path
	if !slices.Contains(codeComponents, path.Component) || path.Subcomponent > 1 {
		return []intake.Code{{Value: f.Part(path.Component).Part(path.Subcomponent).String()}}
	}
	for _, at := range codeComponents {
		if f.Part(at).Empty() {
			continue
		}
		code, own := intake.Code{System: f.Part(at + 2).String(), Value: f.Part(at).String()}, intake.Code{System: f.Part(path.Component + 2).String()}
		if r.HasDrugTable() || code.System == own.System || r.IsDeclared(code) && r.IsDeclared(own) {
			codes = append(codes, code)
		}
	}
	return codes
}

// unitFields gives the field that has the unit of each standard amount, so that a
// site which moves the quantity cannot leave its unit behind.
var unitFields = map[string]int{"RXE-3": 5, "RXE-10": 11, "RXO-2": 4, "RXO-11": 12}

func (r *reading) readQuantity() {
	f := r.found[ownQuantity]
	if f.where == "" {
		if r.Kind() == intake.Prescription {
			r.readMostGiven()
		}
	} else if unit, standard := unitFields[f.where]; standard {
		r.order.Quantity = r.Quantity(amount(f, f.sibling(unit)))
	} else {
		unit, units := r.found[ownUnit], []string{r.text(ownUnit)}
		if unit.where != f.where { // Otherwise one field holds both, in parts that only the site knows.
			if units = append(units, wordings(unit.Value)...); len(f.Texts()) > 1 {
				r.Malformed(f.where, "must be one number and nothing else")
			}
		}
		r.order.Quantity = r.Quantity(intake.Amount{Value: r.text(ownQuantity), Units: units, Where: f.where, UnitWhere: r.site.sources[ownUnit].name})
	}
	r.readStrength()
}

// strengthFields gives where a segment has its drug, its strength and the volume that
// the strength is of. Each amount's unit is in the next field.
var strengthFields = []struct {
	segment                string
	drug, strength, volume int
}{{"RXE", 2, 25, 33}, {"RXO", 1, 18, 25}}

// readStrength takes the pharmacist's strength, or else the prescriber's if it is of the same drug.
func (r *reading) readStrength() {
	drug := r.found[ownDrug]
	if drug.where == "" {
		return
	}
	code := drug.String()
	for _, at := range strengthFields {
		for _, segment := range r.scope.All(at.segment) {
			in := field{segment: segment}.sibling
			if !(in(at.strength).Empty() && in(at.volume).Empty()) && (at.segment == drug.segment.Name() || in(at.drug).String() == code) {
				note := r.Strength
				if at.segment != drug.segment.Name() && !r.namesTheProduct(in(at.drug)) {
					note = r.OthersStrength
				}
				note(amount(in(at.strength), in(at.strength+1)), amount(in(at.volume), in(at.volume+1)))
				return
			}
		}
	}
}

// namesTheProduct is for a field that has the same first component as the drug to release. That may be
// empty, or one local code for several products, so its other codes must not name another.
func (r *reading) namesTheProduct(f field) bool {
	codes, released := r.codes(f), r.codes(r.found[ownDrug])
	return r.IsDrug(r.order.Drug, codes...) || f.String() != "" && !slices.ContainsFunc(codes, func(code intake.Code) bool {
		return code.Value != "" && !slices.Contains(released, code)
	})
}

// amount joins a number to its coded unit.
func amount(number, unit field) intake.Amount {
	return intake.Amount{Value: number.String(), Units: wordings(unit.Value), Where: number.where, UnitWhere: unit.where}
}

// unit checks a unit even if the message has no amount in it.
func (r *reading) unit(f field) { r.Unit(f.where, wordings(f.Value)...) }

// requestedUnits reads RXO-12, which matters even when the pharmacist's amount overrules RXO-11.
func (r *reading) requestedUnits(f field) { r.Beside(amount(f.sibling(11), f)) }

// requestedGiveUnits reads RXO-4, which matters in the same way.
func (r *reading) requestedGiveUnits(f field) {
	unlessEncoded(3, (*reading).unit)(r, f)
	r.Beside(amount(f.sibling(2), f))
}

// volumeUnits reads the unit of a strength's volume, which is often that of the amount to dispense.
func (r *reading) volumeUnits(f field) {
	r.unit(f)
	r.Beside(amount(field{}, f))
}

// unitOf reads the unit of another field of its segment. If that has an amount, the two are checked together there.
func unitOf(number int) reader {
	return func(r *reading, f field) {
		if r.unit(f); f.sibling(number).Empty() {
			r.Beside(amount(f.sibling(number), f))
		}
	}
}

// dose reads an amount whose unit is in another field of its segment.
func dose(unit int) reader {
	return func(r *reading, f field) { r.Dose(amount(f, f.sibling(unit))) }
}

// maximum reads the field that follows a minimum give amount.
func (r *reading) maximum(f field) {
	if f.String() != f.sibling(f.number-1).String() {
		r.Refuse(f.where, "makes the dose a range, and which end is meant is not ours to guess")
	}
}
