package fhir

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/gate/gatetest"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// A cell is a replica with a real engine, which dispenses each order that it admits.
type cell struct {
	*et.Cell
	t *testing.T
	// tables are those of the hospital's vocabulary, as of the next request.
	tables intake.Tables
	sites  []settings.Site
	// waits leaves each order to wait for the formulary instead.
	waits bool
	// header has what each request adds to the usual ones.
	header http.Header
	// conn, unless nil, is the context of the connection that the requests come on.
	conn context.Context
	// recorder, unless nil, takes the trail.
	recorder *trail.Recorder
	// These are the last request's.
	service pharmacy.Service
	grant   once.Grant
}

func (c *cell) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	if request.Read != nil {
		if !request.Read(c.Engine, c.LastPosition()) {
			return replica.Answer{Unavailable: true}
		}
		if request.Scan != nil {
			request.Scan(c.View(c.Disk))
		}
		return replica.Answer{}
	}
	if request.Command != nil {
		receipt := c.Commit(request.Command)
		return replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why, Record: receipt.Record}
	}
	asked := request.Tasks.At(0)
	receipt, id := c.Commit(wire.CommandOf(asked)), asked.ID
	if receipt.Created && !c.waits && c.Lookup(id).State == pharmacy.Pending {
		if c.Reply("formulary", id, et.Free); c.Lookup(id).State == pharmacy.Pending {
			c.Reply("cabinet", id, et.Released)
		}
	}
	return replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why, Created: receipt.Created, Record: c.Record(et.Hospital, id)}
}

func (c *cell) DoorTerms() *once.Terms { return c.Terms(nil) }

func (c *cell) Trail() *trail.Recorder {
	if c.recorder != nil {
		return c.recorder
	}
	return trailtest.New(c.t)
}

func (c *cell) Deployment() *config.Deployment {
	app := *pharmacy.App
	app.Doors = func(server *once.Server[pharmacy.Request]) error {
		vocabularies, err := intake.Compile(c.file().Vocabularies)
		c.service = pharmacy.Service{Server: server}
		server.OpenHTTP(New(c.service, c.file(), vocabularies))
		return err
	}
	return &config.Deployment{App: app.Definition()}
}

func (c *cell) file() *settings.Tables {
	c.tables.Hospitals = []string{et.Hospital}
	return &settings.Tables{Sites: c.sites, Vocabularies: []intake.Tables{c.tables}}
}

// want checks an answer's status, and that its body has the phrase.
func (c *cell) want(method, path, body string, status int, phrase string) {
	c.t.Helper()
	if got := c.ask(method, path, body); got.Code != status || !strings.Contains(got.Body.String(), phrase) {
		c.t.Errorf("with %+v: got %d %s, want %d and %s", c.tables, got.Code, got.Body, status, phrase)
	}
}

func (c *cell) ask(method, path, body string) *httptest.ResponseRecorder {
	dir := c.t.TempDir()
	if err := access.Init(pharmacy.Definition, dir); err != nil {
		c.t.Fatal(err)
	}
	token, _ := access.Token(dir)
	keeper, _ := access.Load(pharmacy.Definition, dir)
	c.grant, _ = keeper.Check(token)
	h, err := host.New(c.Deployment(), config.Replica{}, c, keeper)
	if err != nil {
		c.t.Fatal(err)
	}
	request, got := httptest.NewRequestWithContext(cmp.Or(c.conn, c.t.Context()), method, Path+et.Hospital+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {mediaType}}
	maps.Copy(request.Header, c.header)
	h.HTTP[0].ServeHTTP(got, request)
	return got
}

func (c *cell) wantCreate(body string, status int, phrase string) {
	c.t.Helper()
	c.want(http.MethodPost, "/MedicationRequest", body, status, phrase)
}

func TestAResendGetsItsRecordWhateverTheVocabularyNowMakesOfIt(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(good, http.StatusCreated, "completed")
	reordered := strings.NewReplacer(active+",", "", subject, subject+", "+active).Replace(good)
	for _, change := range []struct{ ward, toAnotherDose string }{{"c1", "is taken"}, {"5E", "table of wards"}} {
		c.tables.Wards = map[string]string{change.ward: "c2"}
		c.wantCreate(reordered, http.StatusOK, `"value":"c1"`)
		c.wantCreate(edit{two, `"value":3`}.body(), http.StatusUnprocessableEntity, change.toAnotherDose)
	}
	c.wantCreate(edit{"o_1", "o_2"}.body(), http.StatusUnprocessableEntity, "table of wards")
	if c.LastAdmission() != 1 {
		t.Errorf("%d orders were admitted", c.LastAdmission())
	}
}

func TestARefusalSaysSoIfItsIDHasARecord(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t, tables: intake.Tables{Wards: map[string]string{"5E": "c5"}}}
	c.Dispense(goodOrder) // It has no digest, like one that a restore rebuilt.
	c.wantCreate(adding(active, `"doNotPerform":true`).body(), http.StatusUnprocessableEntity, "may have dispensed")
}

