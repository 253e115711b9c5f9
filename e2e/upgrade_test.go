package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/node/migrate/migratetest"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

// oldAnswers is what a released build said before it was stopped. See testdata/formats/make.py.
type oldAnswers struct {
	Orders                 []oldOrder
	Tokens                 struct{ Kept, Revoked string }
	Incidents, Trail, Acts []any
	StoppedAt              time.Time `json:"stopped_at"`
	// BackedUp counts the first of the orders, which its backup has.
	BackedUp int `json:"backed_up"`
	// Ward is what reads of h001 gave before the backup, by path. Waiting has the paths of what had not ended at the stop.
	Ward    map[string]oldRead
	Waiting []string
	// lead is how far the nodes' clocks are ahead.
	lead time.Duration
}

type oldOrder struct {
	Door, Hospital, ID, Patient, Text string
	Record                            map[string]any
	Doses                             []any
}

func (o oldOrder) path() string { return pathOf(history.Request{Hospital: o.Hospital, OrderID: o.ID}) }

// openOldCells returns two cells that have not been started. Their clocks say that they stopped a minute ago.
func openOldCells(t *testing.T, name string) (c *cell, old oldAnswers) {
	takeTurn(t)
	binary, err := falseClockBinary()
	must(t, err)
	dir := migratetest.Unpack(t, "..", name)
	answers, err := os.ReadFile(filepath.Join(dir, "answers.json"))
	must(t, err)
	must(t, json.Unmarshal(answers, &old))

	basePort, release, err := cluster.ReservePorts(2)
	must(t, err)
	t.Cleanup(release)
	file := config.File(pharmacy.Definition, dir)
	text, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(text, func(address []byte) []byte {
		port, _ := strconv.Atoi(strings.TrimPrefix(string(address), "127.0.0.1:"))
		return fmt.Append(nil, "127.0.0.1:", port-7400+basePort)
	}), 0o600))
	d, err := config.Load(pharmacy.Definition, dir)
	must(t, err)
	if time.Since(old.StoppedAt) > 9*365*24*time.Hour { // The old authority lasts ten years.
		_, err = keys.NewAuthority(dir)
		must(t, err)
	}
	must(t, layout.IssueKeys(d, layout.KeyHolders(d)...))

	c = &cell{Cluster: cluster.New(d, cluster.Options{Binary: binary}), t: t, deployment: d}
	c.caller = c.newCaller(http2)
	t.Cleanup(c.shutDown)
	old.lead = time.Until(old.StoppedAt.Add(time.Minute))
	for _, node := range c.Nodes() {
		c.setClocks(old.lead, node.Name)
	}
	return c, old
}

// covers reports whether a JSON value says all that an older one did. An object may have gained members.
func covers(value, older any) bool {
	switch older := older.(type) {
	case map[string]any:
		object, ok := value.(map[string]any)
		for name, member := range older {
			ok = ok && covers(object[name], member)
		}
		return ok
	case []any:
		list, ok := value.([]any)
		ok = ok && len(list) == len(older)
		for i := range older {
			ok = ok && covers(list[i], older[i])
		}
		return ok
	}
	return value == older
}

func (c *cell) wantCovered(what string, text []byte, older any) {
	c.t.Helper()
	var value any
	if err := json.Unmarshal(text, &value); err != nil || !covers(value, older) {
		c.t.Errorf("%s was %v, and is now %s", what, older, text)
	}
}

// wantListed is for a command whose list may have grown.
func (c *cell) wantListed(older []any, command string, args ...string) {
	c.t.Helper()
	output, err := c.command(command, append(args, "--json")...)
	must(c.t, err)
	var list []any
	must(c.t, json.Unmarshal([]byte(output), &list))
	missing := older
	for _, item := range list {
		if len(missing) > 0 && covers(item, missing[0]) {
			missing = missing[1:]
		}
	}
	if len(older) == 0 || len(missing) > 0 {
		c.t.Errorf("of %d items, %s lacks %v:\n%s", len(older), command, missing, output)
	}
}

func (c *cell) read(replica, path string) answer {
	return insist(func() answer { return c.caller.send(replica, http.MethodGet, path, nil) })
}

func (c *cell) awaitOldOrder(id string, state client.State) {
	c.t.Helper()
	eventually(c.t, func() error {
		if got := c.read("a1", oldOrder{Hospital: "h001", ID: id}.path()); got.record().State != state {
			return fmt.Errorf("%s is not %s: %v", id, state, got)
		}
		return nil
	})
}

