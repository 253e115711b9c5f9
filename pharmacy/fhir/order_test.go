package fhir

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	identifier = `"identifier":[{"system":"urn:ehr","value":"o_1"}]`
	medication = `"medicationCodeableConcept":{"coding":[{"system":"urn:unidose:drug","code":"d0003"}]}`
	subject    = `"subject":{"reference":"Patient/p1"}`
	authoredOn = `"authoredOn":"2027-01-04T08:30:00+01:00"`
	active     = `"status":"active"`
	performer  = `"performer":{"reference":"Organization/c1"}`
	two        = `"value":2`

	good = `{"resourceType":"MedicationRequest",` + identifier + `,` + active + `,"intent":"order",` + medication + `,` +
		subject + `,` + authoredOn + `,"dispenseRequest":{` + performer + `,"quantity":{` + two + `}}}`
)

var goodOrder = pharmacy.Order{
	Hospital: "h1", OrderID: "o_1", Patient: "p1", Cabinet: "c1", Drug: "d0003", Quantity: 2, OrderedAt: "2027-01-04T08:30:00+01:00",
}

// orderOf returns the order's own fields, without its origin and validity.
func orderOf(body string, settings settings.FHIR, tables ...intake.Tables) (pharmacy.Order, error) {
	order, err := wholeOrderOf(body, settings, tables...)
	order.Origin, order.Validity, order.Names = pharmacy.Origin{}, pharmacy.Validity{}, ""
	return order, err
}

func wholeOrderOf(body string, settings settings.FHIR, tables ...intake.Tables) (pharmacy.Order, error) {
	vocabularies, err := intake.Compile(tables)
	if err != nil {
		return pharmacy.Order{}, err
	}
	request, err := decode(cut(body))
	if err != nil {
		return pharmacy.Order{}, err
	}
	keys := keys{hospital: "h1"}
	for _, t := range tables {
		keys.present.key = key(t.FHIROrderID)
	}
	order, err := translate(keys, request, settings, vocabularies.Of("h1"))
	return order.Order, err
}

// An edit replaces a part of the good request.
type edit struct{ old, new string }

func (e edit) body() string { return strings.Replace(good, e.old, e.new, 1) }

func adding(beside, member string) edit { return edit{beside, beside + "," + member} }

func containing(members string) edit {
	return edit{medication, `"medicationReference":{"reference":"#m"},"contained":[{"resourceType":"Medication","id":"m","code":{"coding":[{"code":"d0003"}]}` + members + `}]`}
}

const placer = `{"type":{"coding":[{"code":"PLAC"}]},"value":"o_1"}`

var equivalent = []edit{
	{},
	{two, `"value":2.00,"unit":"Tablets","code":"TAB"`},
	{identifier, `"identifier":[` + placer + `]`},
	{subject, `"subject":{"identifier":{"value":"p1"},"display":"A. Patient"}`},
	{performer, `"performer":{"identifier":{"value":"c1"}},"numberOfRepeatsAllowed":0`},
	containing(`,"status":"active"`),
	adding(active, `"id":"theirs","doNotPerform":false,"priority":"stat","dosageInstruction":[{"text":"with food"}]`),
	adding(active, `"extension":[{"url":"urn:x","valueString":"y"}],"_status":{"extension":[{"url":"urn:x","valueCode":"z"}]}`),
}

func TestWaysOfSayingTheSameOrder(t *testing.T) {
	for _, e := range equivalent {
		if order, err := orderOf(e.body(), settings.FHIR{}); err != nil || order != goodOrder {
			t.Errorf("%s: got %+v, %v", e.new, order, err)
		}
	}
}

// flawed gives, for each edit, the one element that the outcome must blame.
var flawed = map[edit]string{
	{active, `"status":"on-hold"`}:                                     ".status",
	{active, `"Status":"active"`}:                                      ".Status",
	{active, `"status":"stopped",` + active}:                           ".status",
	{`"intent":"order"`, `"intent":"proposal"`}:                        ".intent",
	adding(active, `"doNotPerform":true`):                              ".doNotPerform",
	adding(active, `"doNotPerform":"true"`):                            ".doNotPerform",
	adding(active, `"doNotPerform":null`):                              ".doNotPerform",
	adding(active, `"_doNotPerform":{"extension":[{"url":"urn:x"}]}`):  ".doNotPerform",
	adding(active, `"doNotPreform":true`):                              ".doNotPreform",
	adding(active, `"reportedBoolean":true`):                           ".reported",
	adding(active, `"meta":{"security":[{"code":"HTEST"}]}`):           ".meta.security",
	adding(active, `"implicitRules":"urn:x"`):                          ".implicitRules",
	adding(active, `"modifierExtension":[{"url":"urn:x"}]`):            ".modifierExtension",
	adding(active, `"dosageInstruction":[{"modifierExtension":[{}]}]`): ".dosageInstruction[0].modifierExtension",
	containing(`,"modifierExtension":[{}]`):                            ".contained[0].modifierExtension",
	containing(`,"status":"entered-in-error"`):                         ".medication",
	adding(medication, containing("").new):                             ".medication",
	{medication, `"medicationReference":{"reference":"Medication/m"}`}: ".medication",
	{`"code":"d0003"}`, `"code":"d0003"},{"code":"d0004"}`}:            ".medication",
	{identifier + ",", ""}:                                             ".identifier",
	{identifier, `"identifier":[{"value":"a"},{"value":"b"}]`}:         ".identifier",
	{"o_1", "o/1"}:             ".identifier.value",
	{"o_1", "o.-1"}:            ".identifier.value",
	{"Patient/p1", "Group/p1"}: ".subject",
	{`"Patient/p1"`, `"Patient/p1","identifier":{"value":"p2"}`}: ".subject",
	{authoredOn, `"authoredOn":"2027-01-04"`}:                    ".authoredOn",
	{authoredOn + ",", ""}:                                       ".authoredOn",
	{performer + ",", ""}:                                        ".dispenseRequest.performer",
	adding(performer, `"numberOfRepeatsAllowed":1`):              ".dispenseRequest.numberOfRepeatsAllowed",
	adding(performer, `"initialFill":{"quantity":{"value":1}}`):  ".dispenseRequest.initialFill",
	adding(performer, `"dispenseInterval":{"value":1}`):          ".dispenseRequest.dispenseInterval",
	adding(performer, `"validityPeriod":{"start":"2030"}`):       ".dispenseRequest.validityPeriod",
	{two, `"unit":"tab"`}:                                        ".dispenseRequest.quantity",
	adding(two, `"unit":"mL"`):                                   ".dispenseRequest.quantity",
	adding(two, `"unit":"units"`):                                ".dispenseRequest.quantity",
	adding(two, `"unit":"tab","code":"mg"`):                      ".dispenseRequest.quantity",
	adding(two, `"comparator":"<"`):                              ".dispenseRequest.quantity.comparator",
	adding(two, `"value":20`):                                    ".dispenseRequest.quantity.value",
	{two, `"value":2.5`}:                                         ".dispenseRequest.quantity.value",
	{two, `"value":2.0000000000000000001`}:                       ".dispenseRequest.quantity.value",
	{two, `"value":0`}:                                           ".dispenseRequest.quantity.value",
	{two, `"value":1001`}:                                        ".dispenseRequest.quantity.value",
}

