package store_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/store"
)

// A watchedDisk has a table, segments and a checkpoint in Pebble's log, and notes why it is stopped.
type watchedDisk struct {
	*disk
	stops chan error
}

func newWatchedDisk(t *testing.T) watchedDisk {
	store.ShrinkSegments(t)
	d := watchedDisk{closedDisk(t), make(chan error, 1)}
	d.options.Fail = func(err error) {
		select {
		case d.stops <- err:
		default:
		}
	}
	d.reopen()
	d.runSteadily(1, 2)
	d.reopen()
	d.runSteadily(3, 4)
	return d
}

// stopped returns the first reason to stop since it was last asked, or nil.
func (d watchedDisk) stopped() error {
	select {
	case why := <-d.stops:
		return why
	default:
		return nil
	}
}

// newest returns the path of the state's last file that matches.
func (d watchedDisk) newest(pattern string) string {
	paths, err := filepath.Glob(filepath.Join(d.options.Dir, "state", pattern))
	must(d.t, err)
	return paths[len(paths)-1]
}

// failing makes every operation fail that the filter picks.
func failing(fs vfs.FS, err error, picks func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if picks(op) {
			return &os.PathError{Op: "injected", Path: op.Path, Err: err}
		}
		return nil
	}))
}

func flipBit(t *testing.T, path string, at int) {
	contents, err := os.ReadFile(path)
	must(t, err)
	contents[at] ^= 1
	must(t, os.WriteFile(path, contents, 0o600))
}

func TestAFlippedBitAnywhereInATableStopsItsSender(t *testing.T) {
	sender := newWatchedDisk(t)
	table := sender.newest("*.sst")
	info, err := os.Stat(table)
	must(t, err)
	for at := 0; at < int(info.Size()); at += 1 + int(info.Size())/400 {
		flipBit(t, table, at)
		if err := sender.SendSnapshot(io.Discard); err == nil || !errors.Is(sender.stopped(), replica.ErrDamaged) {
			t.Fatalf("with a bit flipped in byte %d of %d it was not stopped for damage: %v", at, info.Size(), err)
		}
		flipBit(t, table, at)
	}
	must(t, errors.Join(sender.SendSnapshot(io.Discard), sender.stopped()))
}

func TestDamageInAnyOtherFileStopsItsSender(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, watchedDisk){
		"the manifest":        func(t *testing.T, d watchedDisk) { flipBit(t, d.newest("MANIFEST-??????"), 20) },
		"Pebble's log":        func(t *testing.T, d watchedDisk) { flipBit(t, d.newest("*.log"), 100) },
		"a missing table":     func(t *testing.T, d watchedDisk) { must(t, os.Remove(d.newest("*.sst"))) },
		"a missing segment":   func(t *testing.T, d watchedDisk) { must(t, os.Remove(d.newest("*.items"))) },
		"an index":            func(t *testing.T, d watchedDisk) { flipBit(t, d.newest("*.index"), 20) },
		"a missing index":     func(t *testing.T, d watchedDisk) { must(t, os.Remove(d.newest("*.index"))) },
		"a segment cut short": func(t *testing.T, d watchedDisk) { must(t, os.Truncate(d.newest("*.items"), 10)) },
	} {
		t.Run(name, func(t *testing.T) {
			sender := newWatchedDisk(t)
			spoil(t, sender)
			if err := sender.SendSnapshot(io.Discard); err == nil || !errors.Is(sender.stopped(), replica.ErrDamaged) {
				t.Errorf("it was not stopped for damage: %v", err)
			}
		})
	}
}

func TestAScrubFindsDamageThatNothingHasRead(t *testing.T) {
	d := newWatchedDisk(t)
	for _, pattern := range []string{"*.sst", "*.items", "*.index"} {
		paths, err := filepath.Glob(filepath.Join(d.options.Dir, "state", pattern))
		if must(t, err); len(paths) == 0 {
			t.Fatalf("there is no %s", pattern)
		}
		for _, path := range paths {
			must(t, errors.Join(d.Scrub(io.Discard), d.stopped()))
			flipBit(t, path, 20)
			if err := d.Scrub(io.Discard); !errors.Is(d.stopped(), replica.ErrDamaged) {
				t.Errorf("with a bit flipped in %s it was not stopped for damage: %v", path, err)
			}
			flipBit(t, path, 20)
		}
	}
}

func TestAScrubTakesNoFileThatGrowsOrExpiresForDamaged(t *testing.T) {
	d := newWatchedDisk(t)
	for index := uint64(5); index < 60; index += 11 {
		from, to := io.Pipe()
		go func() { to.CloseWithError(d.Scrub(to)) }()
		_, err := from.Read(make([]byte, 1))
		d.runSteadily(index, index+10)
		_, restErr := io.Copy(io.Discard, from)
		must(t, errors.Join(err, restErr, d.stopped()))
	}
}

type brokenWriter struct{}

func (brokenWriter) Write([]byte) (int, error) { return 0, syscall.EPIPE }

