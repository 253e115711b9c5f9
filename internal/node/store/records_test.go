package store_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

var kinds = []archive.Kind{archive.Records, archive.Entries}

func itemIn(kind archive.Kind, slot uint64) archive.Item {
	value := fmt.Appendf(nil, "%d: %x", slot, rand.NewPCG(slot, uint64(kind)).Uint64())
	return archive.Item{Slot: slot, Group: fmt.Sprint(slot % 3), Name: fmt.Sprint(slot), Subject: fmt.Sprint(slot % 7), Rank: slot, Value: value}
}

// A span is the slots that have records: those after expired, up to last.
type span struct{ expired, last uint64 }

// writesFor returns those that lead from what a disk has to that span, in both logs.
func writesFor(stored *archive.Version, to span) (writes []engine.Write) {
	for _, kind := range kinds {
		log := archive.NewLog(stored, kind, func(uint64) {})
		for log.Last() < to.last {
			log.Append(itemIn(kind, log.Last()+1))
		}
		log.Expire(to.expired)
		if batch := log.Save(); batch != nil {
			writes = append(writes, engine.Write{Batch: batch})
		}
	}
	return writes
}

func write(s *store.Store, index uint64, writes []engine.Write) error {
	return s.WriteCheckpoint(s.Generation(), replica.CheckpointWrite{Checkpoint: &wire.Checkpoint{Index: index}, Writes: writes})
}

// advance writes the checkpoint that leads to a span.
func advance(s *store.Store, index uint64, to span) error {
	return write(s, index, writesFor(s.Archive(), to))
}

// holds returns an error unless the disk has just those items, and finds each in every way.
func holds(disk engine.Disk, want span) error {
	for _, kind := range kinds {
		r := disk.Archive().Reader(kind)
		for slot := uint64(1); slot <= want.last+20; slot++ {
			item := itemIn(kind, slot)
			query := archive.Query{Group: item.Group, Before: archive.Place{Rank: slot + 1}, Floor: slot, Limit: 2}
			found := slices.AppendSeq(r.Ranked(query), r.Named(item.Group, item.Name, 0, 0))
			query.Subject = item.Subject
			found = append(found, r.Ranked(query)...)
			if inSlot, ok := r.At(slot); ok {
				found = append(found, inSlot)
			}
			var wanted []archive.Item
			if want.expired < slot && slot <= want.last {
				wanted = []archive.Item{item, item, item, item}
			}
			if r.Err() != nil {
				return r.Err()
			} else if !reflect.DeepEqual(found, wanted) {
				return fmt.Errorf("in %v, slot %d of the %s has %v", want, slot, kind, found)
			}
		}
	}
	return nil
}

// randomSpans begins with an empty one. Now and then, everything expires.
func randomSpans(count int) []span {
	random, spans := rand.New(rand.NewPCG(5, 6)), []span{{}}
	for range count {
		next := spans[len(spans)-1]
		next.last += random.Uint64N(1 << random.IntN(8))
		if next.expired = min(next.last, next.expired+random.Uint64N(20)); random.IntN(15) == 0 {
			next.expired = next.last
		}
		spans = append(spans, next)
	}
	return spans
}

// steady is the span at a checkpoint of a cell that keeps 300 records.
func steady(index uint64) span { return span{max(index*50, 300) - 300, index * 50} }

func (d *disk) runSteadily(first, last uint64) {
	for index := first; index <= last; index++ {
		must(d.t, advance(d.Store, index, steady(index)))
	}
}

func (d *disk) recordSegments() []string {
	paths, err := filepath.Glob(filepath.Join(d.options.Dir, "state", "records-*.items"))
	must(d.t, err)
	return paths
}

func TestRecordsComeBackUntilTheyExpire(t *testing.T) {
	store.ShrinkSegments(t)
	d, spans := newDisk(t), randomSpans(100)
	for i := 1; i < len(spans); i++ {
		if must(t, advance(d.Store, uint64(i), spans[i])); i%9 == 0 {
			d.reopen()
		}
		frozen := d.Freeze()
		must(t, errors.Join(holds(d, spans[i]), holds(frozen, spans[i])))
		frozen.Close()
	}
}

