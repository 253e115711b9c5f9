package mover_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

var replies = map[string]string{
	"formulary": `{"listed":true,"max_daily":1000,"interacts":[],"controlled":true,"price_cents":150}`,
	"cabinet":   et.Released,
	"billing":   et.Done,
	"register":  `{"ref":"r","entry":1}`,
}

// A busyDeployment has outside systems that keep logs, and a mover that dies when it has no steps left.
type busyDeployment struct {
	deployment
	random    *rand.Rand
	stepsLeft int
	backups   map[string]*et.Cell
	logs      map[string]string
	released  []string
	// wholeSince is what tryUnfence attests.
	wholeSince time.Time
	// seenMoves is the highest count that any owner has shown.
	seenMoves uint64
}

func (d *busyDeployment) Step(ctx context.Context, cell, hospital string, step *wire.MoveStep) error {
	if d.stepsLeft--; d.stepsLeft < 0 {
		return context.Canceled
	}
	return d.deployment.Step(ctx, cell, hospital, step)
}

func (d *busyDeployment) Page(_ context.Context, cell, hospital string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) (*wire.Page, error) {
	c := d.byName[cell]
	if page := c.View(c.Disk).Fill(c.BlankPage(hospital, after, sweptAfter, parkedAfter, eventsAfter)); page != nil {
		return page, nil
	}
	return nil, mover.ErrOutOfStep
}

func (d *busyDeployment) Pause(context.Context, time.Duration) error {
	if d.stepsLeft--; d.stepsLeft < 0 {
		return context.Canceled
	}
	d.work(100)
	return nil
}

func (d *busyDeployment) mover(steps int) mover.Mover {
	d.stepsLeft = steps
	return mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: et.Hospital, Say: func(string, ...any) {}, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
}

// work lets each system answer each cell with that chance in a hundred, and then ticks.
func (d *busyDeployment) work(chance int) {
	for _, name := range d.Names() {
		for _, system := range []string{"register", "billing", "cabinet", "formulary"} {
			if d.random.IntN(100) < chance {
				d.answer(d.byName[name], system)
			}
		}
		d.byName[name].Tick(time.Millisecond)
	}
}

func (d *busyDeployment) answer(c *et.Cell, system string) {
	epoch := c.Epoch(system)
	if len(epoch.Stream()) == 0 {
		return
	}
	epoch = proto.CloneOf(epoch)
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: system, Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream())), Window: epoch.Window,
	}}})
	for _, vote := range epoch.Stream() {
		_, id, _ := callid.Parse(vote.Call)
		d.t.Logf("  %s sends %s with %d bytes", c.Cell(), vote.Call, len(vote.Request))
		if len(vote.Request) == 0 {
			c.ReplyTo(vote.Call, et.Void) // Each call that was performed has had its reply.
			continue
		}
		if system != "formulary" && d.performed(id, system) {
			d.t.Fatalf("%s is the second call of its order to that system", vote.Call)
		}
		if system == "cabinet" {
			d.released = append(d.released, id)
		}
		d.logs[system] += fmt.Sprintf(`{"call":%q,"request":%s,"reply":%s,"at_us":%d}`+"\n", vote.Call, vote.Request, replies[system], c.Now.UnixMicro())
		c.ReplyTo(vote.Call, replies[system])
	}
}

func (d *busyDeployment) performed(id, system string) bool {
	return strings.Contains(d.logs[system], ":"+id+":")
}

func (d *busyDeployment) Attempts(_ context.Context, cell, system string, after uint64, parked string) (page onceclient.CallAttempts, err error) {
	c := d.byName[cell]
	listing := record.BeginListing(c.Engine, system, after, parked)
	err = listing.Fill(pharmacy.Definition, c.View(c.Disk), func(string) bool { return true })
	encoded, _ := json.Marshal(listing) // An error shows below.
	return page, errors.Join(err, json.Unmarshal(encoded, &page))
}

func (d *busyDeployment) Replay(_ context.Context, cell string, step *wire.ReplayStep) error {
	return d.command(cell, &wire.Command{Kind: &wire.Command_Replay{Replay: step}})
}

func (d *busyDeployment) Act(_ context.Context, cell string, act *wire.Act) error {
	return d.command(cell, &wire.Command{Kind: &wire.Command_Act{Act: act}})
}

func (d *busyDeployment) Acts(_ context.Context, cell string) ([]*wire.Act, error) {
	acts, _, err := engine.DecodeActs(d.byName[cell].ActsAfter(0), 1<<30)
	return acts, err
}