// resendOld sends an order again through its own door.
func (c *cell) resendOld(o oldOrder) {
	c.t.Helper()
	switch o.Door {
	case "hl7":
		c.dialHL7("a2").wantFor("MSA|AA", o.Text)
	case "fhir":
		wantFHIR(c.t, "the resend of "+o.ID, insist(func() answer {
			return c.caller.send("a2", http.MethodPost, "/fhir/"+o.Hospital+"/MedicationRequest", []byte(o.Text))
		}), http.StatusOK, `"completed"`)
	default:
		got := insist(func() answer { return c.caller.send("a2", http.MethodPut, o.path(), []byte(o.Text)) })
		if got.status != http.StatusOK {
			c.t.Errorf("the resend of %s got %v", o.ID, got)
		}
		c.wantCovered("the answer to "+o.ID, got.body, o.Record)
	}
}

func TestTheCellsOfEveryReleasedFormatOpenWhole(t *testing.T) {
	for _, release := range migratetest.Releases() {
		t.Run(release, func(t *testing.T) {
			c, old := openOldCells(t, release)
			must(t, c.StartAll())
			c.awaitServing()

			// What was left unfinished goes on.
			c.awaitOldOrder("unbilled", client.Dispensed)
			c.awaitOldOrder("journal", client.Dispensed)
			c.awaitOldOrder("doubt", client.InDoubt)
			c.mustRun("reconcile", "--system", "cabinet", "--log", c.cabinetLog())
			c.awaitOldOrder("doubt", client.Dispensed)
			c.wantTheOldWard(old)

			for _, o := range old.Orders {
				if state := o.Record["state"]; state == "pending" || state == "in_doubt" {
					o.Record["state"] = "dispensed"
					delete(o.Record, "deferred")
				}
				c.wantCovered("the record of "+o.ID, c.read("a1", o.path()).body, o.Record)
				c.resendOld(o)
				if o.Doses != nil {
					doses := c.read("a3", "/v1/hospitals/"+o.Hospital+"/patients/"+o.Patient+"/doses")
					c.wantCovered("the chart of "+o.Patient, doses.body, map[string]any{"doses": o.Doses})
				}
			}
			c.wantListed(old.Incidents, "incidents")
			c.wantListed(old.Acts, "acts")
			c.wantListed(old.Trail, "trail", "--hospital", "h002", "--patient", "ann")
			for token, status := range map[string]int{old.Tokens.Kept: http.StatusOK, old.Tokens.Revoked: http.StatusUnauthorized} {
				if got := c.caller.send("a4", http.MethodGet, old.Orders[0].path(), nil, "Authorization", "Bearer "+token); got.status != status {
					t.Errorf("an old token got %v, want %d", got, status)
				}
			}
			c.wantNothingLeftToApply()
			c.checkNewOrdersAfterUpgrade(old)

			// b1 missed the clean stop. It has caught up, and knows where its hospital went.
			c.caller.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
			if got := c.read("b1", "/v1/hospitals/h002/orders/o1"); got.status != http.StatusTemporaryRedirect {
				t.Errorf("the moved hospital's old cell said %v", got)
			}
			c.wantEachPerformedOnce()
			c.wantCovered("the open incidents", []byte(c.mustRun("incidents", "--json")), old.Incidents)
			must(t, c.Crashed())
		})
	}
}

// wantNothingLeftToApply shows that the conversion has given the cells the newest library, and their doors' agreed text.
func (c *cell) wantNothingLeftToApply() {
	c.t.Helper()
	c.says(c.deployment.Dir, true, "cell b is at rules 0, library 3, the newest", "upgrade", "--why", "it has opened")
	c.mustRun("settings")
}

// The daily limit of d0005 is 4. Ann has had that in both hospitals, and only an incident shows that Ian has.
func (c *cell) checkNewOrdersAfterUpgrade(old oldAnswers) {
	for i, want := range []struct{ hospital, patient, reason string }{
		{"h001", "ann", "dose_limit"}, {"h002", "ann", "dose_limit"}, {"h001", "ian", "dose_limit"}, {"h002", "p0", ""},
	} {
		order := newOrder(fmt.Sprint("new", i), want.patient, "d0005", 1)
		order.Hospital, order.OrderedAt = want.hospital, time.Now().Add(old.lead).UTC().Format(time.RFC3339)
		if got := c.caller.place("a5", order); got.status != http.StatusOK || got.record().Reason != want.reason {
			c.t.Errorf("a new order got %v, want the reason %q", got, want.reason)
		}
	}
}

func (c *cell) wantEachPerformedOnce() {
	for _, system := range c.deployment.Systems {
		log, err := os.ReadFile(system.ActionLog())
		must(c.t, err)
		seen := map[history.Request]bool{}
		for line := range strings.Lines(string(log)) {
			var action struct{ Request history.Request }
			must(c.t, json.Unmarshal([]byte(line), &action))
			order := history.Request{Hospital: action.Request.Hospital, OrderID: action.Request.OrderID}
			if order.OrderID != "" && seen[order] {
				c.t.Errorf("%s acted twice: %s", system.Name, line)
			}
			seen[order] = true
		}
	}
}

