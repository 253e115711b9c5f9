package console

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/node/health"
)

func TestAnOrdersPageSaysWhatItsIncidentsProve(t *testing.T) {
	const (
		failed    = `{"record": {"state": "failed", "reason": "deadline", "replies": {}}, "steps": []}`
		dispensed = `{"record": {"state": "dispensed", "replies": {"cabinet": {"released": true}}}, "steps": []}`
		forgotten = `null`
		unknown   = `{"record": {"state": "unexplained", "reason": "fenced", "replies": {}}, "steps": []}`

		cabinet  = `{"system": "cabinet", `
		extra    = cabinet + `"kind": "voided_but_performed", "truth": {"released": true}, "extra_dose": true}`
		missing  = cabinet + `"kind": "performed_but_void", "believed": {"released": true}}`
		closed   = cabinet + `"kind": "performed_but_void", "believed": {"released": true}, "closed": {"by": "asha", "why": "<b>by_hand</b>"}}`
		repeat   = cabinet + `"kind": "performed_twice", "believed": {"released": true}, "truth": {"released": false}}`
		garbled  = cabinet + `"kind": "voided_but_performed", "truth": "unreadable"}`
		charged  = `{"system": "billing", "kind": "performed_twice", "believed": {}, "truth": {}}`
		noneLeft = "No dose was released"
	)
	for name, c := range map[string]struct{ order, incidents, want, never string }{
		"no incident":          {failed, `[]`, "none will be. If the dose is still needed, it must be ordered again", "incident"},
		"a dose left":          {failed, `[` + extra + `]`, "1 dose left the cabinet, though the record shows none", noneLeft},
		"a second dose left":   {dispensed, `[` + extra + `]`, "2 doses left the cabinet", "Dispensed"},
		"no dose left":         {dispensed, `[` + missing + `]`, "No dose left the cabinet", "Dispensed"},
		"it is closed":         {dispensed, `[` + closed + `]`, `"<b>by_hand</b>"`, "Dispensed"},
		"two mistakes cancel":  {dispensed, `[` + extra + `,` + missing + `]`, "One dose left", "may be without it"},
		"a repeat was refused": {dispensed, `[` + repeat + `]`, "Has an incident", "may be without it"},
		"a reply is garbled":   {failed, `[` + garbled + `]`, "A dose may have left", noneLeft},
		"it is read later":     {failed, `[` + garbled + `,` + extra + `]`, "1 dose left", "may have left"},
		"a second charge":      {dispensed, `[` + charged + `]`, "Billing performed one call more than once", "cabinet"},
		"it has no record":     {forgotten, `[` + extra + `]`, "1 dose left", "no such order"},
		"it is unexplained":    {unknown, `[` + extra + `]`, "Recorded as unexplained", noneLeft},
		"they can't be read":   {failed, `[], "status": 503`, "cannot say just now", noneLeft},
	} {
		page := pageFor(t, "#order/h1/o1", "main", map[string]any{
			"data/cell":         overview{Report: &health.Report{Serving: true}},
			"data/orders/h1/o1": json.RawMessage(`{"review": ` + c.order + `, "incidents": ` + c.incidents + `}`),
		})
		if !strings.Contains(page, c.want) || strings.Contains(page, c.never) {
			t.Errorf("%s: want %q and not %q in: %s", name, c.want, c.never, page)
		}
	}
}

func TestACellThatServesStillShowsItsTroubleOnEveryPage(t *testing.T) {
	const calm = "Nothing needs a person"
	for want, report := range map[string]health.Report{
		"":                         {Systems: []health.System{{Name: "cabinet", Open: true}}, Ends: health.Ends{Failed: 1, FailedReason: "blocked"}},
		"2 open incidents":         {Incidents: 2},
		"Cabinet is out of reach":  {Systems: []health.System{{Name: "cabinet"}}},
		"Cabinet is not answering": {Systems: []health.System{{Name: "cabinet", Open: true, Probation: true}}},
		"Nothing is heard from a4": {Replicas: []health.Replica{{Name: "a1", Role: "leader"}, {Name: "a4", Role: health.Silent}}},
		"Orders have failed":       {Ends: health.Ends{Failed: 1, FailedReason: "blocked", FailedLately: true}},
	} {
		report.Serving = true
		answers := map[string]any{"data/cell": overview{Report: &report, User: user{Incidents: report.Incidents}}}
		banner, page := strings.TrimSpace(pageFor(t, "#incidents", "#banner", answers)), pageFor(t, "#cell", "main", answers)
		if !strings.Contains(banner, want) || (banner == "") != (want == "") || strings.Contains(page, calm) != (want == "") {
			t.Errorf("for %q the banner is %q, and the page: %s", want, banner, page)
		}
	}
}

