package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/bucket"
)

// These refuse a cell that must not replace the backup which is there.
var (
	ErrForgotten       = errors.New("the cell has forgotten what its backup has, and has not been unfenced since")
	ErrOtherDeployment = errors.New("the backup is of another deployment")
)

// A Source asks a cell for what the request lacks, and reads the answer as dump.Read does.
type Source func(ctx context.Context, request dump.Request, begin func(dump.Head) error, take func(dump.Piece) error) error

// Taken is a backup that is whole.
type Taken struct {
	*Manifest
	// NewBytes were sent to the bucket.
	NewBytes int64
	// First says that there was none before it.
	First bool
	// Losses are what it found wrong with earlier backups.
	Losses []error
}

func (t Taken) String() string {
	return fmt.Sprintf("%v, of which %s came now from %s", t.Manifest, megabytes(t.NewBytes), t.Replica)
}

// A taking is a backup that is under way.
type taking struct {
	Vault
	Manifest
	// finished names the newest backup that there was when it took stock.
	finished string
	losses   []error
	// earlier has the newest manifest that opens, and then its others. kept has those of them that are of other histories.
	earlier, kept []*Manifest
	// sound has those of the newest's pieces that the bucket still gives.
	sound []Object
	// stored has the pieces that need not be written again, by their suffixes.
	stored map[string]*Object
	// leftOver has those of backups that were interrupted, which nobody may have checked.
	leftOver map[string]*Object
	// sent has each piece that the replica has named, and written each object that is new.
	sent    []dump.Piece
	written []*Object
	writing *errgroup.Group
}

// Take backs up one cell. If only the pruning fails, it returns the backup too.
//
// A backup that another has overtaken would not be the one that is restored, so it goes again. Whatever
// overtakes it a second time began later than it did, and so is as good.
func (v Vault) Take(ctx context.Context, cell string, files layout.Files, source Source) (*Taken, error) {
	taken, err := v.takeOnce(ctx, cell, files, source)
	first, overtaken := errors.AsType[overtakenError](err)
	if !overtaken {
		return taken, err
	}
	taken, err = v.takeOnce(ctx, cell, files, source)
	if second, overtaken := errors.AsType[overtakenError](err); overtaken && second.by.Name > first.by.Name {
		return &Taken{Manifest: second.by}, nil
	}
	return taken, err
}

type overtakenError struct{ by *Manifest }

func (e overtakenError) Error() string { return fmt.Sprintf("it was overtaken by %v", e.by) }

func (v Vault) takeOnce(ctx context.Context, cell string, files layout.Files, source Source) (*Taken, error) {
	t := &taking{Vault: v, stored: map[string]*Object{}, leftOver: map[string]*Object{}}
	t.Cell = cell
	err := t.write(ctx, files, source)
	if err == nil || errors.Is(err, ErrPartial) || errors.Is(err, fs.ErrNotExist) { // A later backup may have pruned its objects.
		err = cmp.Or(t.checkNotOvertaken(ctx), err)
	}
	if err != nil {
		return nil, err
	}
	taken := &Taken{Manifest: &t.Manifest, First: t.finished == "", Losses: t.losses}
	for _, object := range t.written {
		if writerOf(object.Name) == t.Name {
			taken.NewBytes += object.Bytes
		}
	}
	if err := v.prune(ctx, &t.Manifest, t.kept); err != nil {
		return taken, fmt.Errorf("the backup is whole, but what it replaces could not be deleted: %w", err)
	}
	return taken, nil
}

func (t *taking) write(ctx context.Context, files layout.Files, source Source) error {
	if err := t.announce(ctx, files); err != nil {
		return err
	}
	request, err := t.takeStock(ctx)
	if err == nil {
		err = t.copy(ctx, request, source)
	}
	if err != nil {
		_ = t.Bucket.Delete(ctx, t.Cell+"/"+t.Name+configSuffix) // Otherwise the next whole backup does.
		return err
	}
	return t.finish(ctx)
}

func (t *taking) checkNotOvertaken(ctx context.Context) error {
	objects, err := t.Bucket.List(ctx, t.Cell)
	if err != nil {
		return err
	}
	return t.checkNewestIn(ctx, objects)
}

// checkNewestIn fails if another backup has a later name, or has meanwhile ended with a later state.
func (t *taking) checkNewestIn(ctx context.Context, objects listing) error {
	name := objects.last(manifestSuffix)
	if name == t.Name || name <= min(t.finished, t.Name) {
		return nil
	}
	other, err := t.Newest(ctx, t.Cell)
	if err != nil {
		return err
	}
	if other.Name > t.Name || other.AtMS > t.AtMS {
		return overtakenError{other}
	}
	return nil
}

// isLost reports whether a backup is past saving, so that a new one must do without it.
func isLost(err error) bool {
	return errors.Is(err, ErrNone) || errors.Is(err, ErrPartial) || errors.Is(err, ErrDamaged)
}

// announce takes a name, and writes the first object.
func (t *taking) announce(ctx context.Context, files layout.Files) error {
	_, objects, err := t.look(ctx, t.Cell)
	if err != nil && !isLost(err) {
		return err
	}
	t.Name = objects.nextName()
	var rows []byte
	for _, path := range slices.Sorted(maps.Keys(files)) {
		rows = dump.AppendRow(rows, []byte(path), files[path])
	}
	object := Object{Name: t.Name + configSuffix, Kind: configKind, Sum: dump.SumOf(rows)}
	object.Bytes, err = t.put(ctx, t.Cell, object.Name, rows)
	t.Objects, t.written = []Object{object}, []*Object{&object}
	return err
}

