package fhir

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// A spoiler makes up to three edits to a good resource. Some change its meaning, some its shape, and some its grammar.
type spoiler struct {
	*rand.Rand
	resources []string
}

func newSpoiler(t *testing.T, seed uint64) spoiler {
	real, err := os.ReadFile("testdata/real.json")
	if err != nil {
		t.Fatal(err)
	}
	byReference := strings.Replace(good, medication, `"medicationReference":{"reference":"#m"},"encounter":{"reference":"#e"},"contained":[`+
		`{"resourceType":"Medication","id":"m","code":{"coding":[{"code":"d0003"}]},"ingredient":[{"isActive":true,"strength":`+
		`{"numerator":{"value":5,"unit":"mg"},"denominator":{"value":1,"unit":"tablet"}}}]},`+
		`{"resourceType":"Encounter","id":"e","status":"in-progress","period":{"end":"2027-01-05T08:30:00+01:00"}}]`, 1)
	s := spoiler{rand.New(rand.NewPCG(seed, 0)), []string{good, string(real), byReference}}
	s.resources = append(s.resources, strings.Replace(string(real), active, `"status":"cancelled","statusReason":{"text":"wrong"}`, 1))
	return s
}

var (
	aName, aScalar = regexp.MustCompile(`"\w+":`), regexp.MustCompile(`:("(\\.|[^"\\])*"|\w+)`)
	anOpening      = regexp.MustCompile(`\{"`)

	someNames = strings.Fields(`id extension modifierExtension implicitRules url valueDecimal valueInteger valueQuantity valueAddress use status Status _status
		resourceType RESOURCETYPE code Code coding text display value _value comparator system reference identifier assigner type period end start note basedOn
		doNotPerform _doNotPerform reportedBoolean security tag ingredient isActive strength priority timing event count subject intent amount x x-y st\u0061tus é`)
	someScalars = strings.Fields(`null true false 0 1 2 2.0 -1 1e400 "" "2" "true" "x" "active" "cancelled" "on-hold" "finished" "order" "usual" "old" "stat" "<" "HTEST"
		"Bundle" "Medication" "MedicationRequest" "#m" "#e" "Patient/p2" "o\u005f1" "é\n" "2027-01-04" "2027-01-04T09:00:00Z" "http://hl7.org/fhir/5.0/x" [] {}`)
	someBytes = []string{"", " ", "\n", "\x00", "\x1f", "\xff", ",", ":", "[", "]", "{", "}", `"`, `\`, `\u`, "0", "-", ".", "e"}
)

func (s spoiler) pick(from ...string) string { return from[s.IntN(len(from))] }

func (s spoiler) member(depth int) string { return `"` + s.pick(someNames...) + `":` + s.value(depth) }

func (s spoiler) value(depth int) string {
	switch kind := s.IntN(40); {
	case kind == 0:
		return strings.Repeat("[", 12+depth) + strings.Repeat("]", 12+depth)
	case kind == 1:
		var many strings.Builder
		for range 40 {
			fmt.Fprintf(&many, `"%s%d":1,`, s.pick("a", "A"), s.IntN(800))
		}
		return "{" + many.String() + s.member(depth+1) + "}"
	case kind < 20 || depth > 3:
		return s.pick(someScalars...)
	case kind < 28:
		return "[" + s.value(depth+1) + "]"
	}
	return "{" + s.member(depth+1) + s.pick("", ", "+s.member(depth+1)) + "}"
}

func (s spoiler) next() string {
	body := s.pick(s.resources...)
	replace := func(what *regexp.Regexp, with string) {
		all := what.FindAllStringIndex(body, -1)
		at := all[s.IntN(len(all))]
		body = body[:at[0]] + with + body[at[1]:]
	}
	for range 1 + s.IntN(3)*s.IntN(2) {
		switch s.IntN(7) {
		case 0:
			replace(aName, `"`+s.pick(someNames...)+`":`)
		case 1, 2:
			replace(aScalar, ":"+s.value(0))
		case 3, 4:
			replace(anOpening, "{"+s.member(0)+`,"`)
		case 5:
			replace(anOpening, `{"extension":[{`+s.member(1)+`}],"`)
		case 6:
			at := s.IntN(len(body))
			body = body[:at] + s.pick(someBytes...) + body[at+s.IntN(2):]
		}
	}
	return body
}

// verdictOn says what the door makes of a body, in none of a refusal's own words.
func verdictOn(body string, vocabulary *intake.Vocabulary) (kind, details string) {
	var err error
	if resource := cut(body); new(door).withdraws("h1", resource) {
		var w withdrawal
		if w, err = (&door{tables: &settings.Tables{}, vocabularies: intake.Vocabularies{"h1": vocabulary}}).readWithdrawal(httptest.NewRequest(http.MethodPost, "/", nil), resource, keys{hospital: "h1"}); err == nil {
			return "withdrawal", fmt.Sprint(w.OrderID, w.Namespace, w.Holds, w.Dated.Unix(), w.Patients, w.KnownAs)
		}
	} else if request, flaw := decode(resource); flaw != nil {
		err = flaw
	} else if o, refusal := translate(keys{hospital: "h1"}, request, settings.FHIR{}, vocabulary); refusal != nil {
		err = refusal
	} else {
		return "order", fmt.Sprint(o.OrderID, o.Patient, o.Cabinet, o.Drug, o.Quantity, o.OrderedAt, o.Validity, o.Occurrence, digestOf(request.sent))
	}
	refusal := explain(err)
	return fmt.Sprint(refusal.status), fmt.Sprint(refusal.issues[0].Code, refusal.issues[0].Expression)
}

// The figures are those of the reader that decoded with encoding/json. Change them only with a change of what the door takes.
func TestSpoiledResourcesGetTheVerdictsThatTheyAlwaysHave(t *testing.T) {
	vocabularies, _ := intake.Compile(nil)
	s, counts, all := newSpoiler(t, 1), map[string]int{}, sha256.New()
	for range 5000 {
		kind, details := verdictOn(s.next(), vocabularies.Of("h1"))
		counts[kind]++
		fmt.Fprintln(all, kind, details)
	}
	if got, want := fmt.Sprintf("%v %.8x", counts, all.Sum(nil)), "map[400:3166 422:489 order:272 withdrawal:1073] 66bfb9f1fe8526a4"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
