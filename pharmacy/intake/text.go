package intake

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// harmlessTexts say how to give one dose now, and nothing else. Each is a whole text, as
// words leaves it. They are never joined: "one dose now", "and" and "one dose with food"
// are each harmless, and together they are two doses. A message may have several texts,
// so none here gives a dose any time but now. AMOUNT is a number and its unit.
var harmlessTexts = strings.Split("once,now,stat,asap,immediately,once only,once now,give now,take now,give once,give stat,"+
	"x1,x1 dose,one time,one time only,one dose,1 dose,one dose now,single dose,one time dose,"+
	"by mouth,oral,orally,po,sl,sublingual,sublingually,under the tongue,iv,im,sc,subcut,"+
	"with food,with water,with milk,take with food,take with water,give with food,"+
	"swallow whole,do not crush,do not chew,do not crush or chew,"+
	"AMOUNT,AMOUNT now,AMOUNT once,AMOUNT stat,AMOUNT oral once,AMOUNT by mouth once,AMOUNT by mouth now,"+
	"AMOUNT po once,AMOUNT po now,AMOUNT po stat,AMOUNT po x1,AMOUNT po x1 dose,"+
	"give AMOUNT,give AMOUNT now,give AMOUNT once,give AMOUNT by mouth now,give AMOUNT by mouth once,"+
	"take AMOUNT,take AMOUNT now,take AMOUNT once,take AMOUNT by mouth now,take AMOUNT by mouth once,"+
	"take AMOUNT ( AMOUNT ) by mouth once,take AMOUNT ( AMOUNT total ) by mouth once for 1 dose", ",")

var numerals = map[string]string{"half": "0.5", "one": "1", "two": "2", "three": "3", "four": "4"}

// A word is a number, letters and any digits after them, or any sign but those that only part words.
// A comma or a point before a digit stays with its number, since ",5" and ". 5" may be a half.
func words(text string) []string {
	found := make([]string, 0, usualWords)
	for text = singular(text); text != ""; {
		first, size := utf8.DecodeRuneInString(text)
		rest := strings.TrimLeftFunc(text, isDigit)
		if strings.HasPrefix(rest, ".") || strings.HasPrefix(rest, ",") {
			if fraction := strings.TrimLeft(rest[1:], spaces); fraction != "" && isDigit(rune(fraction[0])) {
				rest = strings.TrimLeftFunc(fraction, isDigit)
			}
		}
		switch {
		case len(rest) < len(text):
		case unicode.IsLetter(first):
			rest = strings.TrimLeftFunc(strings.TrimLeftFunc(text, unicode.IsLetter), isDigit)
		case strings.ContainsRune(spaces+".,;:-", first):
			text = text[size:]
			continue
		default:
			rest = text[size:]
		}
		found, text = append(found, text[:len(text)-len(rest)]), rest
	}
	return found
}

const (
	spaces     = " \t\n\f\r"
	usualWords = 8
)

// Instruction checks free text that says how to dispense or to give the drug.
func (d *Draft) Instruction(where string, texts ...string) {
	if !d.vocabulary.tables.IgnoreInstructions {
		d.screen(where, texts)
	}
}

// Note checks a comment on the order, or the reason for it.
func (d *Draft) Note(where string, texts ...string) {
	if !d.vocabulary.tables.IgnoreNotes {
		d.screen(where, texts)
	}
}

// screen does not try to understand the text. "Hold if systolic under 100" can be said
// in too many ways for a list of dangerous words, so the list is of the harmless texts.
// An amount in one of ours, such as "2 tablets", is checked like any other dose.
func (d *Draft) screen(where string, texts []string) {
	tellsOfDose := false
	d.lookUp(GapWording, where, "has free text that might change the dose or its time, and that is not listed as harmless in the vocabulary's harmless_phrases", func(text string) bool {
		said := words(text)
		pattern := make([]string, 0, usualWords)
		var amounts []Amount
		for i := 0; i < len(said); i++ {
			if number := cmp.Or(numerals[said[i]], said[i]); decimalOf(number).known() && i+1 < len(said) && said[i+1] != "1" && d.knowsUnit(said[i+1]) {
				i++
				pattern, amounts = append(pattern, "AMOUNT"), append(amounts, Amount{number, said[i : i+1], where, where})
			} else {
				pattern = append(pattern, said[i])
			}
		}
		if !slices.Contains(harmlessTexts, strings.Join(pattern, " ")) {
			return len(said) == 0 || among(d.vocabulary.phrases, strings.Join(said, " "))
		}
		for _, amount := range amounts {
			d.Dose(amount)
		}
		if d.course != nil && slices.ContainsFunc(pattern, isWordOfOnce) {
			d.course.saysOnce = where
		}
		tellsOfDose = tellsOfDose || len(amounts) > 0 || slices.Contains(pattern, "dose")
		return true
	}, texts...)
	if tellsOfDose {
		d.limitToOneDose(where)
	}
}

func isWordOfOnce(word string) bool {
	return word == "once" || word == "x1" || word == "time" || word == "dose"
}

// index matches what tells the repetitions of one FHIR element apart, as in note[0] and note[1].
var index = regexp.MustCompile(`\[\d+\]`)

// limitToOneDose refuses a field that tells of a dose in two of its repetitions. Even in the
// same words, they may be two doses. Different fields may each tell of the one dose.
func (d *Draft) limitToOneDose(where string) {
	field := index.ReplaceAllString(where, "")
	if slices.Contains(d.toldOfDose, field) {
		d.RefuseIfNew(where, "tells of a dose more than once, and an order is one dose")
	} else {
		d.toldOfDose = append(d.toldOfDose, field)
	}
}

// Restate lets a field tell of the dose once more, because another author now speaks in it.
func (d *Draft) Restate(field string) {
	d.toldOfDose = slices.DeleteFunc(d.toldOfDose, func(told string) bool { return told == field })
}