func TestAResendWithNoDigestIsKnownByItsRecordThoughTheTablesLackItsNames(t *testing.T) {
	for _, lacking := range []intake.Tables{
		{Wards: map[string]string{"5E": "c5"}}, {Drugs: []intake.Drug{{ID: "d7"}}}, {PatientIDAuthorities: []string{"urn:mrn"}},
	} {
		c := &cell{Cell: et.New(t), t: t, tables: lacking}
		c.Dispense(goodOrder)
		c.wantCreate(edit{two, `"value":3`}.body(), http.StatusUnprocessableEntity, "may have dispensed")
		c.wantCreate(edit{"active", "draft"}.body(), http.StatusUnprocessableEntity, "may have dispensed")
		c.wantCreate(edit{"o_1", "o_2"}.body(), http.StatusUnprocessableEntity, "not-supported")
		if c.wantCreate(good, http.StatusOK, "completed"); c.LastAdmission() != 1 {
			t.Errorf("%d orders were admitted", c.LastAdmission())
		}
	}
}

func TestABodyOfVeryManyPartsIsPaidForBeforeItIsRead(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	synctest.Test(t, func(t *testing.T) {
		c, began := &cell{Cell: et.New(t), t: t, conn: gatetest.Member(t)}, time.Now()
		if c.wantCreate(good, http.StatusCreated, "completed"); time.Since(began) != 0 {
			t.Errorf("a usual order took %v", time.Since(began))
		}
		c.wantCreate(adding(active, `"note":[`+strings.Repeat("{},", 21_000)+"{}]").body(), http.StatusOK, "completed")
		if time.Since(began) == 0 {
			t.Error("its long resend was not slowed")
		}
	})
}

// This cell takes no notice of a context, so an admission would show that the body was read.
func TestABodyOfVeryManyPartsIsDroppedIfItsSenderHangsUpBeforeItHasPaid(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	synctest.Test(t, func(t *testing.T) {
		c := &cell{Cell: et.New(t), t: t, conn: gatetest.Member(t)}
		time.AfterFunc(time.Millisecond, func() { gate.From(c.conn).Close() })
		c.wantCreate(adding(active, `"note":[`+strings.Repeat("{},", 21_000)+"{}]").body(), http.StatusServiceUnavailable, "send it again")
	})
}

func TestABodyThatWaitsToPayCountsAgainstItsSender(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	synctest.Test(t, func(t *testing.T) {
		c := &cell{Cell: et.New(t), t: t, conn: gatetest.MemberWithRoom(t, 1<<20)}
		time.AfterFunc(time.Millisecond, func() { gate.From(c.conn).Hold(1<<20 - 32<<10) }) // That leaves no room for the body.
		c.wantCreate(adding(active, `"note":[`+strings.Repeat("{},", 21_000)+"{}]").body(), http.StatusServiceUnavailable, "send it again")
	})
}

// The first resend through a door is kept, so one that was taken for it would also get the true one refused.
func TestAnOrderForAWardThatTheTablesLackDoesNotPassForTheOneAtAnotherCabinet(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t, tables: intake.Tables{Wards: map[string]string{"4E": "c1"}}}
	c.Dispense(goodOrder)
	c.wantCreate(edit{"/c1", "/9W"}.body(), http.StatusServiceUnavailable, "table of wards")
	c.tables.Wards["9W"] = "c9"
	c.wantCreate(edit{"/c1", "/9W"}.body(), http.StatusUnprocessableEntity, "is taken")
	c.wantCreate(edit{"/c1", "/4E"}.body(), http.StatusOK, "completed")
}

func TestASearchFindsAnOrderOnlyUnderASystemThatItsResendCouldHave(t *testing.T) {
	for _, c := range []struct {
		placed string // Without one, the order comes as JSON.
		totals map[string]string
	}{
		{good, map[string]string{"o_1": "1", "urn:ehr|o_1": "1", "urn:theatre|o_1": "0", "|o_1": "0"}},
		{edit{identifier, `"identifier":[{"value":"o_1"}]`}.body(), map[string]string{"o_1": "1", "|o_1": "1", "urn:theatre|o_1": "0"}},
		{"", map[string]string{"o_1": "1", "|o_1": "1", "urn:theatre|o_1": "1"}},
	} {
		cell := &cell{Cell: et.New(t), t: t}
		if c.placed == "" {
			cell.Dispense(goodOrder)
		} else {
			cell.wantCreate(c.placed, http.StatusCreated, "completed")
		}
		for token, total := range c.totals {
			cell.want(http.MethodGet, "/MedicationDispense?identifier="+token, "", http.StatusOK, `"total":`+total)
		}
	}
}

func TestASearchHoldsAnOrderFromAnotherDoorToItsFirstResend(t *testing.T) {
	theatre := edit{"urn:ehr", "urn:theatre"}.body()
	for resend, totals := range map[string]map[string]string{
		good: {"o_1": "1", "|o_1": "1", "urn:ehr|o_1": "1", "urn:theatre|o_1": "0"},
		edit{identifier, `"identifier":[{"value":"o_1"}]`}.body(): {"o_1": "1", "|o_1": "1", "urn:theatre|o_1": "0"},
	} {
		cell := &cell{Cell: et.New(t), t: t}
		cell.Dispense(goodOrder)
		cell.wantCreate(resend, http.StatusOK, "completed")
		cell.wantCreate(theatre, http.StatusUnprocessableEntity, "different order")
		for token, total := range totals {
			cell.want(http.MethodGet, "/MedicationDispense?identifier="+token, "", http.StatusOK, `"total":`+total)
		}
	}
}
