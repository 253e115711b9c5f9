// Package shelf keeps every history of a cell in one log that is only appended to.
//
// An entry is filed under its history's key and its tag, so a task pays only for the tags that it reads,
// however long the history is. To add one reads nothing. To take one away, which only an incident, a move or a
// replay does, is to append a retraction that names it.
//
// Entries are kept for longer than they count, since a replay runs old tasks again. So the log is divided
// into eras, each with a time after which none of its entries was admitted. A reader begins at the first era
// that may count for it, and the entries expire an era at a time.
package shelf

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// These are the classes of the log's items.
const (
	// An entry's value is a wire.History that has only it.
	classEntry = iota
	// A retraction's value is the slot of an entry with the same key and tag.
	classRetraction
	// A lodger is no part of any history.
	classLodger
)

// A Reader is for one goroutine at a time.
type Reader struct {
	log  *archive.Reader
	eras *wire.Eras
	// fail is told of an entry that can't be decoded.
	fail func(error)
	// found and retracted are the memory of a search.
	found     []filed
	retracted []uint64
	// lastCount is what erasUntil last returned, and will mostly return again.
	lastCount int
}

// filed is an entry as the log has it.
type filed struct {
	Entry
	slot    uint64
	encoded []byte
}

// A Selection is some of the entries of one history.
type Selection struct {
	Key string
	// Linked has the keys of other histories, which only Read takes with it. It then puts all in order of admission.
	Linked []string
	// Tags is nil for all of them.
	Tags []string
	// Only the entries of tasks that were admitted after SinceMS are selected.
	SinceMS int64
	// Ticket may be one from Expect, and changes no result.
	Ticket archive.Ticket
}

// Read returns, in order, the selected entries of the tasks up to that position, as an encoded wire.History.
func (r *Reader) Read(s Selection, position uint64) (history []byte) {
	return r.AppendRead(nil, s, position)
}

// AppendRead appends what Read returns.
func (r *Reader) AppendRead(history []byte, s Selection, position uint64) []byte {
	found := slices.DeleteFunc(r.search(s), func(entry filed) bool { return entry.Position > position })
	if len(s.Linked) == 0 {
		slices.SortFunc(found, compareEntries)
	} else {
		slices.SortFunc(found, compareAcrossKeys)
	}
	bytes := 0
	for i := range found {
		bytes += len(found[i].encoded)
	}
	history = slices.Grow(history, bytes)
	for i := range found {
		history = append(history, found[i].encoded...)
	}
	return history
}

func compareEntries(a, b filed) int {
	if a.Position != b.Position {
		return cmp.Compare(a.Position, b.Position)
	}
	return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.slot, b.slot))
}

// compareAcrossKeys can't go by positions, which a move takes away.
func compareAcrossKeys(a, b filed) int {
	return cmp.Or(cmp.Compare(a.AdmittedMS, b.AdmittedMS), cmp.Compare(a.ID, b.ID), compareEntries(a, b))
}

// search returns the selected entries in no order. The slice is valid until the next search.
func (r *Reader) search(s Selection) []filed {
	clear(r.found)
	r.found, r.retracted = r.found[:0], r.retracted[:0]
	r.gather(&s)
	for _, key := range s.Linked {
		r.gather(&Selection{Key: key, Tags: s.Tags, SinceMS: s.SinceMS})
	}
	if len(r.retracted) == 0 {
		return r.found
	}
	slices.Sort(r.retracted)
	return slices.DeleteFunc(r.found, func(entry filed) bool {
		_, retracted := slices.BinarySearch(r.retracted, entry.slot)
		return retracted
	})
}

func (r *Reader) gather(s *Selection) {
	after := r.lastSlotUntil(s.SinceMS)
	if s.Tags == nil {
		for item := range r.log.InGroup(s.Key, after) {
			r.take(&item, s.SinceMS)
		}
	}
	for i, tag := range s.Tags {
		if slices.Contains(s.Tags[:i], tag) {
			continue
		}
		for item := range r.log.Named(s.Key, tag, after, s.Ticket) {
			r.take(&item, s.SinceMS)
		}
	}
}

