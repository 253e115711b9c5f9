package standin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/systems"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

func specOf(name string) *config.System {
	settings := config.DefaultStandin(pharmacy.Definition, 1)
	return &config.System{Name: name, Ordered: true, Settle: true, Standin: &settings}
}

func modelOf(spec *config.System) outside.Model {
	return systems.Models[spec.Name](spec.Standin.Settings)
}

// start makes a model from whatever the log already holds.
func start(t testing.TB, spec *config.System, log *MemoryLog) *Model {
	t.Helper()
	m := NewModel(spec, modelOf(spec), log, func() string { return fmt.Sprint("r", len(*log)) })
	for offset, action := range *log {
		if err := m.Restore(action, int64(offset)); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

func requestText(orderID, drug string, quantity int) string {
	return fmt.Sprintf(`{"hospital":"h1","order_id":%q,"cabinet":"c1","drug":%q,"quantity":%d}`, orderID, drug, quantity)
}

func callFor(m *Model, id, drug string, quantity int) Call {
	call, err := m.ParseCall(id, []byte(requestText("o-"+id, drug, quantity)))
	if err != nil {
		panic(err)
	}
	return call
}

func wantReply(t *testing.T, m *Model, call Call, want string) {
	t.Helper()
	plan, accepted := m.Arrive(call)
	if !accepted {
		t.Fatalf("call %s was ignored", call.ID)
	}
	if got := string(m.Perform(call, plan, 1).Reply); got != want {
		t.Errorf("%s\n got %s\nwant %s", call.text, got, want)
	}
}

func wantSettled(t *testing.T, m *Model, id, want string) {
	t.Helper()
	answer, underway, err := m.Settle(id)
	if got := string(answer.appendTo(nil)); got != want || underway || err != nil {
		t.Errorf("settling %s gave %s, %v, %v; want %s", id, got, underway, err, want)
	}
}

func TestFormularyFollowsTheContract(t *testing.T) {
	const unknown = `"listed":false,"max_daily":0,"interacts":[],"controlled":false,"price_cents":0`
	for drug, want := range map[string]string{
		"d0000": `"listed":true,"max_daily":4,"interacts":[],"controlled":false,"price_cents":0`,
		"d0013": `"listed":true,"max_daily":16,"interacts":[],"controlled":true,"price_cents":113`,
		"d0030": `"listed":true,"max_daily":4,"interacts":["d0031"],"controlled":false,"price_cents":130`,
		"d0031": `"listed":true,"max_daily":8,"interacts":["d0030"],"controlled":false,"price_cents":131`,
		"d0199": `"listed":false,"max_daily":20,"interacts":[],"controlled":false,"price_cents":299`,
		"d2000": unknown, "d+001": unknown, "d1": unknown, "aspirin": unknown,
	} {
		m := start(t, specOf("formulary"), &MemoryLog{})
		wantReply(t, m, callFor(m, "a", drug, 1), `{"ref":"r0",`+want+`}`)
	}
}

func TestCabinetReleasesADuplicateAgainUntilItRunsOut(t *testing.T) {
	spec, log := specOf("cabinet"), &MemoryLog{}
	spec.Standin.Settings["stock"] = 5
	m := start(t, spec, log)
	wantReply(t, m, callFor(m, "a", "d0001", 2), `{"ref":"r0","released":true,"remaining":3}`)
	wantReply(t, m, callFor(m, "a", "d0001", 2), `{"ref":"r1","released":true,"remaining":1}`)
	m = start(t, spec, log)
	wantReply(t, m, callFor(m, "b", "d0001", 2), `{"ref":"r2","released":false,"remaining":1}`)
	wantReply(t, m, callFor(m, "c", "d0002", 5), `{"ref":"r3","released":true,"remaining":0}`)
}

func TestRegisterNumbersEachBinAcrossARestart(t *testing.T) {
	log := &MemoryLog{}
	m := start(t, specOf("register"), log)
	wantReply(t, m, callFor(m, "a", "d0003", 1), `{"ref":"r0","entry":1}`)
	m = start(t, specOf("register"), log)
	wantReply(t, m, callFor(m, "b", "d0013", 1), `{"ref":"r1","entry":1}`)
	wantReply(t, m, callFor(m, "c", "d0003", 1), `{"ref":"r2","entry":2}`)
}

func TestSettlingHoldsAcrossARestart(t *testing.T) {
	log := &MemoryLog{}
	m := start(t, specOf("billing"), log)
	wantReply(t, m, callFor(m, "done", "d0001", 1), `{"ref":"r0"}`)
	wantSettled(t, m, "late", `{"call":"late","void":true}`)
	m.Arrive(callFor(m, "lost", "d0001", 1))
	if _, underway, _ := m.Settle("lost"); !underway {
		t.Error("a call that had arrived was settled before it was performed")
	}

	m = start(t, specOf("billing"), log)
	wantSettled(t, m, "done", `{"call":"done","reply":{"ref":"r0"}}`)
	wantSettled(t, m, "lost", `{"call":"lost","void":true}`)
	wantSettled(t, m, "late", `{"call":"late","void":true}`)
	if _, accepted := m.Arrive(callFor(m, "late", "d0001", 1)); accepted {
		t.Error("a void call was accepted")
	}
	want := `{"call":"late","void":true}{"call":"lost","void":true}{"call":"late","ignored":true}`
	var got []byte
	for _, action := range (*log)[1:] {
		got = appendAction(got, action)
	}
	if string(got) != want {
		t.Errorf("the log ends in %s, want %s", got, want)
	}
}

func TestSettlingNeedsTheAbility(t *testing.T) {
	spec := specOf("billing")
	spec.Settle = false
	if _, _, err := start(t, spec, &MemoryLog{}).Settle("a"); !errors.Is(err, ErrCannotSettle) {
		t.Errorf("got %v", err)
	}
}

func TestIndexIsNotFooledByAnEqualHash(t *testing.T) {
	log, x := &MemoryLog{}, newIndex()
	x.hash = func(string) uint64 { return 7 }
	x.add("a", log.Append(outside.Action{Call: "a"}))
	if _, found, _ := x.find("b", log); found {
		t.Error("found a call that was never performed")
	}
	x.add("b", log.Append(outside.Action{Call: "b"}))
	if action, found, _ := x.find("b", log); !found || action.Call != "b" {
		t.Errorf("found %+v", action)
	}
}

func TestIndexFindsTheLatestActionAsItGrows(t *testing.T) {
	log, x, latest := &MemoryLog{}, newIndex(), map[string]int64{}
	random := rand.New(rand.NewPCG(1, 2))
	for at := range int64(50_000) {
		id := fmt.Sprint(random.IntN(30_000))
		if at%97 == 0 {
			if action, found, _ := x.find(id, log); found != (latest[id] > 0) || action.AtUS != latest[id] {
				t.Fatalf("for %s it found %+v, want the action at %d", id, action, latest[id])
			}
		}
		latest[id] = at + 1
		x.add(id, log.Append(outside.Action{Call: id, AtUS: at + 1}))
	}
}

// Runs of different builds are compared on one trace, so these numbers must never change.
func TestASeedsLatenciesAndTheLogsLinesAreFixed(t *testing.T) {
	for _, c := range []struct {
		system, reply string
		plan          Plan
	}{
		{"cabinet", `{"ref":"r0","released":true,"remaining":99999},"at_us":1234,"latency_ms":70.558`, Plan{Latency: 70558000}},
		{"billing", `{"ref":"r0"},"at_us":1234,"latency_ms":60.635`, Plan{PerformAfter: 33643000, Latency: 60635000}},
	} {
		spec := specOf(c.system)
		spec.Ordered = c.plan.PerformAfter == 0
		m := start(t, spec, &MemoryLog{})
		call := callFor(m, "a", "d0001", 1)
		plan, _ := m.Arrive(call)
		line := string(appendAction(nil, m.Perform(call, plan, 1234)))
		if plan != c.plan || line != `{"call":"a","request":`+requestText("o-a", "d0001", 1)+`,"reply":`+c.reply+`}` {
			t.Errorf("%s planned %+v, and logged %s", c.system, plan, line)
		}
	}
}

func TestPlansAreSeededByTheOrderAndSpreadAsConfigured(t *testing.T) {
	spec := specOf("cabinet")
	spec.Ordered, spec.Standin.SlowShare, spec.Standin.LostReplyShare = false, 0.1, 0.2
	m := start(t, spec, &MemoryLog{})
	var latencies []time.Duration
	var slow, lost int
	for i := range 10_000 {
		call := callFor(m, fmt.Sprint(i), "d0001", 1)
		plan, _ := m.Arrive(call)
		call = callFor(m, fmt.Sprint(i), "d0002", 1)
		call.ID = "another"
		if again, _ := m.Arrive(call); again != plan || plan.PerformAfter > plan.Latency {
			t.Fatalf("one order got %+v and %+v", plan, again)
		}
		if plan.LoseReply {
			lost++
		}
		if plan.Latency == 2*time.Second {
			slow++
		} else {
			latencies = append(latencies, plan.Latency)
		}
	}
	slices.Sort(latencies)
	least, median, most := latencies[0].Milliseconds(), latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)-1].Milliseconds()
	if least != 20 || median < 105 || median > 115 || most != 199 || slow < 900 || slow > 1100 || lost < 1850 || lost > 2150 {
		t.Errorf("latencies %d, %d, %d ms; %d slow, %d lost", least, median, most, slow, lost)
	}
}
