// Package enginetest drives an engine with the pharmacy's rules, one entry at a
// time, so that a test can read like the scenario it checks.
package enginetest

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// The settings of a Cell, unless a test edits them.
const (
	Deadline  = 30 * time.Second
	Retention = 7 * 24 * time.Hour
	CallTicks = 3
)

// CallsUntil is the Deadline less its allowance for lag.
const CallsUntil = Deadline - engine.LagMS*time.Millisecond

// Disk is an engine.Disk in memory.
type Disk map[string][]byte

// Get implements engine.Disk.
func (d Disk) Get(key string) ([]byte, error) { return d[key], nil }

// Next implements engine.Disk.
func (d Disk) Next(after string) (next string, err error) {
	for key := range d {
		if key > after && (next == "" || key < next) {
			next = key
		}
	}
	return next, nil
}

// Archive implements engine.Disk. Its files are the keys that begin with archive.MemoryPrefix.
func (d Disk) Archive() *archive.Version { return d.openArchive().Version() }

// openArchive gives a small test many segments, and a large one not too many.
func (d Disk) openArchive() *archive.InMemory {
	return archive.OpenInMemory(archive.Memory(d), 1+len(d))
}

// Held lists the keys, and the archive's files of items.
func (d Disk) Held() (held []string) {
	for key := range d {
		if name, archived := strings.CutPrefix(key, archive.MemoryPrefix); !archived || archive.IsFile(name) {
			held = append(held, key)
		}
	}
	return held
}

// Write puts a checkpoint's writes on the disk.
func (d Disk) Write(writes []engine.Write) {
	writes, batches := table.SplitWrites(writes)
	d.openArchive().Commit(batches)
	for _, write := range writes {
		if d[write.Key] = write.Value; write.Value == nil {
			delete(d, write.Key)
		}
	}
}

// Cell is an engine and its log. Every entry also goes to a second engine, just
// restored from the first one's last Save, and the two must then save the same
// bytes. So each scenario also checks a restart at each of its steps.
type Cell struct {
	*engine.Engine
	Disk Disk
	// Now is the true time, and MonotonicError how far every machine's uptime is ahead of it.
	Now            time.Time
	MonotonicError time.Duration
	// Machines are in the order of the replicas' ids.
	Machines [5]Machine
	// Stamps has each entry carry Now as the leader's clock.
	Stamps bool
	// Uncommitted and Thawed go into each entry, as its Undated and Thawed.
	Uncommitted uint64
	Thawed      bool
	// Leftovers are those of the last proposal.
	Leftovers engine.Leftovers

	t     testing.TB
	name  string
	saved []byte
}

// A Machine's two clocks are both ahead by Error. No tick carries them while it is Down.
type Machine struct {
	Boot  uint64
	Error time.Duration
	Down  bool
	// Delay is how long its link to the leader takes each way. Its clocks are read that much too low.
	Delay time.Duration
}

// New returns a cell in which each system has an open epoch, with both abilities.
func New(t testing.TB, edits ...func(*wire.Settings)) *Cell {
	t.Helper()
	return NewIn(t, "a", nil, edits...)
}

// NewIn is New for the named cell of a deployment with that placement.
func NewIn(t testing.TB, name string, founding *wire.Placement, edits ...func(*wire.Settings)) *Cell {
	t.Helper()
	settings := &wire.Settings{
		WindowMs: (24 * time.Hour).Milliseconds(), AheadMs: (5 * time.Minute).Milliseconds(),
		DeadlineMs: Deadline.Milliseconds(), RetentionMs: Retention.Milliseconds(), MaxInFlight: 1000, CallTicks: CallTicks,
	}
	for _, edit := range edits {
		edit(settings)
	}
	c := &Cell{t: t, name: name, Disk: Disk{}, Now: time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)}
	c.Engine = c.restore()
	version := &wire.CellVersion{Library: wire.NewestLibrary}
	c.commit(&wire.Entry{Settings: settings, FirstVersion: version, Placement: founding, TickMs: 1, Clocks: Readings(c.Now.UnixMilli())})
	for _, system := range engine.Systems(pharmacytest.Rules) {
		c.Open(system, Ordered|Settle)
	}
	return c
}

// RestoreAsBackup fences the cell as the command restore does.
func (c *Cell) RestoreAsBackup() {
	c.FenceAsRestored()
	saved, writes := c.Save()
	c.saved = saved
	c.Disk.Write(writes)
	c.Saved()
}

func (c *Cell) restore() *engine.Engine {
	restored, err := engine.Restore(c.name, pharmacytest.Rules, c.Disk, c.saved)
	if err != nil {
		c.t.Fatal(err)
	}
	return restored
}

// Commit applies an entry with one command.
func (c *Cell) Commit(command *wire.Command) engine.Receipt {
	c.t.Helper()
	return c.CommitSections(wire.SectionsOf(command))
}

// CommitSections applies an entry with one proposal, and returns the last receipt.
func (c *Cell) CommitSections(sections []*wire.Section) engine.Receipt {
	c.t.Helper()
	return c.commit(&wire.Entry{Proposals: []*wire.Proposal{{Sections: sections}}})
}

// Found applies an entry that brings a placement.
func (c *Cell) Found(founding *wire.Placement) {
	c.t.Helper()
	c.commit(&wire.Entry{Placement: founding})
}

// Readings are those of five right machines at that time.
func Readings(nowMS int64) []*wire.ClockReading {
	return slices.Repeat([]*wire.ClockReading{{WallMs: nowMS, UptimeMs: nowMS}}, 5)
}

