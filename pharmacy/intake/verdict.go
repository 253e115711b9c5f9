package intake

// Edition numbers today's way to read a text. A record keeps it, since one text may give other fields in another edition.
const Edition = 1

// A Gap is a set of the things in a message that only the site's settings could explain, and don't.
// Earlier settings may have, so the message may be the resend of an order that has dispensed.
type Gap uint8

// With the first four, the message is read as it would be with no settings.
const (
	GapPatient Gap = 1 << iota
	GapCabinet
	GapDrug
	GapZone
	// GapAuthority is whoever assigned the patient's number.
	GapAuthority
	// GapAmount is a unit, or how much of it one item holds.
	GapAmount
	// GapWording is a phrase, a timing code, or a mark that says whether a message asks for a dose.
	GapWording
	// GapDate is a date that only a build of format 7 could do without, or could read.
	GapDate
)

// Has reports whether the two sets share anything.
func (g Gap) Has(other Gap) bool { return g&other != 0 }

// A Verdict says how far a message can be compared with the record that has its id.
type Verdict struct {
	// Flawed says that it has a problem which no setting would mend, and which no resend has.
	Flawed bool
	Gaps   Gap
	// FirstGap is the problem that the first of them caused.
	FirstGap Problem
	// Translated has what a table has explained, and an earlier one may have explained otherwise.
	Translated Gap
	// PatientNumbers has all that the message gives its patient. An earlier table may have chosen any.
	PatientNumbers []string
	// PatientAliases stand for those of other authorities, by which a cancellation may name the patient.
	PatientAliases []string
	// Distinctions are what the Occurrence stands for.
	Distinctions []string
}

// Comparable reports whether the message is a record's resend if their fields are equal.
func (v Verdict) Comparable() bool {
	return !v.Flawed && !v.Gaps.Has(GapAuthority|GapAmount|GapWording)
}

// Refuse notes that a field says more than an order can.
func (d *Draft) Refuse(where, why string) {
	d.Problems, d.Flawed = append(d.Problems, Problem{Where: where, Why: why}), true
}

// Malformed notes that a field cannot be read.
func (d *Draft) Malformed(where, why string) {
	d.Problems, d.Flawed = append(d.Problems, Problem{Where: where, Why: why, Malformed: true}), true
}

// RefuseIfNew is Refuse for what an earlier build admitted. The reading goes on, so that the
// order can still be compared with its id's record.
func (d *Draft) RefuseIfNew(where, why string) {
	d.Problems = append(d.Problems, Problem{Where: where, Why: why})
}

// AddGap notes a problem that earlier settings, or an earlier build, may not have had.
func (v *Verdict) AddGap(gap Gap, p Problem) {
	if v.Gaps == 0 {
		v.FirstGap = p
	}
	v.Gaps |= gap
}

// Doubt is RefuseIfNew for what leaves a gap.
func (d *Draft) Doubt(gap Gap, p Problem) {
	d.Problems = append(d.Problems, p)
	d.AddGap(gap, p)
}

func (d *Draft) lack(gap Gap, where, why string) { d.Doubt(gap, Problem{Where: where, Why: why}) }

// Undated notes that an order has no date. Only a build that kept no digests admitted such orders.
func (d *Draft) Undated(where string) {
	const why = "is required, since only its date can show that a late resend is not a new order"
	d.Doubt(GapDate, Problem{Where: where, Why: why, Malformed: true})
}
