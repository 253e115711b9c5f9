package shelf

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

const testEraMS = 10

func newShelf(t *testing.T) *Shelf {
	return New(archive.NewLog(&archive.Version{}, archive.Entries, func(uint64) {}), &wire.Eras{}, func(err error) { t.Fatal(err) })
}

func TestAShelfReadsLikeListsThatAreRewritten(t *testing.T) {
	const retentionMS = 200
	random, s, lists := rand.New(rand.NewPCG(1, 2)), newShelf(t), map[string][]Entry{}
	for nowMS := int64(1000); nowMS < 3000; nowMS++ {
		key, tag := fmt.Sprint("key", random.IntN(3)), fmt.Sprint("tag", random.IntN(3))
		unlucky := func(e Entry) bool { return int64(e.Position)%7 == nowMS%7 }
		switch random.IntN(30) {
		case 0:
			s.Retract(Selection{Key: key}, unlucky)
			lists[key] = slices.DeleteFunc(lists[key], unlucky)
		case 1:
			lists[key] = slices.DeleteFunc(lists[key], func(e Entry) bool { return unlucky(e) || e.AdmittedMS <= nowMS-retentionMS })
			s.Replace(key, 0, lists[key], testEraMS)
		default:
			entry := Entry{ID: fmt.Sprint(nowMS), AdmittedMS: nowMS - random.Int64N(40), Tag: tag, Position: uint64(nowMS + random.Int64N(20)), Rank: uint64(nowMS)}
			s.Add(key, entry, testEraMS)
			lists[key] = append(lists[key], entry)
		}
		s.Expire(nowMS-retentionMS, nil, testEraMS)

		selection, position := Selection{key, nil, [][]string{nil, {tag}, {tag, "tag0"}}[nowMS%3], nowMS - random.Int64N(retentionMS), 0}, uint64(nowMS)
		want := slices.DeleteFunc(slices.Clone(lists[key]), func(e Entry) bool {
			return e.AdmittedMS <= selection.SinceMS || e.Position > position || selection.Tags != nil && !slices.Contains(selection.Tags, e.Tag)
		})
		slices.SortStableFunc(want, func(a, b Entry) int { return cmp.Compare(a.Position, b.Position) })
		if got := s.Read(selection, position); !bytes.Equal(got, Append(nil, want...)) {
			entries, _ := Decode(got)
			t.Fatalf("at %d, %+v has %v, want %v", nowMS, selection, entries, want)
		}
	}
	if kept := s.log.Last() - s.log.Expired(); kept > 3*retentionMS {
		t.Errorf("%d items are kept", kept)
	}
}

func TestAnOldTaskKeepsOnlyTheEntriesThatItMayRead(t *testing.T) {
	s, whole := newShelf(t), Selection{Key: "ann", SinceMS: 5}
	needed := Entry{ID: "needed", AdmittedMS: 10, Position: 2}
	s.Add("ann", Entry{ID: "outlived", AdmittedMS: 5, Position: 1}, testEraMS)
	s.Add("ann", needed, testEraMS)
	s.Add("ann", Entry{ID: "later", AdmittedMS: 11, Position: 9}, testEraMS)
	s.Add("bob", Entry{ID: "other", AdmittedMS: 11, Position: 3}, testEraMS)
	for throughMS := range int64(1000) {
		s.Expire(throughMS, []Need{{whole, 4}, {whole, 5}}, testEraMS)
	}
	if got := s.Read(Selection{Key: "ann"}, math.MaxUint64); !bytes.Equal(got, Append(nil, needed)) || s.log.Last() != s.log.Expired()+1 || s.log.Last() > 1000/testEraMS {
		t.Errorf("the history is %q, in slots %d to %d", got, s.log.Expired()+1, s.log.Last())
	}
}

func TestAHistoryThatComesAgainAppendsNothing(t *testing.T) {
	s, entries := newShelf(t), []Entry{{ID: "a", AdmittedMS: 1}, {ID: "a", AdmittedMS: 1}, {ID: "b", AdmittedMS: 2}}
	s.Replace("ann", 1, entries, testEraMS)
	s.Replace("ann", 1, entries, testEraMS)
	if s.log.Last() != 3 {
		t.Errorf("%d items were appended", s.log.Last())
	}
}