// Tick applies an entry that moves the time on.
func (c *Cell) Tick(by time.Duration) {
	c.t.Helper()
	c.TickWith(by, make(Clocks, 5))
}

// Clocks says how far each replica's wall clock is ahead of Now. Those that it leaves
// out are not heard.
type Clocks []time.Duration

// TickWith is Tick with wall clocks that may be wrong.
func (c *Cell) TickWith(by time.Duration, clocks Clocks) {
	c.t.Helper()
	c.commit(c.tickBy(by, clocks))
}

func (c *Cell) tickBy(by time.Duration, clocks Clocks) *wire.Entry {
	c.Now = c.Now.Add(by)
	entry := &wire.Entry{TickMs: 1}
	for i, ahead := range clocks {
		machine, reading := c.Machines[i], &wire.ClockReading{}
		if said := c.Now.Add(machine.Error - machine.Delay); !machine.Down {
			reading = &wire.ClockReading{
				WallMs: said.Add(ahead).UnixMilli(), Boot: machine.Boot, UptimeMs: said.Add(c.MonotonicError).UnixMilli(), DoubtMs: 2 * machine.Delay.Milliseconds(),
			}
		}
		entry.Clocks = append(entry.Clocks, reading)
	}
	return entry
}

// Lag makes so many ticks that take no time, and bring no timeout nearer.
func (c *Cell) Lag(ticks int) {
	c.t.Helper()
	for range ticks {
		entry := c.tickBy(0, make(Clocks, 5))
		entry.Lagging = true
		c.commit(entry)
	}
}

// FillDisks makes a tick that says that too few replicas have room. The next ordinary one ends that.
func (c *Cell) FillDisks() {
	c.t.Helper()
	entry := c.tickBy(0, make(Clocks, 5))
	entry.DisksFull = true
	c.commit(entry)
}

// Outage lets time pass in which every machine reboots, and then ticks.
func (c *Cell) Outage(length time.Duration, clocks Clocks) {
	c.t.Helper()
	for i := range c.Machines {
		c.Machines[i].Boot++
	}
	c.TickWith(length, clocks)
}

// TimeOut ticks for as long as a call may go unanswered.
func (c *Cell) TimeOut() {
	c.t.Helper()
	for range CallTicks {
		c.Tick(100 * time.Millisecond)
	}
}

func (c *Cell) commit(entry *wire.Entry) engine.Receipt {
	c.t.Helper()
	if c.Stamps {
		entry.StampUs = c.Now.UnixMicro()
	}
	entry.Undated, entry.Thawed = c.Uncommitted, c.Thawed
	restarted := c.restore()
	receipt, otherReceipt := c.apply(c.Engine, entry), c.apply(restarted, entry)
	saved, writes := c.Save()
	otherSaved, otherWrites := restarted.Save()
	if !bytes.Equal(saved, otherSaved) || !slices.EqualFunc(writes, otherWrites, sameWrite) || !reflect.DeepEqual(receipt, otherReceipt) {
		c.t.Fatalf("a restored engine went another way on the entry %v", entry)
	}
	c.Keep(saved, writes)
	return receipt
}

// Keep is given what Save returns. A test calls it once it has changed the engine by other means than an entry.
func (c *Cell) Keep(saved []byte, writes []engine.Write) {
	c.saved = saved
	c.Disk.Write(writes)
	c.Saved()
}

func sameWrite(a, b engine.Write) bool {
	return a.Key == b.Key && reflect.DeepEqual(a.Value, b.Value) && a.Batch.Equal(b.Batch)
}

// apply gives the engine a copy of the entry, as a log would.
func (c *Cell) apply(e *engine.Engine, original *wire.Entry) (receipt engine.Receipt) {
	data := wire.EncodeEntry(original)
	entry, err := wire.DecodeEntry(data)
	if err != nil {
		c.t.Fatal(err)
	}
	defer clear(data) // The engine must not point into it.
	e.Begin(entry)
	e.HashEntry(data)
	for _, proposal := range entry.Proposals {
		c.Leftovers = e.ApplySections(proposal.Sections, func(r engine.Receipt) { receipt = r })
		for i := range c.Leftovers.Unplaced {
			c.Leftovers.Unplaced[i].Shim = strings.Clone(c.Leftovers.Unplaced[i].Shim)
		}
	}
	e.End()
	e.Verify()
	if err := e.Err(); err != nil {
		c.t.Fatal(err)
	}
	return receipt
}

// Page returns the next page of a move, as of now.
func (c *Cell) Page(tenant string, after uint64) *wire.Page {
	return c.View(c.Disk).Fill(c.BlankPage(tenant, after, nil, 0, nil))
}

// Export returns the records after that slot, as of now.
func (c *Cell) Export(after uint64) engine.Export { return c.View(c.Disk).Export(after) }

// CallRoll applies the first entry of a leader that waits for those witnesses.
func (c *Cell) CallRoll(witnesses ...string) {
	c.t.Helper()
	c.commit(&wire.Entry{Stretch: c.Lineage().Stretch + 1, RollCall: witnesses})
}

// Resume returns cell a as it starts from a saved state and its disk, at that time.
func Resume(t testing.TB, now time.Time, saved []byte, disk Disk) *Cell {
	c := &Cell{Disk: disk, Now: now, t: t, name: "a", saved: saved}
	c.Engine = c.restore()
	return c
}

// Backup returns a cell that starts from this one's disk as it is now.
func (c *Cell) Backup() *Cell {
	backup := *c
	backup.Disk = maps.Clone(c.Disk)
	backup.Engine = backup.restore()
	return &backup
}
