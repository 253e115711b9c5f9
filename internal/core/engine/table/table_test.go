package table_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
)

func TestReadsSeeEachWriteBeforeAndAfterItsSaveReachesTheDisk(t *testing.T) {
	disk := tabletest.Disk{"a": []byte("old"), "b": []byte("old"), "d": []byte("old")}
	tb := table.Open(disk)
	tb.Set("a", []byte("saved"))
	tb.Set("b", nil)
	writes := tb.Save()
	tb.Set("c", []byte("open"))
	check := func(when string) {
		t.Helper()
		if keys := tb.Keys("", "z", -1); string(tb.Get("a")) != "saved" || !slices.Equal(keys, []string{"a", "c", "d"}) {
			t.Errorf("%s: a is %q, among %v", when, tb.Get("a"), keys)
		}
		if keys := tb.Keys("a", "z", 1); !slices.Equal(keys, []string{"c"}) {
			t.Errorf("%s: the first key after a is %v", when, keys)
		}
	}
	check("while it is saved")
	for _, write := range writes {
		disk[write.Key] = write.Value
	}
	tb.Saved()
	check("afterwards")
}

func TestAFrozenTableSeesNoLaterWrite(t *testing.T) {
	tb := tabletest.New()
	tb.Set("a", []byte("before"))
	frozen := tb.Freeze(tabletest.Disk{})
	if tb.Set("a", []byte("after")); string(frozen.Get("a")) != "before" {
		t.Errorf("it has %q", frozen.Get("a"))
	}
}

func TestTheDigestTellsTheOrderOfWrites(t *testing.T) {
	one, other := tabletest.New(), tabletest.New()
	one.Set("a", nil)
	one.Set("b", nil)
	other.Set("b", nil)
	other.Set("a", nil)
	if one.Digest == other.Digest {
		t.Error("both have the same")
	}
}

func TestABrokenInvariantOutlastsARecovery(t *testing.T) {
	tb := tabletest.New()
	defer func() {
		if recover() == nil || tb.Err() == nil {
			t.Errorf("it did not panic, or Err is %v", tb.Err())
		}
	}()
	tb.Assert(false, "a claim")
}