func TestARecordThatIsChangedOrOutOfTurnIsRefused(t *testing.T) {
	at := func(s span) *archive.Version {
		d := newDisk(t)
		must(t, advance(d.Store, 1, s))
		return d.Archive()
	}
	for name, writes := range map[string][]engine.Write{
		"changed":        writesFor(at(span{10, 49}), span{10, 50}),
		"after a gap":    writesFor(at(span{10, 51}), span{10, 52}),
		"brought back":   writesFor(at(span{0, 50}), span{9, 50}),
		"expired unborn": writesFor(at(span{10, 51}), span{51, 51}),
	} {
		d := newDisk(t)
		if must(t, advance(d.Store, 1, span{10, 50})); write(d.Store, 2, writes) == nil {
			t.Errorf("a record was %s", name)
		}
	}
}

func TestASegmentGoesOnceItHasExpiredForEveryScan(t *testing.T) {
	store.ShrinkSegments(t)
	d := newDisk(t)
	d.runSteadily(1, 10)
	usual, frozen := len(d.recordSegments()), d.Freeze()
	d.runSteadily(11, 30)
	must(t, holds(frozen, steady(10)))
	frozen.Close()
	if d.runSteadily(31, 31); len(d.recordSegments()) > usual+1 {
		t.Errorf("there were %d segments, and now there are %d", usual, len(d.recordSegments()))
	}
}

func TestAQuietCellDropsSegmentsThatNeverFilled(t *testing.T) {
	d := newDisk(t)
	d.runSteadily(1, 1)
	first := d.recordSegments()[0]
	if d.runSteadily(2, 14); d.recordSegments()[0] == first {
		t.Error("after twice the retention, the first records are still on the disk")
	}
}

// The power is cut before each operation on a file, and some of what was not synced survives.
func TestAPowerCutLeavesTheRecordsOfAWholeCheckpoint(t *testing.T) {
	store.ShrinkSegments(t)
	type cut struct {
		files   *vfs.MemFS
		written uint64
	}
	var (
		mu      sync.Mutex
		cuts    []cut
		written uint64
	)
	files, random, spans := vfs.NewCrashableMem(), rand.New(rand.NewPCG(7, 8)), randomSpans(40)
	s, _, err := store.OpenStateOn(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if written > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, cut{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), written})
		}
		return nil
	})))
	must(t, err)
	for index := uint64(1); index < uint64(len(spans)); index++ {
		must(t, advance(s, index, spans[index]))
		mu.Lock()
		written = index
		mu.Unlock()
	}
	must(t, s.CloseState())

	for _, cut := range cuts {
		s, index, err := store.OpenStateOn(t, cut.files)
		if err != nil || index < cut.written {
			t.Fatalf("after checkpoint %d, it came back at %d (%v)", cut.written, index, err)
		}
		must(t, holds(s, spans[index]))
		// It goes on differently this time, over whatever the cut left.
		next := span{spans[index].expired, spans[index].last + 40}
		must(t, errors.Join(advance(s, index+1, next), holds(s, next), s.CloseState()))
	}
}