func (r *Reader) take(item *archive.Item, sinceMS int64) {
	if item.Class == classRetraction {
		slot, _ := binary.Uvarint(item.Value)
		r.retracted = append(r.retracted, slot)
		return
	}
	if entry, _, err := Cut(item.Value); err != nil {
		r.fail(fmt.Errorf("decoding a history: %w", err))
	} else if entry.AdmittedMS > sinceMS {
		r.found = append(r.found, filed{entry, item.Slot, item.Value})
	}
}

// erasUntil counts the eras that have no entry of a later admission.
func (r *Reader) erasUntil(ms int64) int {
	eras := r.eras.List
	isLater := func(i int) bool { return i >= len(eras) || eras[i].UntilMs > ms }
	if n := r.lastCount; !isLater(n) || n > 0 && isLater(n-1) {
		r.lastCount = sort.Search(len(eras), isLater)
	}
	return r.lastCount
}

// lastSlotUntil returns where those eras end.
func (r *Reader) lastSlotUntil(ms int64) uint64 {
	if n := r.erasUntil(ms); n < len(r.eras.List) {
		return r.eras.List[n].AfterSlot
	}
	return r.log.Last()
}

// A Shelf is a Reader that can also write.
type Shelf struct {
	Reader
	writer  *archive.Log
	scratch []byte
}

// New returns the shelf that was saved in that log and those eras, and keeps both up to date.
func New(log *archive.Log, eras *wire.Eras, fail func(error)) *Shelf {
	return &Shelf{Reader: Reader{log: &log.Reader, eras: eras, fail: fail}, writer: log}
}

// Freeze returns the shelf as it is now, for another goroutine. It takes the log as that was frozen at this moment.
func (s *Shelf) Freeze(log *archive.Reader, fail func(error)) *Reader {
	eras := slices.Clone(s.eras.List)
	if last := len(eras) - 1; last >= 0 { // No other era changes.
		eras[last] = &wire.Era{AfterSlot: eras[last].AfterSlot, UntilMs: eras[last].UntilMs}
	}
	return &Reader{log: log, eras: &wire.Eras{List: eras}, fail: fail}
}

// Expect says that the selection will soon be read, with that tag.
func (s *Shelf) Expect(selection Selection, tag string) archive.Ticket {
	return s.writer.Expect(selection.Key, tag, s.lastSlotUntil(selection.SinceMS))
}

// Add appends an entry to the history with that key. If it begins an era, that lasts for eraMS.
func (s *Shelf) Add(key string, entry Entry, eraMS int64) {
	s.reach(entry.AdmittedMS, eraMS)
	s.scratch = Append(s.scratch[:0], entry)
	s.writer.Append(itemOf(key, entry.Tag, s.scratch))
}

// Lodge appends a value that expires as an entry of that time would. The group must be no history's key.
func (s *Shelf) Lodge(group string, value []byte, atMS, eraMS int64) (slot uint64) {
	s.reach(atMS, eraMS)
	slot = s.writer.Append(archive.Item{Group: group, Class: classLodger, Value: value})
	s.openEra().LastLodger = slot
	return slot
}

func (s *Shelf) openEra() *wire.Era { return s.eras.List[len(s.eras.List)-1] }

// IsInOpenEra reports whether a slot will expire with the one that was just filled.
func (s *Shelf) IsInOpenEra(slot uint64) bool { return slot > s.openEra().AfterSlot }

// reach makes the last era one that an entry of that admission can join.
func (s *Shelf) reach(admittedMS, eraMS int64) {
	eras := s.eras
	if len(eras.List) == 0 || admittedMS > eras.OpenUntilMs {
		eras.List, eras.OpenUntilMs = append(eras.List, &wire.Era{AfterSlot: s.log.Last()}), admittedMS+eraMS
	}
	open := s.openEra()
	open.UntilMs = max(open.UntilMs, admittedMS)
}