// takeStock finds what the backup can go on from.
func (t *taking) takeStock(ctx context.Context) (dump.Request, error) {
	request := dump.Request{Slots: map[dump.Kind][]dump.Slots{}}
	newest, objects, err := t.look(ctx, t.Cell)
	if err != nil && !isLost(err) {
		return request, err
	}
	if err := objects.holds(&t.Manifest); err != nil { // A list that lacks what was just written may lack anything.
		return request, err
	}
	t.finished = objects.last(manifestSuffix)
	for name, bytes := range objects {
		if writer := writerOf(name); writer > t.finished && bytes != bucket.Archived {
			t.leftOver[strings.TrimPrefix(name, writer)] = &Object{Name: name, Bytes: bytes}
		}
	}
	others := objects.finished()
	if err == nil {
		t.earlier, others = []*Manifest{newest}, newest.Others
	}
	for _, name := range others {
		switch other, err := t.Vault.Manifest(ctx, t.Cell, name); {
		case err == nil:
			t.earlier = append(t.earlier, other)
		case isLost(err):
			t.losses = append(t.losses, fmt.Errorf("backup %s is lost: %w", name, err))
		default:
			return request, err
		}
	}
	if t.earlier == nil {
		return request, nil
	}
	for _, m := range t.earlier {
		request.Points = append(request.Points, m.Point)
	}
	if t.sound, err = t.reusable(ctx, objects); err != nil {
		return request, err
	}
	for _, object := range t.sound {
		if _, isLog := dump.Logs[object.Kind]; isLog {
			request.Slots[object.Kind] = joined(request.Slots[object.Kind], object.Slots)
		} else if object.Kind == dump.Table {
			t.stored[t.suffixOf(object.Sum)], request.Tables = &object, append(request.Tables, object.Sum)
		}
	}
	return request, nil
}

func joined(runs []dump.Slots, next dump.Slots) []dump.Slots {
	if last := len(runs) - 1; last >= 0 && runs[last].Through == next.After {
		runs[last].Through = next.Through
		return runs
	}
	return append(runs, next)
}

func (t *taking) copy(ctx context.Context, request dump.Request, source Source) error {
	t.writing, ctx = errgroup.WithContext(ctx)
	t.writing.SetLimit(atOnce)
	err := source(ctx, request, t.begin, func(piece dump.Piece) error { return t.take(ctx, piece) })
	return cmp.Or(t.writing.Wait(), err)
}

// begin refuses a cell that lacks the newest backup's history, unless it has been unfenced since. That takes it
// beyond every position of the history that it left. So neither old or blank disks, nor old machines, replace a backup.
func (t *taking) begin(head dump.Head) error {
	if head.Cell != t.Cell || len(head.Includes) != len(t.earlier) {
		return fmt.Errorf("%s answered for cell %s", head.Replica, head.Cell)
	}
	t.Head = head
	for i, m := range t.earlier {
		switch {
		case m.Deployment != head.Deployment:
			return fmt.Errorf("%w, %s: give this one another place", ErrOtherDeployment, m.Deployment)
		case head.Includes[i]:
		case i == 0 && (head.Incarnation == m.Incarnation || head.Position < m.Position):
			return fmt.Errorf("%w, so %v stays", ErrForgotten, m)
		case head.AtMS-m.AtMS < m.RetentionMS:
			t.kept, t.Others = append(t.kept, m), append(t.Others, m.Name)
		}
	}
	return nil
}

func (t *taking) take(ctx context.Context, piece dump.Piece) error {
	data, suffix := piece.Data, t.suffixOf(piece.Sum)
	piece.Data = nil
	if t.sent = append(t.sent, piece); t.stored[suffix] != nil {
		return nil
	}
	object := &Object{Name: t.Name + suffix}
	t.stored[suffix], t.written = object, append(t.written, object)
	t.writing.Go(func() (err error) {
		if left := t.leftOver[suffix]; left != nil && t.has(ctx, left.Name, piece.Sum) {
			*object = *left
			return nil
		}
		if !bytes.Equal(dump.SumOf(data), piece.Sum) {
			return errors.New("a piece has changed on its way from the replica")
		}
		object.Bytes, err = t.put(ctx, t.Cell, object.Name, data)
		return err
	})
	return ctx.Err()
}

// has reports whether the object can be read, and has that sum.
func (t *taking) has(ctx context.Context, name string, sum []byte) bool {
	data, err := t.get(ctx, t.Cell, name)
	return err == nil && bytes.Equal(dump.SumOf(data), sum)
}

// finish writes the manifest, if the store has all that it names.
func (t *taking) finish(ctx context.Context) error {
	for _, object := range t.sound {
		if t.Includes[0] && object.Slots.Through > t.Logs[object.Kind].After {
			t.Objects = append(t.Objects, object)
		}
	}
	for _, piece := range t.sent {
		stored := t.stored[t.suffixOf(piece.Sum)]
		t.Objects = append(t.Objects, Object{stored.Name, piece.Kind, piece.Slots, piece.Sum, stored.Bytes})
	}
	slices.SortStableFunc(t.Objects, func(a, b Object) int { return cmp.Compare(a.Slots.Through, b.Slots.Through) })
	objects, err := t.Bucket.List(ctx, t.Cell)
	if err != nil {
		return err
	}
	for _, m := range t.kept {
		if err := listing(objects).holds(m); err != nil {
			t.Partial, t.losses = append(t.Partial, m.Name), append(t.losses, leftBehind(m.Cell, m.Name, err))
		}
	}
	text, err := json.Marshal(t.Manifest)
	if err := cmp.Or(err, t.check(), t.checkNewestIn(ctx, objects), listing(objects).holds(&t.Manifest)); err != nil {
		return err
	}
	_, err = t.put(ctx, t.Cell, t.Name+manifestSuffix, text)
	return err
}