func TestASenderIsNotStoppedForWhatIsNoFaultOfItsFiles(t *testing.T) {
	sender := newWatchedDisk(t)
	if sender.SendSnapshot(brokenWriter{}) == nil || sender.stopped() != nil {
		t.Error("a broken connection must only fail the snapshot")
	}

	for _, where := range []string{"state", "transfer"} {
		sender.UseFS(failing(vfs.Default, syscall.EMFILE, func(op errorfs.Op) bool { return op.Kind == errorfs.OpOpen && strings.Contains(op.Path, where) }))
		if sender.SendSnapshot(io.Discard) == nil || sender.stopped() != nil {
			t.Errorf("a lack of descriptors in %s must only fail the snapshot", where)
		}
	}
	sender.UseFS(vfs.Default)

	snapshot, err := sender.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t)))
	must(t, err)
	installed := false
	err = sender.SendSnapshot(busyWriter{io.Discard, func() {
		if !installed {
			installed = true
			must(t, sender.Install(snapshot))
		}
	}})
	if err == nil || sender.stopped() != nil {
		t.Errorf("a state that is replaced must only fail the snapshot: %v", err)
	}
}

func TestAFileThatIsSpoiledOnItsWayIsRefusedAndStopsNobody(t *testing.T) {
	var whole bytes.Buffer
	must(t, newWatchedDisk(t).SendSnapshot(&whole))
	receiver := newWatchedDisk(t)
	for _, suffix := range []string{".sst", ".items", ".index"} {
		for _, percent := range []int{1, 50, 80, 90, 99} {
			var spoiled bytes.Buffer
			from, to := tar.NewReader(bytes.NewReader(whole.Bytes())), tar.NewWriter(&spoiled)
			for header, err := from.Next(); err == nil; header, err = from.Next() {
				contents, err := io.ReadAll(from)
				if strings.HasSuffix(header.Name, suffix) {
					contents[len(contents)*percent/100] ^= 1
				}
				must(t, errors.Join(err, to.WriteHeader(header)))
				_, err = to.Write(contents)
				must(t, err)
			}
			must(t, to.Close())
			if _, err := receiver.ReceiveSnapshot(&spoiled); err == nil || receiver.stopped() != nil {
				t.Errorf("a bit flipped at %d%% of a %s file: %v", percent, suffix, err)
			}
		}
	}
}

func TestAReceiverIsStoppedByItsOwnDiskAndNotByItsConnection(t *testing.T) {
	receiver, stream := newWatchedDisk(t), snapshotBytes(t)
	broken := io.MultiReader(bytes.NewReader(stream[:600]), iotest.ErrReader(syscall.ECONNRESET))
	for _, bad := range []io.Reader{broken, bytes.NewReader(archiveOf(t, tar.Header{Name: "."})), bytes.NewReader(archiveOf(t, tar.Header{Name: strings.Repeat("n", 300)}))} {
		if _, err := receiver.ReceiveSnapshot(bad); err == nil || receiver.stopped() != nil {
			t.Errorf("it must only refuse: %v", err)
		}
	}

	transfers := filepath.Join(receiver.options.Dir, "transfer")
	must(t, errors.Join(os.Remove(transfers), os.WriteFile(transfers, nil, 0o600))) // No file can be made in it.
	_, _ = receiver.ReceiveSnapshot(bytes.NewReader(stream))
	if why := receiver.stopped(); !errors.Is(why, syscall.ENOTDIR) || errors.Is(why, replica.ErrDamaged) {
		t.Errorf("it was stopped by %v", why)
	}
}

// Pebble may panic as it cleans up after a failure, but only by chance. So this demands that it sees none.
func TestAFailureOfTheMachineWhileTheStateIsOpenedStopsAtOnceAndIsNoDamage(t *testing.T) {
	for _, kind := range []errorfs.OpKind{
		errorfs.OpCreate, errorfs.OpOpen, errorfs.OpRename, errorfs.OpRemove, errorfs.OpList, errorfs.OpFileRead,
	} {
		for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EMFILE} {
			if errno == syscall.EMFILE && kind != errorfs.OpCreate {
				continue
			}
			t.Run(fmt.Sprint(kind, errno), func(t *testing.T) {
				d := newWatchedDisk(t)
				stopping := d.Store
				d.Store = nil // A store that has stopped is never closed.
				// Its background work may go on after the test, so that gets a copy in memory.
				memory, state := vfs.NewMem(), filepath.Join(d.options.Dir, "state")
				_, err := vfs.Clone(vfs.Default, memory, state, state)
				must(t, err)
				stopping.UseFS(failing(memory, errno, func(op errorfs.Op) bool { return op.Kind == kind }))
				opened := make(chan error, 1)
				go func() { opened <- stopping.ReopenState() }()
				select {
				case err := <-opened:
					t.Errorf("Pebble was told, and went on to return %v", err)
				case why := <-d.stops:
					if !errors.Is(why, errno) || errors.Is(why, replica.ErrDamaged) {
						t.Errorf("it was stopped by %v", why)
					}
				}
			})
		}
	}
}

// A replica reads its state as it starts, before anything would end the wait for a read that never returned.
func TestAFailedReadOfAStateThatIsOpenIsReturnedAndIsNoDamage(t *testing.T) {
	d := newWatchedDisk(t)
	d.checkpoint(5, engine.Write{Key: "a", Value: make([]byte, 64<<10)}, engine.Write{Key: "b", Value: make([]byte, 64<<10)})
	var bad atomic.Bool
	d.UseFS(failing(vfs.Default, syscall.EIO, func(op errorfs.Op) bool { return bad.Load() && op.Kind == errorfs.OpFileReadAt }))
	must(t, d.ReopenState())
	bad.Store(true)
	defer bad.Store(false)
	if _, err := d.Get("b"); !errors.Is(err, syscall.EIO) || errors.Is(err, replica.ErrDamaged) {
		t.Errorf("the read returned %v", err)
	}
}
