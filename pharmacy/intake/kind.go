package intake

// A Kind is what a message asks for. Only a hospital that has a Profile has any but the first.
type Kind uint8

const (
	// PlainDose is one release, now.
	PlainDose Kind = iota
	// PrescribedDose is one that is taken against a prescription.
	PrescribedDose
	// Prescription says which doses may be taken, and releases none.
	Prescription
)

// HasProfile reports whether the hospital's orders are prescriptions, against which nurses take doses.
func (v *Vocabulary) HasProfile() bool { return v.tables.Profile }

// HaveProfile reports whether any hospital's are.
func (all Vocabularies) HaveProfile() bool {
	for _, v := range all {
		if v.HasProfile() {
			return true
		}
	}
	return false
}

// Reads says what the message asks for. Call it first.
func (d *Draft) Reads(kind Kind) {
	if d.kind = kind; kind != PlainDose {
		d.course = &course{}
	}
}

// Kind returns what Reads was given.
func (d *Draft) Kind() Kind { return d.kind }
