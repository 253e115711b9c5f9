// Package intake is what the HL7 and FHIR doors share in reading a clinical message.
// Such a message can say far more than an order can: a week's course, in millilitres,
// if the patient is in pain. An order is one release of a counted quantity, now.
//
// A door finds where its format says a thing, and tells a Draft. The Draft judges what
// was said, by the hospital's Vocabulary. Nothing here reads a clock, so a message
// that is sent again means the same.
package intake

// Treatment is what a door does with one field of a message.
type Treatment string

const (
	// Honoured: the order follows the field, or is refused if it cannot.
	Honoured Treatment = "honoured"
	// Refused: a message that has the field is refused, and the answer names it.
	Refused Treatment = "refused"
	// Harmless: it cannot change which dose, how much, for whom or when, and is not read.
	Harmless Treatment = "harmless"
)

// NotListed is why a door refuses what its tables lack.
const NotListed = "is not known here, and might change the dose"

// A Problem is one reason why a message cannot be an order. It never quotes a value.
type Problem struct {
	// Where is the message's own name for the field, and Why completes the sentence.
	Where, Why string
	// Malformed says that the value is wrong in itself, rather than more than we can do.
	Malformed bool
}

// A Draft gathers what a message says about one order. Each method is told where the
// message says it, and notes a Problem under that name. Call Drug and then Quantity
// first, since the rest is compared with them.
type Draft struct {
	// toldOfDose has each field of free text that has told of a dose.
	toldOfDose []string

	Problems []Problem
	Verdict

	vocabulary *Vocabulary
	// drugSystems are the formulary's own at this door, besides the vocabulary's.
	drugSystems []string
	// perItem is how much one item of the drug holds, by unit, as the site's table says.
	perItem map[string]ratio
	// strength is the same, as the message says, though perhaps of another product.
	strength         map[string]ratio
	strengthIsOthers bool
	// quantity is the number of items to release, or 0, and stated is how it was given.
	quantity int64
	stated   Amount
	schedule schedule
	kind     Kind
	// course is nil for a plain dose.
	course *course
	// particulars are what the message says of the dose that the order does not keep.
	particulars []string
}

// NewDraft begins an order in this vocabulary.
func (v *Vocabulary) NewDraft() *Draft { return &Draft{vocabulary: v} }
