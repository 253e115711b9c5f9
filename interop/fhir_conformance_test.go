//go:build interop

package interop

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestHAPIAcceptsEveryKindOfFHIRResourceThatWeEmit(t *testing.T) {
	s := startCell(t, slackTiming, func(d *config.Deployment) {
		d.Tasks.Deadline.Duration, d.Timing.Call.Duration = 8*time.Second, 4*time.Second
	})
	at, emitted := s.leader(t), map[string][]byte{}
	// keep asks until it gets the status, and a body that mentions the word.
	keep := func(name string, status int, word, method, path string, body any, headers ...string) {
		t.Helper()
		for ctx := patient(t); ; time.Sleep(100 * time.Millisecond) {
			got := s.curl(method, fhirBase(at)+path, body, headers...)
			if emitted[name] = got.Body; got.Status == status && bytes.Contains(got.Body, []byte(word)) {
				return
			}
			if ctx.Err() != nil {
				t.Fatalf("%s: got %v, want %d and %s", name, got, status, word)
			}
		}
	}
	show := func(id, requestStatus, dispenseStatus string) {
		t.Helper()
		keep(id+"-request", 200, requestStatus, "GET", "/MedicationRequest?identifier="+id, nil)
		keep(id+"-dispense", 200, dispenseStatus, "GET", "/MedicationDispense?identifier="+id, nil)
	}
	const create = "/MedicationRequest"

	keep("capabilities", 200, "CapabilityStatement", "GET", "/metadata", nil)
	keep("resent", 200, "completed", "POST", create, medicationRequest(fhirOrder("dispensed")))
	show("dispensed", "completed", "completed")
	keep("read", 200, "quantity", "GET", "/MedicationDispense/dispensed", nil)
	keep("by-patient", 200, "match", "GET", "/MedicationDispense?patient=p-dispensed", nil)
	keep("no-match", 200, "searchset", "GET", "/MedicationDispense?prescription=MedicationRequest/none", nil)
	keep("not-found", 404, "not-found", "GET", "/MedicationRequest/none", nil)
	keep("many-issues", 422, "expression", "POST", create, object{"resourceType": "MedicationRequest"})

	// Another door lets in what FHIR cannot say as it stands.
	odd := fhirOrder("odd.-id_")
	odd.OrderedAt = strings.ToLower(odd.OrderedAt)
	insist(func() httpAnswer { return s.curl("PUT", orderURL(at, odd), odd) })
	show(odd.OrderID, "completed", "completed")

	unlisted := fhirOrder("rejected")
	unlisted.Drug = "d0099"
	keep("rejection", 422, "not_on_formulary", "POST", create, medicationRequest(unlisted))
	show("rejected", "stopped", "declined")

	must(t, s.Pause("standin-cabinet"))
	held := fhirOrder("held")
	keep("accepted", 202, "active", "POST", create, medicationRequest(held), "Prefer: wait=0")
	keep("pending", 200, "in-progress", "GET", "/MedicationDispense/held", nil)
	show("held", "in_doubt", "on-hold")
	keep("failure", 424, "failed", "POST", create, medicationRequest(fhirOrder("failed")))
	show("failed", "stopped", "cancelled")
	must(t, s.Resume("standin-cabinet"))

	// A validator that found nothing wrong with this would prove nothing.
	const planted = "planted"
	emitted[planted] = bytes.Replace(emitted["read"], []byte(`"completed"`), []byte(`"done"`), 1)
	findings := validateWithHAPI(t, emitted)
	for name, text := range emitted {
		wrong := strings.Contains(findings[name], "ERROR ") || strings.Contains(findings[name], "FATAL ")
		if wrong != (name == planted) || !strings.HasSuffix(findings[name], "CHECKED\n") {
			t.Errorf("%s: %s\n%s", name, text, findings[name])
		}
	}
}

func validateWithHAPI(t *testing.T, resources map[string][]byte) (findings map[string]string) {
	dir, args := t.TempDir(), []string{"--class-path", tools + "/jars/*", "testdata/Validate.java"}
	for name, text := range resources {
		must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
		args = append(args, filepath.Join(dir, name))
	}
	findings = map[string]string{}
	for line := range strings.Lines(run(t, "java", args...)) {
		name, finding, _ := strings.Cut(line, " ")
		findings[name] += finding
	}
	return findings
}

