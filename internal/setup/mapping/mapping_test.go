package mapping_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
	"larchfield.example/unidose/pharmacy"
)

const sample = `headers = {Authorization = {file = "secrets/cabinet"}}
idempotency = {header = "Idempotency-Key", kept = "24h"}
unshared = true
[call.cabinet]
method = "POST"
path = "/stations/{cabinet}/dispenses?for={patient}"
body = {reference = "{call}", who = ["MRN {patient}"], ndc = "{drug}", amount = "{quantity}", rx = "{prescription}", takenBy = "{by}"}
not_performed = [401, 429]
reply = [
  {status = [200, 201], fields = {released = true, remaining = "/onHand", ref = "/id"}},
  {status = [409], when = {"/error" = "out_of_stock"}, fields = {released = false, ref = "/id"}},
  {status = [410], fields = {released = false}},
]

[call.cabinet.lookup]
path = "/dispenses?reference={call}"
[[call.cabinet.lookup.reply]]
status = [200]
when = {"/a~1b/0/reference" = "{call}"}
fields = {released = true, remaining = "/a~1b/0/left", ref = "{call}"}
`

const call = "a:1:h1:o1:cabinet:1"

func load(t *testing.T, text string) (*mapping.Mapping, error) {
	file := filepath.Join(t.TempDir(), "cabinet.toml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return mapping.Load(pharmacy.Definition, &config.System{Name: "cabinet", Mapping: file})
}

func edited(t *testing.T, oldAndNew ...string) *mapping.Mapping {
	m, err := load(t, strings.NewReplacer(oldAndNew...).Replace(sample))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestABadMappingIsRefusedByItsLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"POST"`, `POST`, "line 5: "},
		{`"POST"`, `“POST”`, "line 5, column 10: U+201C"},
		{`method = "POST"`, ``, "line 4: call.cabinet.method: is missing"},
		{`not_performed`, `not_preformed`, "line 8: call.cabinet.not_preformed: is not one of"},
		{`{drug}`, `{durg}`, "line 7: call.cabinet.body.ndc: {durg} is not one of {call}, {hospital}"},
		{`"{by}"`, `"user:{by}"`, "line 7: call.cabinet.body.takenBy: some requests have no {by}"},
		{`?reference={call}`, `?reference={call}&rx={prescription}`, "line 16: call.cabinet.lookup.path: some requests have no {prescription}"},
		{`{drug}`, `{drug`, "line 7: call.cabinet.body.ndc: has a lone {"},
		{`"/stations`, `"https://vendor.example/stations`, "line 6: call.cabinet.path: must begin with one /"},
		{`429]`, `502]`, "line 8: call.cabinet.not_performed: 502 can't be listed"},
		{`429]`, `303]`, "line 8: call.cabinet.not_performed: 303 is no error"},
		{`429]`, `410]`, "line 8: call.cabinet.not_performed: 410 is also"},
		{`[410]`, `[504]`, "line 12: call.cabinet.reply.status: 504 can't be listed"},
		{`[410]`, `410`, "line 12: call.cabinet.reply.status: must be a list"},
		{`[409]`, `[201]`, "line 11: call.cabinet.reply: can never match"},
		{`remaining = "/onHand", `, ``, "line 10: call.cabinet.reply.fields: would make a bad reply: remaining"},
		{`remaining = "/onHand"`, `remainig = "/onHand"`, "line 10: call.cabinet.reply.fields.remainig: is not one of"},
		{`"/onHand"`, `"onHand"`, "line 10: call.cabinet.reply.fields.remaining: must be of the type int64"},
		{`ref = "{call}"`, `ref = "id"`, "line 20: call.cabinet.lookup.reply.fields.ref: must differ"},
		{`"/error"`, `error`, `line 11: call.cabinet.reply.when.error: "error" is not a JSON Pointer`},
		{`status = [200]`, `status = [404]`, "line 17: call.cabinet.lookup.reply: may have only statuses from 200 to 299"},
		{`when = {"/a~1b/0/reference" = "{call}"}`, ``, "line 17: call.cabinet.lookup.reply: needs a when"},
		{`?reference={call}`, `?patient={patient}`, "line 16: call.cabinet.lookup.path: must send {call}"},
		{`"24h"`, `"1d"`, "line 2: idempotency.kept: must be a minute or more"},
		{`Authorization`, `idempotency-key`, "line 1: headers.idempotency-key: the header Idempotency-Key is set twice"},
		{`Authorization`, `Content-Length`, "line 1: headers.Content-Length: the shim sets"},
		{`call.cabinet`, `call.cupboard`, `line 4: call.cabinet: is missing`},
		{"headers = {Authorization = ", `oauth2 = {token_url = "http://id.example/token", client_id = "c", client_secret = `, "line 1: oauth2.token_url: must be an https URL"},
	} {
		if _, err := load(t, strings.ReplaceAll(sample, c.old, c.new)); err == nil || !strings.Contains(err.Error(), "cabinet.toml: "+c.want) {
			t.Errorf("with %s in place of %s: %v", c.new, c.old, err)
		}
	}
}

func TestAnErrorNeverQuotesAHeader(t *testing.T) {
	for _, header := range []string{`"Bearer hunter2`, `"Bearer hunter2{"`, `"Bearer hunter2\n"`} {
		if _, err := load(t, strings.Replace(sample, `{file = "secrets/cabinet"}`, header, 1)); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("with %s: %v", header, err)
		}
	}
}

