package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// A shelf is where one history is stored. Each tag's entries are a part with a key of its own,
// so that a task pays only for the tags that it uses, however long the history is. The history's
// own key lists the tags that have a part, oldest first, each after its length.
type shelf struct {
	table *table
	key   string
	get   func(key string) []byte
}

func (e *Engine) shelfOf(tenant string, claim Claim) shelf {
	return shelf{e.table, string(e.stateKey(tenant, claim)), func(key string) []byte { return e.table.getRecent([]byte(key)) }}
}

func (v *View) shelfOf(tenant string, claim Claim) shelf {
	return shelf{&v.table, string(appendStateKey(nil, tenant, claim, false)), v.get}
}

// partPrefix begins the key of every part of every history.
const partPrefix = 'g'

// partKey gives the length of the history's key, since that and the tag may hold any bytes.
func (s shelf) partKey(tag string) string {
	return string(appendCounted([]byte{partPrefix}, s.key)) + tag
}

func appendCounted(to []byte, text string) []byte {
	return append(binary.AppendUvarint(to, uint64(len(text))), text...)
}

func (s shelf) tags() (tags []string) {
	list := s.get(s.key)
	for text := string(list); len(list) > 0; {
		length, start := binary.Uvarint(list)
		if start <= 0 || length > uint64(len(list)-start) {
			s.table.fail(errors.New("the list of a history's tags is damaged"))
			return nil
		}
		end := start + int(length)
		tags, list, text = append(tags, text[start:end]), list[end:], text[end:]
	}
	return tags
}

func (s shelf) setTags(tags []string) {
	var list []byte
	for _, tag := range tags {
		list = appendCounted(list, tag)
	}
	s.table.set(s.key, list)
}

// parts returns those of the tags or, with nil tags, all of them.
func (s shelf) parts(tags []string) (parts [][]byte) {
	if tags == nil {
		tags = s.tags()
	} else if len(tags) > 1 {
		tags = slices.Compact(slices.Sorted(slices.Values(tags)))
	}
	for _, tag := range tags {
		if part := s.get(s.partKey(tag)); part != nil {
			parts = append(parts, part)
		}
	}
	return parts
}

// whole returns every entry, in order.
func (s shelf) whole() []byte {
	history, err := merge(s.parts(nil), anyEntry)
	if err != nil {
		s.table.fail(err)
	}
	return history
}

// keep leaves a tag with those of its entries, and of the added ones, that are wanted.
func (s shelf) keep(tag string, wanted func(Entry) bool, added ...Entry) {
	switch had, has := s.rewrite(tag, wanted, added); {
	case has && !had:
		s.table.set(s.key, appendCounted(slices.Clip(s.get(s.key)), tag))
	case had && !has:
		s.setTags(slices.DeleteFunc(s.tags(), func(other string) bool { return other == tag }))
	}
}

// rewrite is keep, but for the list of tags. It reports whether the tag had a part, and has one.
func (s shelf) rewrite(tag string, wanted func(Entry) bool, added []Entry) (had, has bool) {
	key := s.partKey(tag)
	old := s.get(key)
	entries, err := appendWanted(nil, old, wanted)
	if err != nil {
		s.table.fail(err)
	}
	var part []byte
	for _, entry := range append(entries, added...) {
		if wanted(entry) {
			part = appendEntry(part, entry)
		}
	}
	if !bytes.Equal(part, old) {
		s.table.set(key, part)
	}
	return old != nil, part != nil
}

// prune is keep for one tag, and then for the oldest until one has entries left. A slow task may
// have kept a tag from being pruned when its own last record expired.
func (s shelf) prune(tag string, wanted func(Entry) bool) {
	s.keep(tag, wanted)
	tags, gone := s.tags(), 0
	for ; gone < len(tags); gone++ {
		if _, has := s.rewrite(tags[gone], wanted, nil); has {
			break
		}
	}
	if gone > 0 {
		s.setTags(tags[gone:])
	}
}

// replace makes the history one that CutEntry can take apart.
func (s shelf) replace(history []byte) {
	for _, tag := range s.tags() {
		s.table.set(s.partKey(tag), nil)
	}
	entries, err := appendWanted(nil, history, anyEntry)
	if err != nil {
		s.table.fail(err)
	}
	var tags []string
	parts := map[string][]byte{}
	for _, entry := range entries {
		if parts[entry.Tag] == nil {
			tags = append(tags, entry.Tag)
		}
		parts[entry.Tag] = appendEntry(parts[entry.Tag], entry)
	}
	for _, tag := range tags {
		s.table.set(s.partKey(tag), parts[tag])
	}
	s.setTags(tags)
}