func TestTheRateCountsOnlyOrdersThatWereServed(t *testing.T) {
	page := pageFor(t, "#cell", "main", map[string]any{
		"data/cell": overview{Report: &health.Report{Serving: true}},
		"later":     map[string]any{"data/cell": overview{Report: &health.Report{Serving: true, AtMS: 1000, Position: 41, Ends: health.Ends{Done: 3, Rejected: 2, Failed: 36}}}},
	})
	if !strings.Contains(page, "Served a second5") || !strings.Contains(page, "Failed a second36") {
		t.Errorf("it says: %s", page)
	}
}

func TestADoubtAtAFormerAddressIsNotLeftToClearByItself(t *testing.T) {
	for _, changed := range []bool{false, true} {
		page := pageFor(t, "#doubts", "main", map[string]any{
			"data/cell":  overview{Report: &health.Report{Serving: true, Systems: []health.System{{Name: "cabinet/boston", Open: true, Settle: true}}}},
			"/v1/doubts": []map[string]any{{"system": "cabinet", "instance": "boston", "behind": []string{}, "address_changed": changed}},
		})
		if strings.Contains(page, "clear by itself") == changed || strings.Contains(page, "a predecessor of cabinet/boston") != changed {
			t.Errorf("with address_changed %v, it says: %s", changed, page)
		}
	}
}

func TestTheOverviewHasTheVersionAndTheBackupsAge(t *testing.T) {
	for want, ageMS := range map[string]*int64{"never been backed up": nil, "backup is 0 ms old": new(int64(0)), "backup is 5 min old": new(int64(300_000))} {
		page := pageFor(t, "#cell", "main", map[string]any{"data/cell": overview{Report: &health.Report{Serving: true, BackupAgeMS: ageMS}, VersionText: "rules 2"}})
		if !strings.Contains(page, want) || !strings.Contains(page, "rules 2") {
			t.Errorf("in place of %q it says: %s", want, page)
		}
	}
}

func TestASettledDoubtKeepsItsPlace(t *testing.T) {
	doubt := func(id string) map[string]any {
		return map[string]any{"call": id, "order_id": id, "system": "cabinet", "behind": []string{}}
	}
	cell := overview{Report: &health.Report{Serving: true, Systems: []health.System{}}}
	page := pageFor(t, "#doubts", "main", map[string]any{
		"data/cell": cell, "/v1/doubts": []any{doubt("o-first"), doubt("o-second")},
		"later": map[string]any{"data/cell": cell, "/v1/doubts": []any{doubt("o-second")}},
	})
	if !regexp.MustCompile(`Settled.*o-first.*Resolve….*o-second`).MatchString(page) {
		t.Errorf("it says: %s", page)
	}
}

func TestAnOrdersPageSaysWhatCameAfterItsRejection(t *testing.T) {
	const rejected = `"record": {"state": "rejected", "reason": "dose_limit", "replies": {}}, "steps": []`
	for want, sequel := range map[string]string{
		`Override failed.*No dose was released`: `"override": {"record": {"state": "failed", "reason": "deadline", "replies": {}}, "steps": []}`,
		`o1Cancelled`:                           `"cancellation": {"by": "asha", "why": "replaced"}`,
	} {
		page := pageFor(t, "#order/h1/o1", "main", map[string]any{
			"data/cell":         overview{Report: &health.Report{Serving: true}},
			"data/orders/h1/o1": json.RawMessage(`{"review": {` + rejected + `, ` + sequel + `}, "incidents": []}`),
		})
		if !regexp.MustCompile(want).MatchString(page) {
			t.Errorf("want %q in: %s", want, page)
		}
	}
}