func TestAMappingThatARestoreCouldNotUseIsWarnedOf(t *testing.T) {
	if warnings := edited(t).Warnings; warnings != nil {
		t.Errorf("the sample gets %q", warnings)
	}
	warnings := edited(t, `reference = "{call}", `, ``, `{patient}`, `x`).Warnings
	if len(warnings) != 1 || !strings.Contains(warnings[0], "line 4: call.cabinet: does not send {call}, {patient},") {
		t.Errorf("got %q", warnings)
	}
}

func TestOnlyWhatIsSentIsPartOfTheWording(t *testing.T) {
	if edited(t).Wording != edited(t, "/onHand", "/left", "\n", "\r\n", "429", "403").Wording {
		t.Error("to mend a reply would end redeliveries")
	}
	for _, sent := range []string{"ndc", "stations", "Idempotency-Key"} {
		if edited(t).Wording == edited(t, sent, "other").Wording {
			t.Errorf("%s is not part of it", sent)
		}
	}
	asClient := func(id string) string {
		return edited(t, "headers = {Authorization = ", `oauth2 = {token_url = "https://id.example", client_id = "`+id+`", client_secret = `).Wording
	}
	if asClient("one") == asClient("other") {
		t.Error("the OAuth 2 client is not part of it")
	}
}

func voteFor(cabinet, patient string) *batch.Vote {
	return &batch.Vote{Call: call, Request: fmt.Appendf(nil, `{"cabinet":%q,"patient":%q,"drug":"007","quantity":9007199254740993}`, cabinet, patient)}
}

func TestAnIDStaysTextInAPathAQueryAndABody(t *testing.T) {
	request, err := edited(t, "/stations", "/a|b").Request(voteFor("a/b?c {drug}", `1e3&x="é"`))
	if err != nil {
		t.Fatal(err)
	}
	body, _ := io.ReadAll(request.Body)
	if want := `/a|b/a%2Fb%3Fc%20%7Bdrug%7D/dispenses?for=1e3%26x%3D%22%C3%A9%22`; request.URL.RequestURI() != want {
		t.Errorf("it goes to %s", request.URL.RequestURI())
	}
	if want := `{"amount":9007199254740993,"ndc":"007","reference":"` + call + `","who":["MRN 1e3&x=\"é\""]}`; string(body) != want {
		t.Errorf("its body is %s", body)
	}
	if request.Header.Get("Idempotency-Key") != call {
		t.Errorf("its headers are %v", request.Header)
	}
	for _, astray := range []string{"", "..", "../admin", `x\..`} {
		if _, err := edited(t).Request(voteFor(astray, "p1")); err == nil {
			t.Errorf("%q was put in a path", astray)
		}
	}
	if _, err := edited(t, `{file = "secrets/cabinet"}`, `"{patient}"`).Request(voteFor("c1", "p\r\nX-Admin: 1")); err == nil {
		t.Error("a line end was put in a header")
	}
}

