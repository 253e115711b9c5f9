package fhir

import (
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func keyedCell(t *testing.T, key string, sites ...settings.Site) *cell {
	c := &cell{t: t, sites: sites, tables: intake.Tables{FHIROrderID: key}}
	c.Cell = et.New(t, func(s *wire.Settings) { s.Agreed = c.file().Namings() })
	return c
}

// cellOfFormat12 is converted by its first changeKey.
func cellOfFormat12(t *testing.T) *cell {
	return &cell{t: t, Cell: et.New(t, func(s *wire.Settings) { s.Agreed = `{"*":{"fields.hospital":["MSH-4"],"fields.order_id":["ORC-2"]}}` })}
}

func (c *cell) changeKey(key string) {
	c.tables.FHIROrderID = key
	c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: uint64(c.NowMS()), Kind: &wire.Act_ChangeSettings{ChangeSettings: c.Settings().WithAgreed(c.file().Namings())}}}})
	c.Tick(time.Second)
}

// numbered spells identifiers such as "PLAC:P F", each of which has a type, or a system that ends in |, or neither.
func numbered(form string) (identifiers []string) {
	for word := range strings.FieldsSeq(form) {
		if system, value, found := strings.Cut(word, "|"); found {
			identifiers = append(identifiers, `{"system":"`+system+`","value":"`+value+`"}`)
		} else if kind, value, found := strings.Cut(word, ":"); found {
			identifiers = append(identifiers, `{"type":{"coding":[{"code":"`+kind+`"}]},"value":"`+value+`"}`)
		} else {
			identifiers = append(identifiers, `{"value":"`+word+`"}`)
		}
	}
	return identifiers
}

func placing(form string) string  { return identifiedBy(numbered(form)...) }
func stopping(form string) string { return stoppedBy(numbered(form)...) }

func TestAKeyChoosesOneIdentifierOrRefusesTheRequest(t *testing.T) {
	for key, ids := range map[string]map[string]string{
		"":       {"P": "P", "PLAC:P": "P", "urn:a|P": "P", "FILL:F": "", "PLAC:P FILL:F": "", "P F": ""},
		"PLAC":   {"PLAC:P": "P", "FILL:F PLAC:P C": "P", "P": "", "FILL:F": "", "PLAC:P PLAC:Q": ""},
		"FILL":   {"FILL:F": "F", "PLAC:P FILL:F": "F", "F": "", "PLAC:P": ""},
		"urn:rx": {"urn:rx|R": "R", "PLAC:P urn:rx|R": "R", "R": "", "urn:a|R": "", "urn:rx|R urn:rx|S": ""},
	} {
		for form, id := range ids {
			c := keyedCell(t, key)
			if id != "" {
				c.wantCreate(placing(form), http.StatusCreated, `"id":"`+id+`"`)
				c.wantCreate(stopping(form), http.StatusConflict, "too late")
				continue
			}
			c.wantCreate(placing(form), http.StatusUnprocessableEntity, "fhir_order_id")
			c.wantCreate(stopping(form), http.StatusUnprocessableEntity, "fhir_order_id")
			if c.LastSlot() > 0 {
				t.Errorf("under %q, %s changed something", key, form)
			}
		}
	}
}

func TestNoTwoSpellingsOfAnOrderReleaseTwoDosesOrOneThatWasCancelled(t *testing.T) {
	forms := []string{"P", "F", "PLAC:P", "FILL:F", "PLAC:P FILL:F", "PLAC:P F", "P FILL:F", "C FILL:F"}
	for _, key := range []string{intake.Placer, intake.Filler} {
		for _, first := range forms {
			for _, second := range forms {
				for _, pair := range [][]string{{placing(first), placing(second)}, {placing(first), stopping(second)}, {stopping(first), placing(second)}} {
					c, stopped := keyedCell(t, key), false
					for _, body := range pair {
						status := c.ask(http.MethodPost, "/MedicationRequest", body).Code
						stopped = stopped || status == http.StatusOK && !strings.Contains(body, active)
					}
					if doses := len(c.Doses("p1", c.LastPosition()).Doses); doses > 1 || doses > 0 && stopped {
						t.Errorf("under %s, %d doses left for %s", key, doses, pair)
					}
				}
			}
		}
	}
}

func TestAURLNamesAnOrderOnlyAsItsKeyWould(t *testing.T) {
	for _, c := range []struct {
		key, path, body string
		status          int
	}{
		{"PLAC", "/o.-1", bareStop, http.StatusOK},
		{"PLAC", "/o.-1", stopping("o_1"), http.StatusOK},
		{"PLAC", "?identifier=o_1", stopping("PLAC:o_1 FILL:F"), http.StatusOK},
		{"urn:rx", "?identifier=urn:rx|o_1", bareStop, http.StatusOK},
		{"PLAC", "?identifier=o_1", bareStop, http.StatusUnprocessableEntity},
		{"urn:rx", "?identifier=o_1", bareStop, http.StatusUnprocessableEntity},
		{"PLAC", "/F", stopping("F"), http.StatusUnprocessableEntity},
		{"PLAC", "/o.-1", stopping("FILL:o_1"), http.StatusUnprocessableEntity},
		{"PLAC", "?identifier=F", stopping("PLAC:o_1 FILL:F"), http.StatusBadRequest},
		{"PLAC", "/F", stopping("PLAC:o_1 FILL:F"), http.StatusBadRequest},
	} {
		cell := keyedCell(t, c.key)
		cell.Offer(goodOrder)
		cell.want(http.MethodPut, "/MedicationRequest"+c.path, c.body, c.status, "")
		if stopped := cell.LastSlot() > 0; stopped != (c.status == http.StatusOK) {
			t.Errorf("%+v left the order %s", c, cell.Lookup("o_1").State)
		}
	}
}