func (d *busyDeployment) command(cell string, command *wire.Command) error {
	if receipt := d.byName[cell].Commit(command); receipt.Refusal != engine.Accepted {
		return fmt.Errorf("refusal %d: %s", receipt.Refusal, receipt.Why)
	}
	return nil
}

// restoreAndReplay restores all of those cells, and then runs unfence for each until it has worked.
func (d *busyDeployment) restoreAndReplay(names ...string) {
	d.t.Logf("%v restored", names)
	for _, name := range d.Names() {
		d.byName[name].Tick(time.Millisecond) // No restore is quicker, and homes.SkipMoves relies on that.
	}
	for _, name := range names {
		c, now := d.backups[name].Backup(), d.byName[name].Now
		d.byName[name] = c
		c.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Witness: "shim", Point: &wire.Point{Cell: name, Stretch: d.random.Uint64(), Index: 1}}}})
		c.Tick(now.Sub(c.Now))
	}
	for tries := 1; len(names) > 0; tries++ {
		name := names[0]
		r := recovery.Replay{App: pharmacy.Definition, Cells: d, Cell: name, Logs: map[string][]io.ReaderAt{}, Say: d.t.Logf, LostAt: longAgo, Random: d.random.Uint64, Serial: true}
		r.Despite = d.idleSigns()
		for system := range replies {
			r.Logs[system] = []io.ReaderAt{strings.NewReader(d.logs[system])}
		}
		d.stepsLeft, names = 100, names[1:]
		if err := r.Run(d.t.Context()); err != nil && tries > 4 {
			d.t.Fatal(err)
		} else if err != nil {
			names = append(names, name)
			continue
		}
		for system := range d.byName[name].Systems() {
			d.byName[name].Open(system, et.Ordered|et.Settle)
		}
	}
}

func (d *busyDeployment) owner() *et.Cell {
	for _, name := range d.Names() {
		if c := d.byName[name]; c.Serves(et.Hospital) == engine.Accepted {
			return c
		}
	}
	return nil
}

// play keeps to the first two cells in half of the runs, so that the hospital often comes back.
func (d *busyDeployment) play(restored []string) {
	used := 2 + d.random.IntN(2)
	for turn := range 50 {
		name := d.Names()[d.random.IntN(used)]
		switch draw := d.random.IntN(40); {
		case draw < 9 && d.owner() != nil:
			c, id := d.owner(), fmt.Sprint("o", turn)
			d.t.Logf("%s is offered to %s: %v", id, c.Cell(), c.Offer(c.Order(id, "ann", "saline")).Refusal)
			d.work(100)
			if d.work(70); d.random.IntN(2) == 0 {
				d.t.Logf("%s is backed up", c.Cell())
				d.backups[c.Cell()] = c.Backup()
			}
		case draw < 11 && d.owner() != nil && len(d.released) > 0:
			c, id := d.owner(), d.released[d.random.IntN(len(d.released))]
			if receipt := c.Offer(c.Order(id, "ann", "saline")); receipt.Refusal == engine.Accepted && receipt.Admission != 0 && c.Lookup(id).Position == 0 {
				d.t.Fatalf("a resend of %s was taken for a new order", id)
			}
		case draw < 13:
			d.work(50)
		case draw < 16:
			d.t.Logf("billing is cut off from %s", name)
			d.byName[name].Close("billing")
		case draw < 17:
			d.reopenBilling(name)
		case draw < 30:
			steps := 1 + d.random.IntN(20)
			d.t.Logf("a move to %s of at most %d steps: %v", name, steps, d.mover(steps).Move(d.t.Context(), name))
		case draw < 32:
			d.t.Logf("a move to %s is undone: %v", name, d.mover(100).Undo(d.t.Context(), name))
		case draw < 35:
			d.t.Logf("%s is backed up", name)
			d.backups[name] = d.byName[name].Backup()
		case slices.Contains(restored, name):
			if other := restored[d.random.IntN(len(restored))]; other != name {
				d.restoreAndReplay(name, other)
			} else {
				d.restoreAndReplay(name)
			}
		}
		d.wantNoDispute()
		if c := d.owner(); c != nil && c.Moves(et.Hospital) < d.seenMoves {
			d.t.Fatalf("cell %s counts %d moves, and clients have seen %d", c.Cell(), c.Moves(et.Hospital), d.seenMoves)
		} else if c != nil {
			d.seenMoves = c.Moves(et.Hospital)
		}
	}
}