func TestAResponseMeansOnlyWhatTheMappingLists(t *testing.T) {
	const nothing, void = "", "void"
	m := edited(t)
	for _, c := range []struct {
		kind       string
		status     int
		body, want string
	}{
		{"call", 201, `{"id":"x","onHand":96}`, `{"ref":"x","released":true,"remaining":96}`},
		{"call", 200, "\uFEFF" + `{"id":9007199254740993,"onHand":96}`, `{"ref":"9007199254740993","released":true,"remaining":96}`},
		{"call", 409, `{"error":"out_of_stock"}`, `{"released":false}`},
		{"call", 410, ``, `{"released":false}`},
		{"call", 409, `{"error":"in_progress"}`, nothing},
		{"call", 200, `<html>Down for maintenance</html>`, nothing},
		{"call", 200, `{"id":"x","onHand":96,"onHand":95}`, nothing},
		{"call", 200, `{"error":"maintenance"}`, nothing},
		{"call", 200, `{"id":null,"onHand":null}`, nothing},
		{"call", 200, `{"error":"maintenance","id":"request-7"}`, nothing},
		{"call", 200, `{"success":false,"id":"request-7"}`, nothing},
		{"call", 200, `{"status":"ERROR","id":"request-7"}`, nothing},
		{"call", 200, `{"id":"x","errors":[ ]}`, `{"ref":"x","released":true}`},
		{"call", 200, `{"id":"x","onHand":"many"}`, `{"ref":"x","released":true,"remaining":"many"}`},
		{"call", 200, `{"id":"x","onHand":96,"error":"none"}`, `{"ref":"x","released":true,"remaining":96}`},
		{"call", 410, "Gone\n", `{"released":false}`},
		{"call", 410, `{"error":"empty"}`, `{"released":false}`},
		{"call", 410, `<html>Gone</html>`, nothing},
		{"call", 202, `{"id":"x","onHand":96}`, nothing},
		{"call", 404, ``, nothing},
		{"call", 429, `slow down`, void},
		{"redelivery", 429, ``, nothing},
		{"redelivery", 410, ``, nothing},
		{"redelivery", 409, `{"error":"out_of_stock"}`, `{"released":false}`},
		{"lookup", 200, `{"a/b":[{"reference":"` + call + `","left":5}]}`, `{"ref":"` + call + `","released":true,"remaining":5}`},
		{"lookup", 200, `{"a/b":[{"reference":"another","left":5}]}`, nothing},
		{"lookup", 200, `{"a/b":[]}`, nothing},
		{"lookup", 404, ``, nothing},
		{"lookup", 429, ``, nothing},
	} {
		vote := voteFor("c1", "p1")
		vote.Lookup, vote.Redelivery = c.kind == "lookup", c.kind == "redelivery"
		reply, _, err := m.Reply(vote, c.status, nil, []byte(c.body))
		if errors.Is(err, mapping.ErrNotPerformed) {
			reply = []byte(void)
		}
		if string(reply) != c.want {
			t.Errorf("%d %s to a %s makes %q, %v", c.status, c.body, c.kind, reply, err)
		}
	}
}

func TestAReplyThatReadsNothingIsNotMadeOfAPageOrAnError(t *testing.T) {
	m := edited(t, `remaining = "/onHand", ref = "/id"`, `remaining = 0, ref = "{call}"`)
	for body, want := range map[string]bool{
		``: true, "ok\r\n": true, `{}`: true, `{"saved":true,"error":null}`: true,
		`<html>Down for maintenance</html>`: false, `Down for maintenance`: false, `{"saved":tr`: false,
		`{"error":"maintenance"}`: false, `{"Errors":[{"code":7}]}`: false,
	} {
		if reply, _, err := m.Reply(voteFor("c1", "p1"), 200, nil, []byte(body)); (err == nil) != want {
			t.Errorf("%q makes %q, %v", body, reply, err)
		}
	}
}

