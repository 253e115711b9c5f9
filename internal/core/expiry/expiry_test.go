package expiry

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

type mapTable map[string][]byte

func (t mapTable) Get(key string) []byte { return t[key] }

func (t mapTable) Set(key string, value []byte) {
	if t[key] = value; value == nil {
		delete(t, key)
	}
}

func TestCohortsExpireJustAsTheirRecordsWouldOneByOne(t *testing.T) {
	random, table, state := rand.New(rand.NewPCG(1, 2)), mapTable{}, &wire.Cohorts{}
	queue := NewQueue(table, state)
	var kept []Record
	var last, expired, wantExpired uint64
	dates, wantDates := map[string]int64{}, map[string]int64{}
	for nowMS := int64(1000); nowMS < 4000; nowMS++ {
		for n := random.IntN(3); n > 0 && nowMS < 3000; n-- {
			last++
			record := Record{Slot: last, KeptFromMS: nowMS, DateMS: nowMS - random.Int64N(50), Keys: []string{strconv.FormatUint(last, 10)}}
			if random.IntN(5) == 0 {
				record.Foreign, record.KeptFromMS = "moved", nowMS+5-random.Int64N(100)
			}
			table[record.Keys[0]] = []byte("heard")
			queue.Add(record)
			kept = append(kept, record)
		}
		if random.IntN(20) == 0 {
			state = proto.CloneOf(state)
			queue = NewQueue(table, state)
		}
		for ; len(kept) > 0 && kept[0].KeptFromMS <= nowMS-500; kept = kept[1:] {
			wantExpired, wantDates[kept[0].Foreign] = kept[0].Slot, max(wantDates[kept[0].Foreign], kept[0].DateMS)
		}
		for {
			cohort, err := queue.Take(expired, nowMS-500)
			if err != nil {
				t.Fatal(err)
			}
			if cohort == nil {
				break
			}
			expired, dates[""] = cohort.LastSlot, max(dates[""], cohort.DateMs)
			for _, date := range cohort.Foreign {
				dates[date.Tenant] = max(dates[date.Tenant], date.DateMs)
			}
		}
		if expired != wantExpired || dates[""] != wantDates[""] || dates["moved"] != wantDates["moved"] {
			t.Fatalf("at %d, slot %d has expired with the dates %v, want %d and %v", nowMS, expired, dates, wantExpired, wantDates)
		}
	}
	if len(table) > 0 || expired != last || state.StoredBlocks < 2 {
		t.Errorf("%d keys are left after %d blocks, and slot %d of %d has expired", len(table), state.StoredBlocks, expired, last)
	}
}

func TestAMissingBlockExpiresNothing(t *testing.T) {
	if cohort, err := NewQueue(mapTable{}, &wire.Cohorts{StoredBlocks: 1}).Take(0, 1); cohort != nil || err == nil {
		t.Errorf("got %v, %v", cohort, err)
	}
}
