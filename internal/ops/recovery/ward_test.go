package recovery_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

// A ward is one real engine, and outside systems that keep action logs. The operator's commands
// run against it.
type ward struct {
	*et.Cell
	t    *testing.T
	logs map[string][]string
	// lead is how far the systems' clocks are ahead.
	lead time.Duration
	// beforePage, if set, is called before each page of attempts, and beforeStep before each
	// step of a replay, which it may make fail.
	beforePage func()
	beforeStep func(*wire.ReplayStep) error
	submitted  int
	mutex      sync.Mutex
}

func newWard(t *testing.T, edits ...func(*wire.Settings)) *ward {
	w := &ward{Cell: et.New(t, edits...), t: t, logs: map[string][]string{}}
	w.Stamps = true
	return w
}

func deferBilling(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 10_000 }

func (w *ward) takeBillingAway() {
	w.Close("billing")
	for range 5 {
		w.Tick(100 * time.Millisecond)
	}
}

// perform has a system perform the calls that it has been sent, and returns their replies by call.
func (w *ward) perform(system, reply string) (replies [][2]string) {
	epoch := w.Epoch(system)
	for _, vote := range epoch.Stream() {
		body := fmt.Sprintf(`{"ref":"%s%d",%s`, system, len(w.logs[system]), reply[1:])
		w.logs[system] = append(w.logs[system], fmt.Sprintf(`{"call":%q,"request":%s,"reply":%s,"at_us":%d}`+"\n", vote.Call, vote.Request, body, w.Now.Add(w.lead).UnixMicro()))
		replies = append(replies, [2]string{vote.Call, body})
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: epoch.System, Instance: wire.InstanceID(epoch.Instance), Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(replies))}}})
	return replies
}

func (w *ward) answer(system, reply string) {
	for _, replied := range w.perform(system, reply) {
		w.ReplyTo(replied[0], replied[1])
	}
}

const billed = `{"paid":true}`

// finish answers every call but the formulary's.
func (w *ward) finish() {
	w.answer("cabinet", et.Released)
	w.answer("billing", billed)
	w.answer("register", `{"entry":1}`)
}

// dispense takes an order for one unit of saline all the way.
func (w *ward) dispense(id, patient, listing string) pharmacy.Order {
	order := w.Order(id, patient, "saline")
	w.Offer(order)
	w.answer("formulary", listing)
	w.finish()
	return order
}

// restore puts a backup in the cell's place, brings its time up to date, and has a witness fence it.
func (w *ward) restore(backup *et.Cell) {
	lost := w.Now.Sub(backup.Now)
	w.Cell = backup
	w.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Witness: "shim", Point: &wire.Point{Cell: "a", Stretch: 99, Index: 150 + w.ActCount()}}}})
	w.Tick(lost)
}

func (w *ward) newReplay() recovery.Replay {
	r := recovery.Replay{App: pharmacy.Definition, Cells: replaying{ward: w}, Cell: "a", Logs: map[string][]io.ReaderAt{}, Why: "restored", Say: w.t.Logf, Random: rand.Uint64, Serial: true}
	r.LostAt, r.Despite = longAgo, []string{recovery.DespiteLostAt}
	for system := range w.Systems() {
		r.Logs[system] = file(w.logs[system]...)
		r.Despite = append(r.Despite, system+":pending") // No system has settle.
		if system == "formulary" && w.logs[system] == nil {
			r.Despite = append(r.Despite, "formulary:empty")
		}
	}
	return r
}

// longAgo is a time of loss that leaves no horizon to wait for.
var longAgo = time.Unix(1, 0)

// markLine is what the system logs when its shim asks it to settle the fence's mark.
func (w *ward) markLine(system string) string {
	return fmt.Sprintf(`{"call":%q,"void":true}`+"\n", callid.Mark("a", w.Mark(), system, 0))
}

func file(lines ...string) []io.ReaderAt {
	return []io.ReaderAt{strings.NewReader(strings.Join(lines, ""))}
}

// unfence runs the command, and has the shims open their epochs again.
func (w *ward) unfence(edits ...func(*recovery.Replay)) {
	w.t.Helper()
	r := w.newReplay()
	for _, edit := range edits {
		edit(&r)
	}
	if err := r.Run(w.t.Context()); err != nil || w.Halt() != "" {
		w.t.Fatalf("the replay ended with %v, and the halt is %q", err, w.Halt())
	}
	for system := range w.Systems() {
		w.Open(system, et.Ordered|et.Settle)
	}
}

func (w *ward) reconcile(system string) operator.Tally {
	w.t.Helper()
	r := operator.Reconciliation{App: pharmacy.Definition, System: system, Log: strings.NewReader(strings.Join(w.logs[system], "")), Cells: []string{"a"}}
	tally, err := r.Run(w.t.Context(), reconciling{ward: w})
	if err != nil {
		w.t.Fatal(err)
	}
	return tally
}