// itemOf takes a wire.History that has one entry.
func itemOf(key, tag string, encoded []byte) archive.Item {
	return archive.Item{Group: key, Name: tag, Class: classEntry, Value: encoded}
}

// Retract takes away those of the selected entries that are unwanted.
func (s *Shelf) Retract(selection Selection, unwanted func(Entry) bool) {
	for _, entry := range s.search(selection) {
		if unwanted(entry.Entry) {
			s.retract(selection.Key, entry)
		}
	}
}

func (s *Shelf) retract(key string, entry filed) {
	s.writer.Append(archive.Item{Group: key, Name: entry.Tag, Class: classRetraction, Value: binary.AppendUvarint(nil, entry.slot)})
}

// Replace makes those entries a history's only ones, from sinceMS or the oldest of them on. It appends
// only what differs, since a move brings a history again with each record that claims it.
func (s *Shelf) Replace(key string, sinceMS int64, entries []Entry, eraMS int64) {
	encoded, lacking := make([]string, len(entries)), make(map[string]int, len(entries))
	for i, entry := range entries {
		encoded[i], sinceMS = string(Append(nil, entry)), min(sinceMS, entry.AdmittedMS-1)
		lacking[encoded[i]]++
	}
	for _, held := range s.search(Selection{Key: key, SinceMS: sinceMS}) {
		if lacking[string(held.encoded)] > 0 {
			lacking[string(held.encoded)]--
		} else {
			s.retract(key, held)
		}
	}
	for i, entry := range entries {
		if lacking[encoded[i]] > 0 {
			lacking[encoded[i]]--
			s.Add(key, entry, eraMS)
		}
	}
}

// CanExpire reports whether Expire would drop anything.
func (s *Shelf) CanExpire(throughMS int64) bool { return s.erasUntil(throughMS) > 0 }

// A Need is the entries that a task may yet read.
type Need struct {
	Selection
	Position uint64
}

// Expire drops the eras whose entries were all admitted by that time. It reads only those that are still
// needed, and files them again. So one old task does not keep every entry since.
func (s *Shelf) Expire(throughMS int64, needs []Need, eraMS int64) {
	type spare struct {
		key   string
		entry Entry
	}
	last, spared := s.lastSlotUntil(throughMS), map[uint64]spare{}
	for _, need := range needs {
		for _, entry := range s.search(need.Selection) {
			if entry.slot <= last && entry.Position <= need.Position {
				spared[entry.slot] = spare{need.Key, entry.Entry}
			}
		}
	}
	s.writer.Expire(last)
	for _, era := range s.eras.List[:s.erasUntil(throughMS)] {
		s.eras.ExpiredLodger = max(s.eras.ExpiredLodger, era.LastLodger)
	}
	if s.eras.List = s.eras.List[s.erasUntil(throughMS):]; len(spared) > 0 {
		s.reach(throughMS+1+eraMS, 0) // Or an idle cell would file them again at every turn.
	}
	for _, slot := range slices.Sorted(maps.Keys(spared)) {
		s.Add(spared[slot].key, spared[slot].entry, eraMS)
	}
}

// Import returns the items for a part of a history that was stored in some other way. Such parts
// come in no order of time, so they all go into one era.
func Import(eras *wire.Eras, key string, part []byte) (items []archive.Item, err error) {
	for len(part) > 0 {
		entry, rest, err := Cut(part)
		if err != nil {
			return nil, fmt.Errorf("decoding a history: %w", err)
		}
		if len(eras.List) == 0 {
			eras.List = []*wire.Era{{}}
		}
		eras.List[0].UntilMs = max(eras.List[0].UntilMs, entry.AdmittedMS)
		eras.OpenUntilMs = eras.List[0].UntilMs
		items, part = append(items, itemOf(key, entry.Tag, part[:len(part)-len(rest)])), rest
	}
	return items, nil
}