func TestWhateverCouldChangeTheMeaningIsRefusedByName(t *testing.T) {
	for e, want := range flawed {
		_, err := orderOf(e.body(), settings.FHIR{})
		if err == nil {
			t.Errorf("%s: was accepted", e.new)
		} else if issues := explain(err).issues; len(issues) != 1 || !slices.Equal(issues[0].Expression, []string{root + want}) {
			t.Errorf("%s: got %d issues, first %q, want one at %s", e.new, len(issues), err, want)
		}
	}
}

func TestSettingsNarrowWhatIsTaken(t *testing.T) {
	translated := edit{`"code":"d0003"}`, `"code":"d0003"},{"system":"urn:rx","code":"197"}`}.body()
	if order, err := orderOf(translated, settings.FHIR{DrugSystem: "urn:unidose:drug"}); err != nil || order != goodOrder {
		t.Errorf("got %+v, %v, want the formulary's code", order, err)
	}
	if _, err := orderOf(good, settings.FHIR{DrugSystem: "urn:rx"}); err == nil {
		t.Error("took a code of another system")
	}
}

func TestConditionMustNameTheRequestsOwnIdentifier(t *testing.T) {
	for condition, want := range map[string]bool{
		"identifier=o1": true, "identifier=urn:ehr|o1": true, "MedicationRequest?identifier=urn%3Aehr%7Co1": true,
		"identifier=o2": false, "identifier=urn:other|o1": false, "identifier=o1&status=active": false, "patient=p1": false, "": false,
	} {
		if names(condition, r4.Identifier{System: new("urn:ehr"), Value: new("o1")}) != want {
			t.Errorf("%q: want %v", condition, want)
		}
	}
}

// FuzzRequest holds that a body is refused with a 4xx, or else is an order that
// can be admitted, that a plain reading agrees with, and that we show as itself.
func FuzzRequest(f *testing.F) {
	for _, e := range equivalent {
		f.Add(e.body())
	}
	for e := range flawed {
		f.Add(e.body())
	}
	f.Fuzz(func(t *testing.T, body string) {
		order, err := orderOf(body, settings.FHIR{})
		if err != nil {
			if status := explain(err).status; status != http.StatusBadRequest && status != http.StatusUnprocessableEntity {
				t.Fatalf("got %d: %v", status, err)
			}
			return
		}
		var plain map[string]any
		_ = json.Unmarshal([]byte(body), &plain) // It fails only on a number too large for a float.
		if plain["status"] != "active" || plain["intent"] != "order" || plain["doNotPerform"] == true || plain["modifierExtension"] != nil {
			t.Fatal("accepted what is not an active order")
		}
		order.OrderedAt = goodOrder.OrderedAt
		if _, err := order.Request(); err != nil {
			t.Fatal(err)
		}
		shown, _ := json.Marshal(showRequest(&pharmacy.Record{Order: order, State: pharmacy.Pending}, settings.FHIR{}, &intake.Vocabulary{}))
		if again, err := orderOf(string(shown), settings.FHIR{}); err != nil || again != order {
			t.Fatalf("%+v is shown as %s, which is %+v, %v", order, shown, again, err)
		}
	})
}

func FuzzQuery(f *testing.F) {
	f.Add("identifier=urn:ehr|o1")
	f.Add("prescription=MedicationRequest/o.-1&_format=json")
	f.Fuzz(func(t *testing.T, query string) {
		if names(query, r4.Identifier{Value: new("o1")}) && !strings.ContainsAny(query, "o%") {
			t.Error("a condition that lacks the identifier was taken to name it")
		}
		if q, err := dispenses.parseSearch("h1", query); err == nil && strings.Contains(q.value, ",") {
			t.Error("a list was taken for one id")
		}
	})
}