// wantNoDispute fails if a roll call would now fence a cell.
func (d deployment) wantNoDispute() {
	d.t.Helper()
	for _, cell := range d.Names() {
		for _, witness := range d.Names() {
			theirs, _ := d.Tenancies(d.t.Context(), witness)
			own, _ := d.Tenancies(d.t.Context(), cell)
			if home := homes.Forgotten(own, theirs); cell != witness && home != nil {
				d.t.Fatalf("cell %s knows of %v, and cell %s has %v", witness, home, cell, own.List)
			}
		}
	}
}

func (d *busyDeployment) reopenBilling(name string) {
	if c := d.byName[name]; !c.Epoch("billing").Open {
		d.t.Logf("billing is back for %s", name)
		c.Open("billing", et.Ordered|et.Settle)
	}
}

// finish lets every order and move end, and checks the owner against the logs.
func (d *busyDeployment) finish() {
	for _, name := range d.Names() {
		d.reopenBilling(name)
	}
	for _, name := range d.Names() {
		_ = d.mover(100).Undo(d.t.Context(), name) // Most have no move to undo.
	}
	for range 50 {
		d.work(100)
	}
	c := d.owner()
	if c == nil {
		d.t.Fatal("no cell serves the hospital")
	}
	d.wantServedBy(c.Cell())
	for _, id := range d.released {
		if c.Want(id, "dispensed"); !d.performed(id, "billing") || !d.performed(id, "register") {
			d.t.Fatalf("%s lacks its bill or its entry in the register", id)
		}
	}
	if doses := c.Doses("ann", c.LastPosition()).Doses; len(doses) != len(d.released) || c.OpenIncidents() > 0 {
		d.t.Fatalf("%v were released. The chart has %+v, and the incidents are %v", d.released, doses, c.Incidents())
	}
}

// wantExported holds the plain exports of all cells against the doses that were released.
func (d *busyDeployment) wantExported(onlyOnce bool) {
	times := map[string]int{}
	for _, name := range d.Names() {
		for page := (engine.Export{Last: 1}); page.Through < page.Last; {
			page = d.byName[name].Export(page.Through)
			for _, encoded := range page.Records {
				record := &wire.Task{}
				if err := record.UnmarshalVT(encoded); err != nil {
					d.t.Fatal(err)
				}
				if record.Result == pharmacy.Dispensed {
					times[record.Id]++
				}
			}
		}
	}
	for _, id := range d.released {
		if times[id] == 0 || onlyOnce && times[id] > 1 {
			d.t.Errorf("%s is exported %d times", id, times[id])
		}
	}
}

func TestOrdersInFlightOrParkedAreDispensedAndBilledOnceThroughMovesAndRestores(t *testing.T) {
	for name, restored := range map[string][]string{"none": nil, "a": {"a"}, "b": {"b"}, "any": {"a", "b", "c"}} {
		// From 35 on, they need the copies that an unfinished move made, or that a replay must not take for its own.
		// In 243 and 289, an order is in flight at a backup, and its hospital then leaves and comes back. The last two have restores back to back.
		for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 35, 50, 79, 82, 114, 164, 236, 243, 289, 903, 1515} {
			t.Run(fmt.Sprint(name, " restored, seed ", seed), func(t *testing.T) {
				ordering := deferBilling
				if seed%4 == 0 {
					ordering = func(s *wire.Settings) { s.Total = true }
				}
				d := &busyDeployment{deployment: deploy(t, ordering), random: rand.New(rand.NewPCG(seed, 0))}
				d.backups, d.logs = map[string]*et.Cell{}, map[string]string{}
				for name, c := range d.byName {
					c.Stamps = true
					d.backups[name] = c.Backup()
				}
				d.play(restored)
				d.finish()
				d.wantExported(restored == nil)
				d.wantSeatsKept()
			})
		}
	}
}

// longAgo is a time of loss that leaves no horizon to wait for.
var longAgo = time.Unix(1, 0)

// idleSigns are the operator's word that each empty log is whole, and each that lacks a pending call.
func (d *busyDeployment) idleSigns() (signs []string) {
	signs = []string{recovery.DespiteLostAt}
	for system := range replies {
		signs = append(signs, system+":pending") // No system has settle.
		if d.logs[system] == "" {
			signs = append(signs, system+":empty")
		}
	}
	return signs
}