func TestAReplicasOwnFileChangesNoKey(t *testing.T) {
	c := keyedCell(t, intake.Placer)
	c.wantCreate(placing("PLAC:P FILL:F"), http.StatusCreated, "completed")
	c.tables.FHIROrderID = intake.Filler
	c.wantCreate(placing("PLAC:P FILL:F"), http.StatusOK, `"id":"P"`)
}

func TestARequestFromBeforeAChangeOfKeyIsNotPlacedAgain(t *testing.T) {
	const both = "PLAC:P FILL:F"
	c := keyedCell(t, intake.Placer)
	c.wantCreate(placing(both), http.StatusCreated, "completed")
	c.changeKey(intake.Filler)
	c.wantCreate(placing(both), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(placing("FILL:F"), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(stopping(both), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(strings.Replace(placing("PLAC:A FILL:A"), "/p1", "/p2", 1), http.StatusCreated, "completed")
	c.Tick(time.Hour)
	c.wantCreate(strings.Replace(placing("PLAC:Q FILL:G"), "08:30:00+01", "09:30:00+01", 1), http.StatusCreated, "completed")
}

func TestTheConversionRefusesOnlyWhatMayHaveHadAnotherID(t *testing.T) {
	earlier := func(id string) *cell {
		c, order := cellOfFormat12(t), goodOrder
		order.OrderID = id
		c.Dispense(order)
		return c
	}
	c := earlier("P")
	c.changeKey("")
	c.wantCreate(placing("Q"), http.StatusCreated, "completed")
	c.wantCreate(stopping("R"), http.StatusOK, "no_order")
	c.wantCreate(placing("PLAC:P FILL:F"), http.StatusOK, "completed")
	c.wantCreate(placing("PLAC:S FILL:G"), http.StatusUnprocessableEntity, "fhir_order_id")

	c = earlier("X") // It has since gained a placer's number.
	c.changeKey(intake.Placer)
	c.wantCreate(placing("PLAC:P X"), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(stopping("PLAC:P X"), http.StatusUnprocessableEntity, "may have dispensed")
	c.wantCreate(placing("PLAC:Q Y"), http.StatusCreated, "completed")
}

func TestACancellationFromBeforeTheConversionStillKeepsItsDoseIn(t *testing.T) {
	c := cellOfFormat12(t)
	c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "X"}}})
	c.changeKey(intake.Placer)
	c.wantCreate(placing("PLAC:P X"), http.StatusUnprocessableEntity, "former id")
	c.wantCreate(placing("PLAC:Q Y"), http.StatusCreated, "completed")
}

func TestACancellationOfACourseStopsTheDoseThatIsBasedOnIt(t *testing.T) {
	for _, parent := range []string{
		`"reference":"MedicationRequest/rx"`, `"reference":"https://ehr.example/MedicationRequest/rx/_history/2"`, `"identifier":{"system":"urn:rx","value":"rx"}`,
		`"reference":"MedicationRequest?identifier=urn:rx|rx"`, `"reference":"MedicationRequest?identifier=urn%3Arx%7Crx"`,
	} {
		c, dose := keyedCell(t, ""), adding(active, `"basedOn":[{`+parent+`}]`).body()
		c.waits = true
		c.wantCreate(dose, http.StatusAccepted, "")
		c.wantCreate(stopping("urn:rx|rx"), http.StatusOK, "stopped")
		c.Want("o_1", "failed cancelled")
		c.wantCreate(strings.Replace(dose, "o_1", "o2", 1), http.StatusFailedDependency, "cancelled")
	}
}

func TestADoseMayBeBasedOnAnyNameOfItsCourse(t *testing.T) {
	stop := strings.Replace(stopping("urn:ehr|rx urn:other|F"), `"resourceType"`, `"id":"server-7","resourceType"`, 1)
	for parent, want := range map[string]int{
		`"reference":"https://ehr.example/MedicationRequest/server-7"`: http.StatusFailedDependency,
		`"identifier":{"system":"urn:other","value":"F"}`:              http.StatusFailedDependency,
		`"identifier":{"system":"urn:ehr","value":"server-7"}`:         http.StatusAccepted,
		`"identifier":{"system":"urn:third","value":"F"}`:              http.StatusAccepted,
		`"reference":"MedicationRequest/F"`:                            http.StatusAccepted,
	} {
		c, dose := keyedCell(t, "urn:ehr"), adding(active, `"basedOn":[{`+parent+`}]`).body()
		c.waits = true
		c.wantCreate(dose, http.StatusAccepted, "")
		c.wantCreate(stop, http.StatusOK, "no_order")
		c.wantCreate(dose, want, "")
		c.wantCreate(strings.Replace(dose, "o_1", "o2", 1), want, "")
	}
}