func TestEachFHIRExampleGetsAnOrderOrAPreciseOutcome(t *testing.T) {
	files, _ := filepath.Glob(tools + "/node_modules/hl7.fhir.r4.examples/MedicationRequest-*.json")
	if len(files) != 40 {
		t.Fatalf("found %d examples, want 40", len(files))
	}
	// Refused for its coding system, an example would hide a dosage that passed.
	s := startCell(t, slackTiming, func(d *config.Deployment) {
		d.Sections.(*settings.Tables).Vocabularies = []intake.Tables{{Hospitals: []string{intake.AnyHospital}, DrugSystems: []string{"http://snomed.info/sct", "RXNORM"}}}
	})
	url := fhirBase(s.leader(t)) + "/MedicationRequest"
	fitted := map[string]int{}
	for _, file := range files {
		var example object
		text, err := os.ReadFile(file)
		must(t, err)
		must(t, json.Unmarshal(text, &example))
		if example["status"] == "on-hold" { // It would stop the order that shares its identifier, and not be read as one.
			example["status"] = "draft"
		}

		// As published, none gives a time of day, and few say who is to dispense.
		got := insist(func() httpAnswer { return s.curl("POST", url, example) })
		blamed := blamedElements(t, file, got)
		dispense, _ := example["dispenseRequest"].(object)
		if slices.Contains(blamed, "dispenseRequest.performer") == strings.Contains(fmt.Sprint(dispense["performer"]), "Organization/") ||
			!slices.Contains(blamed, "authoredOn") || slices.Contains(blamed, "status") != (example["status"] != "active") {
			t.Errorf("%s: %v", file, got)
		}

		// With those mended, each is still a course, or is taken as needed, or is not counted.
		fitExample(example)
		got = insist(func() httpAnswer { return s.curl("POST", url, example) })
		// A taken identifier must not be the only reason, or it would hide a dosage that passed.
		if slices.Equal(blamedElements(t, file, got), []string{"identifier"}) {
			t.Errorf("%s: %v", file, got)
		}

		for _, clinical := range []string{"dosageInstruction", "note", "category", "courseOfTherapyType", "priorPrescription", "detectedIssue"} {
			delete(example, clinical)
		}
		got = insist(func() httpAnswer { return s.curl("POST", url, example) })
		if got.Status == http.StatusUnprocessableEntity && bytes.Contains(got.Body, []byte("not_on_formulary")) {
			fitted["an order"]++
		} else {
			fitted[fmt.Sprint(blamedElements(t, file, got))]++
		}
	}
	// 39 of them share an identifier, so the first that fits takes it. The
	// stand-in's formulary lists none of their drugs.
	if fitted["an order"] != 1 || fitted["[identifier]"] == 0 {
		t.Errorf("once fitted, got %v, want one order, and others refused for its identifier", fitted)
	}
	t.Log("once fitted:", fitted)
	if released, err := history.Read[history.Action](s.cabinetLog(t)); err != nil || len(released) > 0 {
		t.Errorf("the cabinet acted %d times: %v", len(released), err)
	}
}

// fitExample adds what a hospital's interface would, and leaves the clinical part.
func fitExample(example object) {
	dispense, _ := example["dispenseRequest"].(object)
	example["authoredOn"] = time.Now().Format(time.RFC3339)
	example["dispenseRequest"] = object{"performer": object{"reference": "Organization/c1"}}
	if quantity, given := dispense["quantity"]; given {
		example["dispenseRequest"].(object)["quantity"] = quantity
	}
}

// blamedElements demands a 422 whose every issue names an element.
func blamedElements(t *testing.T, file string, got httpAnswer) (paths []string) {
	t.Helper()
	outcome := got.resource()
	for _, issue := range outcome.Issue {
		if path, named := strings.CutPrefix(strings.Join(issue.Expression, ""), "MedicationRequest."); named {
			paths = append(paths, path)
		}
	}
	if got.Status != http.StatusUnprocessableEntity || outcome.ResourceType != "OperationOutcome" || len(paths) == 0 || len(paths) < len(outcome.Issue) {
		t.Errorf("%s: %v", file, got)
	}
	return paths
}