func TestASegmentThatIsNotAsItWasWrittenIsDamage(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	store.ShrinkSegments(t)
	original := newDisk(t)
	original.runSteadily(1, 2)
	older, want := filesIn(t, original.options.Dir), span{0, 120}
	must(t, advance(original.Store, 3, want))
	original.close()
	files := filesIn(t, original.options.Dir)
	sealed, open := "state/"+filepath.Base(original.recordSegments()[0]), "state/"+filepath.Base(original.recordSegments()[1])
	openWith := func(name string, contents []byte) *disk {
		d := closedDisk(t)
		must(t, os.CopyFS(d.options.Dir, os.DirFS(original.options.Dir)))
		if must(t, os.Remove(filepath.Join(d.options.Dir, name))); contents != nil {
			must(t, os.WriteFile(filepath.Join(d.options.Dir, name), contents, 0o600))
		}
		d.reopen()
		return d
	}
	isSetAside := func(d *disk) bool { return d.saved.SetAside && d.saved.Checkpoint == nil }

	if !isSetAside(openWith(open, []byte(older[open]))) {
		t.Error("a disk whose segment is older was not set aside")
	}
	for _, name := range []string{open, sealed, strings.Replace(sealed, ".items", ".index", 1)} {
		whole := []byte(files[name])
		for how, contents := range map[string][]byte{"missing": nil, "a byte short": whole[:len(whole)-1]} {
			if !isSetAside(openWith(name, contents)) {
				t.Errorf("a disk whose %s is %s was not set aside", name, how)
			}
		}
		for at := 0; at < len(whole); at += len(whole) / 8 {
			flipped := bytes.Clone(whole)
			flipped[at] ^= 1
			if d := openWith(name, flipped); !isSetAside(d) && !errors.Is(holds(d, want), replica.ErrDamaged) {
				t.Errorf("with byte %d of %s flipped: %v", at, name, holds(d, want))
			}
		}
		must(t, holds(openWith(name, append(whole, "a torn tail"...)), want))
	}
}

// The disk is full at each operation on the archive's files in turn.
func TestAFullDiskFailsTheCheckpointAndLeavesTheOneBefore(t *testing.T) {
	store.ShrinkSegments(t)
	for failAt := 1; ; failAt++ {
		files, left := vfs.NewMem(), 0
		s, _, err := store.OpenStateOn(t, failing(files, syscall.ENOSPC, func(op errorfs.Op) bool {
			if !archive.IsFile(op.Path) || op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
				return false
			}
			left--
			return left == 0
		}))
		must(t, errors.Join(err, advance(s, 1, steady(1))))
		left = failAt
		if err = advance(s, 2, steady(4)); left > 0 {
			if left = 0; failAt < 10 {
				t.Errorf("only %d operations were tried", failAt)
			}
			must(t, errors.Join(err, s.CloseState()))
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, replica.ErrDamaged) {
			t.Fatalf("operation %d failed, and the checkpoint gave %v", failAt, err)
		}
		must(t, errors.Join(holds(s, steady(1)), s.ReopenState()))
		must(t, errors.Join(holds(s, steady(1)), advance(s, 2, steady(3)), holds(s, steady(3)), s.CloseState()))
	}
}

func TestAReaderThatASnapshotOvertakesFindsNoDamage(t *testing.T) {
	d := newDisk(t)
	d.runSteadily(1, 2)
	frozen := d.Freeze()
	defer frozen.Close()
	snapshot, err := d.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t)))
	must(t, err)
	must(t, d.Install(snapshot))
	if err := holds(frozen, steady(2)); !errors.Is(err, store.ErrReplaced) || errors.Is(err, replica.ErrDamaged) {
		t.Errorf("it got %v", err)
	}
}

// A busyWriter lets the sender go on working when its snapshot has begun.
type busyWriter struct {
	io.Writer
	meanwhile func()
}

func (w busyWriter) Write(p []byte) (int, error) {
	w.meanwhile()
	return w.Writer.Write(p)
}

