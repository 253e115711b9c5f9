package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"larchfield.example/unidose/internal/sys/bucket"
)

// A cold bucket will not give some of its objects. Its list may say so.
type cold struct {
	memory
	withheld map[string][]byte
	says     bool
	gets     *atomic.Int64
}

func (c cold) Get(ctx context.Context, name string) ([]byte, error) {
	if c.gets.Add(1); c.withheld[name] != nil {
		return nil, errors.New("it is not to be had")
	}
	return c.memory.Get(ctx, name)
}

func (c cold) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes, err := c.memory.List(ctx, folder)
	for name := range sizes {
		if c.says && c.withheld[folder+"/"+name] != nil {
			sizes[name] = bucket.Archived
		}
	}
	return sizes, err
}

func (v Vault) withholding(says bool, withholds func(name string) bool) Vault {
	withheld := maps.Clone(v.objects())
	maps.DeleteFunc(withheld, func(name string, _ []byte) bool { return !withholds(name) })
	return Vault{cold{v.Bucket.(memory), withheld, says, &atomic.Int64{}}, v.Key}
}

var large = cell{last: 5000}

func TestPiecesThatTheStoreWillNotGiveAreSentAgain(t *testing.T) {
	for _, says := range []bool{true, false} {
		t.Run(fmt.Sprint("the list says so: ", says), func(t *testing.T) {
			v := newVault(t)
			large.mustBackUp(t, v)
			v = v.withholding(says, func(name string) bool { return strings.HasSuffix(name, ".piece") })
			if losses := large.mustBackUp(t, v).Losses; len(losses) != 1 || !strings.Contains(losses[0].Error(), archivingAdvice) {
				t.Errorf("it reported %v", losses)
			}
			_, err := v.Verify(t.Context(), "a")
			must(t, err)
		})
	}
}

func TestOneWithheldPieceIsFoundWithinATurnOfTheSamples(t *testing.T) {
	v := newVault(t)
	first := large.mustBackUp(t, v)
	v = v.withholding(false, func(name string) bool { return name == "a/"+first.objectsOf("table")[5].Name })
	for range len(first.Objects)/sampleSize + 1 {
		large.mustBackUp(t, v)
	}
	_, err := v.Verify(t.Context(), "a")
	must(t, err)
}

func TestASoundStoreIsAskedOnlyForASample(t *testing.T) {
	v := newVault(t)
	first := large.mustBackUp(t, v)
	v = v.withholding(true, func(string) bool { return false })
	second := large.mustBackUp(t, v)
	if gets := int(v.Bucket.(cold).gets.Load()); gets > 2*sampleSize || len(first.Objects) < 3*sampleSize || second.Losses != nil {
		t.Errorf("for %d objects it made %d reads, and reported %v", len(first.Objects), gets, second.Losses)
	}
}