// wantCounted checks how many doses count for the patient, and how many incidents are open.
func (w *ward) wantCounted(patient string, doses, incidents int) {
	w.t.Helper()
	if chart := w.Doses(patient, w.LastPosition()); chart == nil || len(chart.Doses) != doses || w.OpenIncidents() != incidents {
		w.t.Fatalf("%s has the doses %+v, want %d; the incidents are %v, want %d", patient, chart, doses, w.Incidents(), incidents)
	}
}

func (w *ward) list(system string, after uint64, parked string) (page onceclient.CallAttempts, err error) {
	return w.listBy(func() *record.Listing { return record.BeginListing(w.Engine, system, after, parked) })
}

func (w *ward) listBy(begin func() *record.Listing) (page onceclient.CallAttempts, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.beforePage != nil {
		w.beforePage()
	}
	listing := begin()
	err = listing.Fill(pharmacy.Definition, w.View(w.Disk), func(string) bool { return true })
	encoded, _ := json.Marshal(listing) // An error shows below.
	return page, errors.Join(err, json.Unmarshal(encoded, &page))
}

func (w *ward) command(command *wire.Command) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if receipt := w.Commit(command); receipt.Refusal != engine.Accepted {
		return fmt.Errorf("refusal %d: %s", receipt.Refusal, receipt.Why)
	}
	return nil
}

// replaying is recovery.ReplayCells. Nothing moves, so it lacks the steps of a move.
type replaying struct {
	mover.Cells
	ward *ward
}

func (replaying) Names() []string { return []string{"a"} }

func (r replaying) Pause(_ context.Context, d time.Duration) error {
	r.ward.Tick(d)
	return nil
}

func (r replaying) Standing(_ context.Context, _, hospital string) (*wire.Standing, error) {
	standing := &wire.Standing{}
	return standing, standing.UnmarshalVT(r.ward.Standing(hospital))
}

func (r replaying) Tenancies(context.Context, string) (*wire.Tenancies, error) {
	tenancies := &wire.Tenancies{}
	return tenancies, tenancies.UnmarshalVT(r.ward.Tenancies())
}

func (r replaying) Attempts(_ context.Context, _, system string, after uint64, parked string) (onceclient.CallAttempts, error) {
	return r.ward.list(system, after, parked)
}

func (r replaying) Replay(_ context.Context, _ string, step *wire.ReplayStep) error {
	if r.ward.beforeStep != nil {
		if err := r.ward.beforeStep(step); err != nil {
			return err
		}
	}
	command := &wire.Command{Kind: &wire.Command_Replay{Replay: step}}
	return errors.Join(r.ward.command(command), r.ward.command(command)) // Any step may be resent.
}

func (r replaying) Act(_ context.Context, _ string, act *wire.Act) error {
	return r.ward.command(&wire.Command{Kind: &wire.Command_Act{Act: act}})
}

func (replaying) Acts(context.Context, string) ([]*wire.Act, error) { return nil, nil }

// reconciling is operator.Service for a cell that has no call in doubt.
type reconciling struct {
	operator.Service
	ward *ward
}

func (reconciling) CellsDeployed() []string { return nil }

func (reconciling) Homes(context.Context, string) (func(string) string, error) {
	return func(string) string { return "a" }, nil
}

func (reconciling) Doubts(context.Context, string) ([]onceclient.Doubt, error) { return nil, nil }

func (reconciling) Incidents(context.Context, bool) ([]onceclient.Incident, error) { return nil, nil }

func (r reconciling) CallAttempts(_ context.Context, _, system string, after uint64) (onceclient.CallAttempts, error) {
	return r.ward.list(system, after, "")
}

func (r reconciling) NarrowAttempts(_ context.Context, _, label string, after uint64, parked string, others []string) (onceclient.CallAttempts, error) {
	return r.ward.listBy(func() *record.Listing { return record.BeginNarrowListing(r.ward.Engine, label, after, parked, others) })
}

func (r reconciling) ParkedAttempts(_ context.Context, _, system, parked string) (onceclient.CallAttempts, error) {
	return r.ward.list(system, 0, parked)
}

func (r reconciling) SubmitEvidence(_ context.Context, _, _ string, e onceclient.Evidence) error {
	evidence := &wire.Evidence{Call: e.Call, Void: e.Void, Request: e.Request, AtUs: e.AtUS, LastAtUs: e.LastAtUS, By: "olga"}
	for _, reply := range e.Replies {
		evidence.Replies = append(evidence.Replies, reply)
	}
	r.ward.mutex.Lock()
	r.ward.submitted++
	r.ward.mutex.Unlock()
	return r.ward.command(&wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}})
}