func TestASnapshotHasTheCheckpointFromWhenItsBulkHadBeenSent(t *testing.T) {
	store.ShrinkSegments(t)
	sender, receiver := newDisk(t), newDisk(t)
	sender.runSteadily(1, 10)
	sender.reopen()
	var stream bytes.Buffer
	must(t, sender.SendSnapshot(busyWriter{&stream, sync.OnceFunc(func() { sender.runSteadily(11, 14) })}))

	sent := map[string]bool{}
	for files := tar.NewReader(bytes.NewReader(stream.Bytes())); ; {
		header, err := files.Next()
		if err != nil {
			break
		}
		file := fmt.Sprint(header.Name, " of ", header.Size, " bytes")
		if sent[file] {
			t.Errorf("%s was sent twice", file)
		}
		sent[file] = true
	}

	receiver.runSteadily(1, 2)
	must(t, holds(receiver, steady(2)))
	snapshot, err := receiver.ReceiveSnapshot(&stream)
	must(t, err)
	must(t, receiver.Install(snapshot))
	must(t, holds(receiver, steady(14)))
	sender.runSteadily(15, 15)
	receiver.runSteadily(15, 15)
	if must(t, holds(receiver, steady(15))); len(receiver.recordSegments()) != len(sender.recordSegments()) {
		t.Errorf("the receiver has %v, and the sender %v", receiver.recordSegments(), sender.recordSegments())
	}
}

// The newest segment may have hundreds of megabytes, and it grows during every round.
func TestASnapshotSendsNoByteOfASegmentTwice(t *testing.T) {
	sender, receiver := newDisk(t), newDisk(t)
	sender.runSteadily(1, 2)
	var stream bytes.Buffer
	must(t, sender.SendSnapshot(busyWriter{&stream, sync.OnceFunc(func() { sender.runSteadily(3, 4) })}))
	segment, err := os.Stat(sender.recordSegments()[0])
	must(t, err)
	var sent []int64
	files := tar.NewReader(bytes.NewReader(stream.Bytes()))
	for header, err := files.Next(); err == nil; header, err = files.Next() {
		if header.Name == segment.Name() {
			sent = append(sent, header.Size)
		}
	}
	if len(sent) != 2 || sent[0]+sent[1] != segment.Size() {
		t.Errorf("its %d bytes were sent as %v", segment.Size(), sent)
	}
	snapshot, err := receiver.ReceiveSnapshot(&stream)
	must(t, err)
	must(t, receiver.Install(snapshot))
	snapshot.Discard()
	receiver.runSteadily(5, 20)
	receiver.reopen()
	must(t, holds(receiver, steady(20)))
}

func TestASnapshotWithoutItsSegmentsIsRefused(t *testing.T) {
	sender := newDisk(t)
	sender.runSteadily(1, 2)
	var whole, lacking bytes.Buffer
	must(t, sender.SendSnapshot(&whole))
	from, to := tar.NewReader(&whole), tar.NewWriter(&lacking)
	for header, err := from.Next(); err == nil; header, err = from.Next() {
		if !strings.HasSuffix(header.Name, ".items") {
			must(t, to.WriteHeader(header))
			_, err := io.Copy(to, from)
			must(t, err)
		}
	}
	must(t, to.Close())
	if _, err := newDisk(t).ReceiveSnapshot(&lacking); err == nil {
		t.Error("it was taken")
	}
}

// A segment may lie unread for days, and then be read on every replica at the same entry.
// So all who had copied the damage would stop together.
func TestDamageInASegmentStopsItsSenderAndReachesNoPeer(t *testing.T) {
	var stopped error
	sender := closedDisk(t)
	sender.options.Fail = func(err error) { stopped = err }
	sender.reopen()
	sender.runSteadily(1, 4)
	contents, err := os.ReadFile(sender.recordSegments()[0])
	must(t, err)
	contents[len(contents)/2] ^= 1
	must(t, os.WriteFile(sender.recordSegments()[0], contents, 0o600))

	var stream bytes.Buffer
	_ = sender.SendSnapshot(&stream)
	receiver := newDisk(t)
	if snapshot, err := receiver.ReceiveSnapshot(&stream); err == nil {
		must(t, receiver.Install(snapshot))
		t.Errorf("a healthy disk took the snapshot, and then: %v", holds(receiver, steady(4)))
	}
	if !errors.Is(stopped, replica.ErrDamaged) {
		t.Errorf("the sender was stopped by %v", stopped)
	}
}