func TestACellThatWasNotStoppedCleanlyIsRefusedWithTheWayOut(t *testing.T) {
	for release, format := range map[string]string{"11": "format 11,", "12-library-2": "format 12,"} {
		t.Run(release, func(t *testing.T) {
			c, _ := openOldCells(t, release)
			// b1 and b2 missed the last checkpoint. With such a disk b3 has too, as if the cell had been killed.
			b3 := c.member("b3").Data
			for _, folder := range []string{"log", "state"} {
				must(t, os.RemoveAll(filepath.Join(b3, folder)))
				must(t, os.CopyFS(filepath.Join(b3, folder), os.DirFS(filepath.Join(c.member("b2").Data, folder))))
			}
			c.restart("b1", "b2", "b3", "b4", "b5")
			c.awaitRefusalToConvert(format, "b1", "b2", "b3")
		})
	}
}

func (c *cell) awaitRefusalToConvert(format string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		eventually(c.t, func() error {
			if log := c.log(name); c.PID(name) != 0 || !strings.Contains(log, "can't be upgraded") || !strings.Contains(log, "on the previous build") {
				return fmt.Errorf("%s has not refused: %s", name, log)
			}
			return nil
		})
		if label, _ := os.ReadFile(filepath.Join(c.member(name).Data, "label")); !strings.HasPrefix(string(label), format) {
			c.t.Errorf("%s is now labelled %q", name, label)
		}
	}
}

func TestADamagedOldDiskIsGivenUpOnlyIfItsCellCanDoWithoutIt(t *testing.T) {
	c, old := openOldCells(t, "12-library-2")
	// b1 and b2 missed the last checkpoint, so their cell needs b3.
	for _, name := range []string{"a1", "b3"} {
		must(t, os.Truncate(filepath.Join(c.member(name).Data, "state", "records-0000000000000001.items"), 10))
	}
	must(t, c.StartAll())
	c.awaitRefusalToConvert("format 12,", "b3")
	c.awaitOldOrder(old.Orders[0].ID, client.Dispensed)
	if _, err := os.Stat(filepath.Join(c.member("a1").Data, "damaged", "state")); err != nil {
		t.Errorf("the damaged disk was not kept: %v", err)
	}
}

func TestTheCheckListsAllThatWouldBeRefusedAtOnce(t *testing.T) {
	c, _ := openOldCells(t, "12-library-2")
	dir := c.deployment.Dir
	c.says(dir, true, "a1: its disk converts from format 12 to 14", "upgrade", "--check")

	text, err := os.ReadFile(c.deployment.File())
	must(t, err)
	text = regexp.MustCompile(`(?m)^ordering = .*`).ReplaceAll(text, []byte(`ordering = "any"`))
	for _, system := range []string{"billing", "register"} {
		must(t, os.WriteFile(filepath.Join(dir, system+".toml"), []byte("no_such_key = 1\n"), 0o600))
		text = regexp.MustCompile(`(?m)^name = "`+system+`"$`).ReplaceAll(text, []byte("$0\nmapping = \""+system+".toml\""))
	}
	must(t, os.WriteFile(c.deployment.File(), text, 0o600))
	must(t, os.WriteFile(filepath.Join(c.member("b4").Data, "DAMAGED"), nil, 0o600))
	for _, problem := range []string{`ordering: "any"`, "billing.toml", "register.toml", "b4/DAMAGED"} {
		c.says(dir, false, problem, "upgrade", "--check")
	}
}

func TestTheCheckNamesASystemThatWouldLoseItsAbilities(t *testing.T) {
	c, _ := openOldCells(t, "12-library-2")
	text, err := os.ReadFile(c.deployment.File())
	must(t, err)
	text = regexp.MustCompile(`(?m)^name = "billing"$`).ReplaceAll(text, []byte("$0\nreal = true"))
	must(t, os.WriteFile(c.deployment.File(), text, 0o600))
	c.says(c.deployment.Dir, false, "system billing is real, so its stand-in's abilities are not used", "upgrade", "--check")
}

func TestTheCheckAsksARunningCellWhetherItCanStopCleanly(t *testing.T) {
	c := startCell(t)
	c.says(c.deployment.Dir, true, "refuses nothing", "upgrade", "--check")
	c.loseEveryDisk()
	c.awaitStatus("halted: fenced")
	c.says(c.deployment.Dir, false, "cell a is fenced", "upgrade", "--check")
}
