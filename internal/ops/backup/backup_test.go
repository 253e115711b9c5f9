package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/setup/layout"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memory is a bucket. before comes first in each of its methods.
type memory struct {
	mutex   *sync.Mutex
	objects map[string][]byte
	before  func() error
}

func (m memory) do(change func() error) error {
	if m.before != nil {
		if err := m.before(); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return change()
}

func (m memory) Put(_ context.Context, name string, contents []byte) error {
	return m.do(func() error { m.objects[name] = contents; return nil })
}

func (m memory) Delete(_ context.Context, name string) error {
	return m.do(func() error { delete(m.objects, name); return nil })
}

func (m memory) Get(_ context.Context, name string) (contents []byte, err error) {
	err = m.do(func() error {
		if contents = m.objects[name]; contents == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return contents, err
}

func (m memory) List(_ context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, m.do(func() error {
		for name, contents := range m.objects {
			sizes[strings.TrimPrefix(name, folder+"/")] = int64(len(contents))
		}
		return nil
	})
}

func newVault(t *testing.T) Vault {
	key, err := age.GenerateHybridIdentity()
	must(t, err)
	return Vault{memory{&sync.Mutex{}, map[string][]byte{}, nil}, key}
}

func (v Vault) objects() map[string][]byte { return v.Bucket.(memory).objects }

func (v Vault) clone() Vault {
	return Vault{memory{&sync.Mutex{}, maps.Clone(v.objects()), nil}, v.Key}
}

// from returns the same vault, whose steps from that one on first wait for do, and fail if it did.
func (v Vault) from(step int, do func() error) (_ Vault, reached func() bool) {
	var counting sync.Mutex
	bucket, do := v.Bucket.(memory), sync.OnceValue(do)
	bucket.before = func() error {
		counting.Lock()
		defer counting.Unlock()
		if step--; step < 0 {
			return do()
		}
		return nil
	}
	return Vault{bucket, v.Key}, func() bool { return step < 0 }
}

// A cell has had so many records, of which the first have expired, and has a row for each of the rest.
type cell struct {
	expired, last uint64
	// forkedAt, unless zero, is the last slot that it shares with the cells that have no fork.
	forkedAt, incarnation uint64
}

func (c cell) item(slot uint64) archive.Item {
	return archive.Item{Group: "h1", Name: fmt.Sprint(slot), Subject: "secret", Rank: slot, Class: 3, Value: fmt.Append(nil, c.stretchAt(slot), slot)}
}

func (c cell) stretchAt(slot uint64) uint64 {
	if c.forkedAt != 0 && slot > c.forkedAt {
		return 2
	}
	return 1
}

func (c cell) Checkpoint() *wire.Checkpoint {
	return &wire.Checkpoint{Engine: wire.Marshal(&wire.EngineState{
		Lineage:      &wire.Lineage{Stretch: c.stretchAt(c.last), Index: c.last},
		LastPosition: c.last + c.incarnation<<20, Incarnation: c.incarnation, NowMs: int64(c.last), Settings: &wire.Settings{RetentionMs: 100},
	})}
}

// Archive has other blocks and segments each time, as another replica would.
func (c cell) Archive() *archive.Version {
	disk := archive.OpenInMemory(archive.Memory{}, 48+16*rand.IntN(100))
	for _, kind := range dump.Logs {
		disk.Skip(kind, c.expired)
		log := archive.NewLog(disk.Version(), kind, func(uint64) {})
		for slot := c.expired + 1; slot <= c.last; slot++ {
			log.Append(c.item(slot))
		}
		if batch := log.Save(); batch != nil {
			disk.Commit([]*archive.Batch{batch})
		}
	}
	return disk.Version()
}

func (c cell) EachRow(visit func(key, value []byte) error) (err error) {
	for slot := c.expired + 1; slot <= c.last && err == nil; slot++ {
		err = visit(fmt.Appendf(nil, "%09d", slot), make([]byte, 1000))
	}
	return err
}

func (c cell) backUp(v Vault) (*Taken, error) {
	return v.Take(context.Background(), "a", layout.Files{"file": []byte("secret")}, func(_ context.Context, request dump.Request, begin func(dump.Head) error, take func(dump.Piece) error) error {
		head, err := dump.HeadOf(c)
		head.Cell = "a"
		for _, point := range request.Points {
			head.Includes = append(head.Includes, point.Index <= c.last && point.Stretch == c.stretchAt(point.Index))
		}
		var stream bytes.Buffer
		w, unwritten := dump.NewWriter(&stream, head)
		return errors.Join(err, unwritten, dump.Cut(c, head, request, w.Send), w.End(), dump.Read(&stream, begin, take))
	})
}

func (c cell) mustBackUp(t *testing.T, v Vault) *Taken {
	t.Helper()
	taken, err := c.backUp(v)
	must(t, err)
	return taken
}

// wantOneOf demands that the newest backup is whole, and has exactly the state of one of those cells.
func (v Vault) wantOneOf(t *testing.T, cells ...cell) []*Manifest {
	t.Helper()
	found, err := v.Verify(t.Context(), "a")
	must(t, err)
	whole, m := found.Whole, found.Whole[0]
	i := slices.IndexFunc(cells, func(c cell) bool { return m.Point == dump.Point{Stretch: c.stretchAt(c.last), Index: c.last} })
	if i < 0 {
		t.Fatalf("the newest is %v", m)
	}
	c, items := cells[i], uint64(0)
	var rows, wantRows []byte
	must(t, c.EachRow(func(key, value []byte) error { wantRows = dump.AppendRow(wantRows, key, value); return nil }))
	must(t, v.read(t.Context(), "a", m.Objects, func(_ Object, piece dump.Piece) error {
		if piece.Kind == dump.Table {
			rows = append(rows, piece.Data...)
		}
		if piece.Slots.Through == 0 {
			return nil
		}
		slot := piece.Slots.After
		return dump.EachItem(piece.Data, func(item archive.Item) error {
			if slot++; !reflect.DeepEqual(item, c.item(slot)) {
				return fmt.Errorf("slot %d has %+v", slot, item)
			} else if slot > c.expired {
				items++
			}
			return nil
		})
	}))
	if !bytes.Equal(rows, wantRows) || items != 2*(c.last-c.expired) {
		t.Fatalf("%v has %d items and %d bytes of rows", m, items, len(rows))
	}
	return whole
}

// wantOnly also demands that the bucket has nothing that is not needed.
func (v Vault) wantOnly(t *testing.T, c cell) []*Manifest {
	t.Helper()
	left, whole := maps.Clone(v.objects()), v.wantOneOf(t, c)
	for _, m := range whole {
		delete(left, "a/"+m.Name+manifestSuffix)
		for _, object := range m.Objects {
			delete(left, "a/"+object.Name)
		}
	}
	if len(left) > 0 {
		t.Fatalf("%q are left over", slices.Sorted(maps.Keys(left)))
	}
	return whole
}

func TestAPieceHasEveryFieldOfAnItem(t *testing.T) {
	item := cell{}.item(1)
	item.Slot = 1
	for field, value := range reflect.ValueOf(item).Fields() {
		if value.IsZero() {
			t.Errorf("these tests would not notice if backups lost an item's %s", field.Name)
		}
	}
}

func TestABackupSendsWhatIsNewAndPrunesWhatHasExpired(t *testing.T) {
	v := newVault(t)
	cell{}.mustBackUp(t, v)
	v.wantOnly(t, cell{})
	first := cell{last: 5000}.mustBackUp(t, v)
	if next := (cell{expired: 30, last: 5050}).mustBackUp(t, v); next.NewBytes > first.NewBytes/10 {
		t.Errorf("1%% more took %d bytes, and all took %d", next.NewBytes, first.NewBytes)
	}
	v.wantOnly(t, cell{expired: 30, last: 5050})
	for name, contents := range v.objects() {
		if !bytes.HasPrefix(contents, []byte("age-encryption.org/v1")) || bytes.Contains(contents, []byte("secret")) {
			t.Errorf("%s is not encrypted", name)
		}
	}
	for _, c := range []cell{{expired: 5000, last: 5060}, {expired: 6000, last: 6010}, {expired: 6011, last: 6011}} {
		for _, object := range c.mustBackUp(t, v).Objects {
			if writerOf(object.Name) == first.Name {
				t.Errorf("%+v has expired", object)
			}
		}
		v.wantOnly(t, c)
	}
}

var (
	older  = cell{last: 200}
	middle = cell{expired: 200, last: 400}
	newer  = cell{expired: 210, last: 420}
)

func TestABackupThatDiesAtAnyStepHarmsNothing(t *testing.T) {
	start := newVault(t)
	older.mustBackUp(t, start)
	for step := 0; ; step++ {
		v := start.clone()
		dying, reached := v.from(step, func() error { return errors.New("dead") })
		if _, err := middle.backUp(dying); (err != nil) != reached() {
			t.Fatalf("at step %d it gave %v", step, err)
		}
		v.wantOneOf(t, older, middle)
		middle.mustBackUp(t, v)
		if v.wantOnly(t, middle); !reached() {
			return
		}
	}
}

// One backup stops at a step. Another then runs up to a step of its own, and the first ends before that goes on.
func TestTwoBackupsAtOnceLeaveTheNewestWhole(t *testing.T) {
	start, first, second := newVault(t), cell{expired: 20, last: 40}, cell{expired: 10, last: 40}
	cell{last: 20}.mustBackUp(t, start)
	for firstStep, more := 0, true; more; firstStep++ {
		for secondStep, moreOfSecond := 0, true; moreOfSecond; secondStep++ {
			v, paused, resume, ended := start.clone(), make(chan bool), make(chan bool), make(chan error, 1)
			ofSecond, secondReached := v.from(secondStep, func() error { paused <- true; <-resume; return nil })
			startSecond := sync.OnceValue(func() error {
				go func() { _, err := second.backUp(ofSecond); ended <- err; close(paused) }()
				<-paused
				return nil
			})
			ofFirst, firstReached := v.from(firstStep, startSecond)
			first.mustBackUp(t, ofFirst)
			_, err := v.Verify(t.Context(), "a")
			must(t, errors.Join(err, startSecond()))
			close(resume)
			must(t, <-ended)
			if _, err := v.Verify(t.Context(), "a"); err != nil {
				t.Fatalf("at steps %d and %d: %v", firstStep, secondStep, err)
			}
			first.mustBackUp(t, v)
			v.wantOnly(t, first)
			more, moreOfSecond = firstReached(), secondReached()
		}
	}
}

func TestVerifyFollowsABackupThatPrunesUnderIt(t *testing.T) {
	start := newVault(t)
	older.mustBackUp(t, start)
	for step := 0; ; step++ {
		v := start.clone()
		overtaken, reached := v.from(step, func() error { _, err := middle.backUp(v); return err })
		_, err := overtaken.Verify(t.Context(), "a")
		if must(t, err); !reached() {
			return
		}
	}
}

func TestDamageToAnyObjectIsFoundAndThenMended(t *testing.T) {
	start := newVault(t)
	middle.mustBackUp(t, start)
	newer.mustBackUp(t, start)
	names := slices.Sorted(maps.Keys(start.objects()))
	for i, name := range names {
		sound := start.objects()[name]
		flipped := func(at int) []byte { return slices.Concat(sound[:at], []byte{sound[at] ^ 1}, sound[at+1:]) }
		for _, damaged := range [][]byte{flipped(40), flipped(len(sound) - 1), sound[:len(sound)-1], {}, start.objects()[names[(i+1)%len(names)]]} {
			v := start.clone()
			v.objects()[name] = damaged
			if _, err := v.Verify(t.Context(), "a"); err == nil || !strings.Contains(err.Error(), "damaged") || !strings.Contains(err.Error(), name) {
				t.Errorf("damage to %s gave %v", name, err)
			}
		}
		v := start.clone()
		delete(v.objects(), name)
		if _, err := v.Verify(t.Context(), "a"); !errors.Is(err, ErrPartial) {
			t.Errorf("the loss of %s gave %v", name, err)
		}
		newer.mustBackUp(t, v)
		v.wantOnly(t, newer)
	}
}

func TestAnotherKeyNeitherReadsNorWrites(t *testing.T) {
	v := newVault(t)
	older.mustBackUp(t, v)
	other := Vault{v.Bucket, newVault(t).Key}
	_, unread := other.Verify(t.Context(), "a")
	if _, err := middle.backUp(other); !errors.Is(err, ErrWrongKey) || !errors.Is(unread, ErrWrongKey) {
		t.Errorf("it gave %v, and %v", err, unread)
	}
	v.wantOnly(t, older)
}

func TestOnlyACellThatWasUnfencedReplacesTheBackupOfWhatItForgot(t *testing.T) {
	v := newVault(t)
	lost := older.mustBackUp(t, v)
	refuse := func(c, stays cell) {
		if _, err := c.backUp(v); !errors.Is(err, ErrForgotten) {
			t.Errorf("%+v gave %v", c, err)
		}
		v.wantOnly(t, stays)
	}
	refuse(cell{last: 100}, older)
	refuse(cell{forkedAt: 100, last: 900}, older)

	unfenced := cell{forkedAt: 100, last: 250, incarnation: 1}
	for range 2 {
		unfenced.mustBackUp(t, v)
		if whole := v.wantOnly(t, unfenced); len(whole) != 2 || whole[1].Name != lost.Name {
			t.Errorf("it keeps %v", whole)
		}
	}
	refuse(cell{last: 900}, unfenced) // The old machines have returned.
	unfenced.last += 100
	if unfenced.mustBackUp(t, v); len(v.wantOnly(t, unfenced)) != 1 {
		t.Error("the lost history outlasts its retention")
	}
}
