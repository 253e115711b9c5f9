package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/sys/bucket"
)

// A faulty bucket is a sound one, but for the methods that are set.
type faulty struct {
	memory
	spoil     func(name string) bool
	notFound  func(name string) bool
	emptyList func() bool
}

func (f faulty) Put(ctx context.Context, name string, contents []byte) error {
	if f.spoil != nil && f.spoil(name) {
		contents = flip(contents, len(contents)-1)
	}
	return f.memory.Put(ctx, name, contents)
}

func (f faulty) Get(ctx context.Context, name string) ([]byte, error) {
	if f.notFound != nil && f.notFound(name) {
		return nil, fs.ErrNotExist
	}
	return f.memory.Get(ctx, name)
}

func (f faulty) List(ctx context.Context, folder string) (map[string]int64, error) {
	if f.emptyList != nil && f.emptyList() {
		return nil, nil
	}
	return f.memory.List(ctx, folder)
}

func (v Vault) with(f faulty) Vault {
	f.memory = v.Bucket.(memory)
	return Vault{f, v.Key}
}

// flip keeps a letter of age's header a letter.
func flip(sound []byte, at int) []byte {
	damaged := bytes.Clone(sound)
	if damaged[at] = 'A'; sound[at] == 'A' {
		damaged[at] = 'C'
	}
	return damaged
}

var unfenced = cell{forkedAt: 100, last: 250, incarnation: 1}

// newVaultWithKept has the backup of a history that the cell has left, and a newer one.
func newVaultWithKept(t *testing.T) (v Vault, kept, newest *Taken) {
	v = newVault(t)
	return v, older.mustBackUp(t, v), unfenced.mustBackUp(t, v)
}

func (v Vault) wantStillKept(t *testing.T, kept *Taken) {
	t.Helper()
	unfenced.mustBackUp(t, v)
	if whole := v.wantOnly(t, unfenced); len(whole) != 2 || whole[1].Name != kept.Name {
		t.Errorf("it keeps %v", whole)
	}
}

func TestWhatAStoreSpoilsReplacesNothing(t *testing.T) {
	for _, suffix := range []string{configSuffix, ".piece", manifestSuffix} {
		v := newVault(t)
		older.mustBackUp(t, v)
		if taken, err := middle.backUp(v.with(faulty{spoil: func(name string) bool { return strings.HasSuffix(name, suffix) }})); taken != nil || err == nil {
			t.Errorf("with a spoiled %s it gave %v", suffix, taken)
		}
		v.wantOneOf(t, older)
	}
}

func TestADamagedPieceOfAnInterruptedBackupIsSentAgain(t *testing.T) {
	v := newVault(t)
	interrupted := older.mustBackUp(t, v)
	delete(v.objects(), "a/"+interrupted.Name+manifestSuffix)
	piece := "a/" + interrupted.objectsOf(dump.Table)[0].Name
	v.objects()[piece] = flip(v.objects()[piece], 500)
	older.mustBackUp(t, v)
	v.wantOnly(t, older)
}

func TestADamagedManifestIsReportedAndReplacedAndCostsNoOtherBackup(t *testing.T) {
	start, kept, newest := newVaultWithKept(t)
	name := "a/" + newest.Name + manifestSuffix
	for _, at := range []int{500, len(start.objects()[name]) - 1} {
		v := start.clone()
		v.objects()[name] = flip(v.objects()[name], at)
		if losses := unfenced.mustBackUp(t, v).Losses; !errors.Is(errors.Join(losses...), ErrDamaged) {
			t.Errorf("it reports %v", losses)
		}
		v.wantStillKept(t, kept)
	}
}

func TestAStoreThatWronglyFindsNothingCostsNoBackup(t *testing.T) {
	start, kept, newest := newVaultWithKept(t)
	var faults []faulty
	for _, backup := range []*Taken{kept, newest} {
		faults = append(faults, faulty{notFound: func(name string) bool { return name == "a/"+backup.Name+manifestSuffix }})
	}
	for lists := range 6 {
		faults = append(faults, faulty{emptyList: func() bool { lists--; return lists == -1 }})
	}
	for i, fault := range faults {
		v := start.clone()
		if taken, _ := unfenced.backUp(v.with(fault)); taken != nil && v.wantOneOf(t, unfenced)[0].Name != taken.Name {
			t.Errorf("under fault %d it reports %v, which is not the newest", i, taken)
		}
		v.wantStillKept(t, kept)
	}
}

func TestAReadThatFailsLeavesNoFetchBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, failed := make(chan struct{}), make(chan error, 1)
		v := newVault(t).with(faulty{notFound: func(name string) bool {
			if name == "a/slow" {
				<-slow
			}
			return true
		}})
		go func() { failed <- v.read(t.Context(), "a", []Object{{Name: "lost"}, {Name: "slow"}}, nil) }()
		if time.Sleep(time.Hour); len(failed) > 0 {
			t.Error("it returned while a fetch was under way")
		}
		close(slow)
		if err := <-failed; !errors.Is(err, ErrPartial) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestAKeptBackupThatLacksAPieceFailsVerifyUntilABackupHasReportedIt(t *testing.T) {
	v, kept, _ := newVaultWithKept(t)
	piece := "a/" + kept.objectsOf(dump.Checkpoint)[0].Name
	copied := v.objects()[piece]
	delete(v.objects(), piece)
	if found, err := v.Verify(t.Context(), "a"); !errors.Is(err, ErrPartial) || len(found.Whole) != 1 {
		t.Errorf("at first it finds %v (%v)", found, err)
	}
	taken := unfenced.mustBackUp(t, v)
	if found, err := v.Verify(t.Context(), "a"); err != nil || len(found.Partial) != 1 || len(taken.Losses) != 1 {
		t.Errorf("the backup reports %v, and it then finds %v (%v)", taken.Losses, found, err)
	}
	v.objects()[piece] = copied
	v.wantStillKept(t, kept)
}

func TestABackupThatWasOvertakenIsStillTheOneThatIsRestored(t *testing.T) {
	v := newVault(t)
	older.mustBackUp(t, v)
	slow, _ := v.from(2, func() error { // It has taken its name.
		older.mustBackUp(t, v)
		middle.mustBackUp(t, v)
		return nil
	})
	newer.mustBackUp(t, slow)
	v.wantOnly(t, newer)
}

func TestAPlaceThatHasLostItsBackupsIsRefusedByALaterCommandToo(t *testing.T) {
	v, bare, dir := newVault(t), newVault(t).Bucket, t.TempDir()
	at := func(url string) *Place { return &Place{Dir: dir, URL: url} }
	must(t, at("file:///mnt").check(t.Context(), v.Bucket, "a"))
	older.mustBackUp(t, v)
	must(t, at("file:///mnt").note("a"))
	if err := at("file:///mnt/").check(t.Context(), bare, "a"); !errors.Is(err, ErrEmptied) {
		t.Errorf("it gave %v", err)
	}
	must(t, at("file:///mnt").check(t.Context(), v.Bucket, "a"))
	must(t, at("file:///mnt").check(t.Context(), bare, "b"))
	must(t, at("file:///other").check(t.Context(), bare, "a"))
}

func TestABackupWhoseVolumeGoesAwayDoesNotMakeAPlaceOfTheMountPoint(t *testing.T) {
	place, bare := &Place{Dir: t.TempDir(), URL: "file:///mnt"}, bucket.Folder(filepath.Join(t.TempDir(), "unidose"))
	must(t, place.note("a"))
	const name = "a/0000000002-00000000"
	err := place.guard(bare, "a").Put(t.Context(), name+manifestSuffix, nil)
	if _, absent := os.Stat(string(bare)); err == nil || absent == nil {
		t.Fatalf("it wrote under the mount point, and gave %v", err)
	}
	must(t, bare.Put(t.Context(), name+".00.piece", nil)) // A first backup has no guard.
	if err := place.check(t.Context(), bare, "a"); !errors.Is(err, ErrEmptied) {
		t.Errorf("with only a piece there, it gave %v", err)
	}
}

func TestAReplicaThatSendsNothingIsGivenUpButASlowStoreIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, watch := watchForStall(t.Context())
		defer watch.end()
		hung, _ := io.Pipe()
		context.AfterFunc(ctx, func() { hung.Close() })
		watch.stream = io.MultiReader(strings.NewReader("ab"), hung)
		for range 2 {
			_, err := watch.Read(make([]byte, 1))
			must(t, err)
			time.Sleep(2 * maxStall)
		}
		if _, err := watch.Read(make([]byte, 1)); !errors.Is(err, errStalled) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestOneCellsConfigurationIsRestoredThoughAnothersBackupIsLost(t *testing.T) {
	v := Vault{bucket.Folder(t.TempDir()), newVault(t).Key}
	older.mustBackUp(t, v)
	must(t, v.Bucket.Put(t.Context(), "b/0000000001-00000000"+manifestSuffix, []byte("damaged")))
	for cell, want := range map[string]error{"a": nil, "b": ErrDamaged, "": ErrDamaged} {
		if _, err := (Restore{Vault: v, Cell: cell, Say: t.Logf}).LatestFiles(t.Context(), []string{"a", "b"}); !errors.Is(err, want) {
			t.Errorf("for cell %q it gave %v", cell, err)
		}
	}
}