func TestACancellationPastTheRetentionIsRefused(t *testing.T) {
	c := keyedCell(t, "")
	c.wantCreate(good, http.StatusCreated, "completed")
	c.Tick(9 * 24 * time.Hour)
	c.Tick(time.Second)
	for _, body := range []string{cancelled, strings.Replace(cancelled, "T08:30:00+01:00", "", 1)} {
		c.wantCreate(body, http.StatusUnprocessableEntity, "may have been released")
	}
	c.want(http.MethodPut, "/MedicationRequest/o.-1", bareStop, http.StatusOK, "no order has that id now")
}

func TestTheSenderOfAnOverriddenOrderIsShownItsDose(t *testing.T) {
	c, tooMany := keyedCell(t, ""), edit{two, `"value":5`}.body()
	c.waits = true
	c.wantCreate(tooMany, http.StatusAccepted, "")
	c.Reply("formulary", "o_1", et.Free)
	c.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: "o_1"}}})
	c.wantCreate(tooMany, http.StatusUnprocessableEntity, "o_1~o, is unfinished and may release its dose")
	c.Reply("formulary", "o_1~o", et.Free)
	c.Reply("cabinet", "o_1~o", et.Released)
	const released = "its dose was released by its override, the order o_1~o"
	c.wantCreate(tooMany, http.StatusUnprocessableEntity, released)
	for _, search := range []string{"prescription=MedicationRequest/o.-1", "identifier=urn:ehr|o_1", "identifier=o_1&status=completed"} {
		c.want(http.MethodGet, "/MedicationDispense?"+search, "", http.StatusOK, `"quantity":{"value":5}`)
	}
	for _, kind := range []string{"Request", "Dispense"} {
		c.want(http.MethodGet, "/Medication"+kind+"/o.-1", "", http.StatusOK, released)
	}
}

func TestARequestWhoseIDIsAnotherNumberThanHL7sPlacesAndCancelsNothing(t *testing.T) {
	keyedBy := func(field string, site settings.Site) []settings.Site {
		site.Fields = map[string][]string{"order_id": {field}}
		return []settings.Site{site}
	}
	stMary := settings.Site{Facility: "ST MARY", Hospital: et.Hospital}
	byFiller, anyByFiller := keyedBy("ORC-3", stMary), keyedBy("ORC-3", settings.Site{Facility: settings.AnyFacility})
	for _, c := range []struct {
		sites     []settings.Site
		key, form string
		served    bool
	}{
		{byFiller, "", "P", false},
		{byFiller, "PLAC", "PLAC:P FILL:F", false},
		{byFiller, "ONLY", "PLAC:P", false},
		{byFiller, "urn:rx", "urn:rx|P FILL:F", false},
		{anyByFiller, "", "P", false},
		{keyedBy("ORC-3", settings.Site{Facility: et.Hospital}), "PLAC", "PLAC:P", false},
		{keyedBy("RXE-15", stMary), "", "P", false},
		{[]settings.Site{stMary}, "urn:rx", "PLAC:P urn:rx|F", false},
		{byFiller, "FILL", "PLAC:P FILL:F", true},
		{byFiller, "ONLY", "F", true},
		{byFiller, "urn:rx", "PLAC:P urn:rx|F", true},
		{[]settings.Site{stMary}, "", "P", true},
		{[]settings.Site{stMary}, "FILL", "PLAC:P FILL:F", true}, // The HL7 door refuses.
		{append(anyByFiller, settings.Site{Facility: et.Hospital}), "", "P", true},
		{keyedBy("ORC-3", settings.Site{Facility: "ST MARY", Hospital: "h2"}), "", "P", true},
	} {
		cell := keyedCell(t, c.key, c.sites...)
		if c.served {
			cell.wantCreate(placing(c.form), http.StatusCreated, "completed")
			continue
		}
		cell.wantCreate(placing(c.form), http.StatusUnprocessableEntity, "hl7_site")
		if cell.wantCreate(stopping(c.form), http.StatusUnprocessableEntity, "hl7_site"); cell.LastSlot() > 0 {
			t.Errorf("%+v changed something", c)
		}
	}

	c := keyedCell(t, "")
	c.wantCreate(placing("P"), http.StatusCreated, "completed")
	c.sites = byFiller
	c.changeKey("")
	c.wantCreate(placing("P"), http.StatusOK, "completed")
	c.wantCreate(stopping("P"), http.StatusConflict, "too late")
	c.sites = nil // HL7 may have placed Q under its filler's number.
	c.changeKey("")
	c.wantCreate(placing("Q"), http.StatusUnprocessableEntity, "may have dispensed")
}