func TestAnErrorsIDIsNoRef(t *testing.T) {
	m := edited(t, `remaining = "/onHand"`, `remaining = 0`)
	for body, want := range map[string]bool{`{"id":7,"error":"None","status":"ok"}`: true, `{"id":7,"error":"maintenance"}`: false} {
		if reply, _, err := m.Reply(voteFor("c1", "p1"), 200, nil, []byte(body)); (err == nil) != want {
			t.Errorf("%q makes %q, %v", body, reply, err)
		}
	}
}

func TestAnErrorWithEveryMemberOfAReplyMakesNoneUnlessTheReplyQuotesItsVerdict(t *testing.T) {
	constant, quoting := edited(t), edited(t, `released = true, remaining = "/onHand"`, `released = "/success", remaining = "/onHand"`)
	for _, body := range []string{`{"success":false,"error":"jammed","id":0,"onHand":0}`, `{"success":false,"error":"jammed","id":"r7","onHand":96}`} {
		if reply, _, err := constant.Reply(voteFor("c1", "p1"), 200, nil, []byte(body)); err == nil {
			t.Errorf("%s makes %s", body, reply)
		}
		if reply, _, err := quoting.Reply(voteFor("c1", "p1"), 200, nil, []byte(body)); !strings.Contains(string(reply), `"released":false`) {
			t.Errorf("quoted, %s makes %s, %v", body, reply, err)
		}
	}
}

func TestAReplyMayQuoteTheMemberThatTellsOfAFailure(t *testing.T) {
	m := edited(t, `released = true, remaining = "/onHand"`, `released = "/status", remaining = "/onHand"`)
	if reply, _, err := m.Reply(voteFor("c1", "p1"), 200, nil, []byte(`{"status":"failed","id":"r7","onHand":0}`)); err != nil {
		t.Errorf("it makes %s, %v", reply, err)
	}
}

func TestAnErrorMakesAReplyThatSaysNoAndAWarningOneThatSaysYes(t *testing.T) {
	for released, report := range map[string]string{"false": `"success":false`, "true": `"errors":[{"severity":"warning","text":"low stock"}]`} {
		m := edited(t, `released = true, remaining = "/onHand"`, `released = `+released+`, remaining = "/onHand"`)
		if _, _, err := m.Reply(voteFor("c1", "p1"), 200, nil, []byte(`{"id":"r7","onHand":0,`+report+`}`)); err != nil {
			t.Errorf("with %s, %v", report, err)
		}
	}
}

func TestAnOptionalFieldInAPathIsRefused(t *testing.T) {
	_, err := check(t, ledger, ledgerMapping("POST", "/KIND/{call}/{tenant}?memo={memo}", "/{call}", "done"), config.System{Name: "ledger"})
	if err == nil || !strings.Contains(err.Error(), "some requests have no {memo}") {
		t.Errorf("got %v", err)
	}
}

func TestAFieldThatFactsLackIsNeededOnlyByAMappingThatSendsThem(t *testing.T) {
	for body, isRefused := range map[string]bool{`kind = "{kind}"`: true, `drug = "{drug}"`: false} {
		file := filepath.Join(t.TempDir(), "register.toml")
		text := `unshared = true
[call.register]
method = "POST"
path = "/ledger?onHand={remaining}"
body = {` + body + `}
reply = [{status = [201], fields = {ref = "/id", entry = "/entry"}}]`
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := mapping.Load(pharmacy.Definition, &config.System{Name: "register", Mapping: file})
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "line 4: call.register.path: some requests have no {remaining}") {
			t.Errorf("with %s: %v", body, err)
		}
	}
}
