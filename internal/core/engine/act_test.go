package engine_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func changeSettings(c *et.Cell, id uint64, edit func(*wire.Settings)) engine.Receipt {
	settings := proto.CloneOf(c.Settings())
	edit(settings)
	act := &wire.Act{Id: id, By: "ana", Why: "a test", Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}
	return c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}})
}

func TestALateResendOfAnActDoesNotUndoTheNextOne(t *testing.T) {
	c := et.New(t)
	changeSettings(c, 1, func(s *wire.Settings) { s.MaxInFlight = 10 })
	changeSettings(c, 2, func(s *wire.Settings) { s.MaxInFlight = 20 })
	changeSettings(c, 1, func(s *wire.Settings) { s.MaxInFlight = 10 })
	if limit, acts := c.Settings().MaxInFlight, c.ActCount(); limit != 20 || acts != 2 {
		t.Errorf("the limit is %d after %d acts", limit, acts)
	}
}

func TestSettingsThatCouldHarmAreDeclined(t *testing.T) {
	c := et.New(t)
	c.Offer(c.Order("o1", "p1", "d0001"))
	for name, edit := range map[string]func(*wire.Settings){
		"no window":                            func(s *wire.Settings) { s.WindowMs = 0 },
		"records forgotten while they count":   func(s *wire.Settings) { s.RetentionMs = s.WindowMs },
		"another ordering, with one in flight": func(s *wire.Settings) { s.Total = true },
	} {
		if receipt := changeSettings(c, 1, edit); receipt.Refusal != engine.Declined || c.ActCount() > 0 {
			t.Errorf("%s: %+v", name, receipt)
		}
	}
}

func TestAWindowThatIsNarrowedByMistakeAndPutBackLosesNoDose(t *testing.T) {
	c := et.New(t)
	full := c.Order("o1", "ann", "aspirin")
	full.Quantity = 4
	c.Dispense(full)
	window := c.Settings().WindowMs
	changeSettings(c, 1, func(s *wire.Settings) { s.WindowMs = (24 * time.Minute).Milliseconds() })
	c.Tick(time.Hour)
	c.Dispense(c.Order("prunes-the-chart", "ann", "saline"))

	changeSettings(c, 2, func(s *wire.Settings) { s.WindowMs = window })
	c.Place(c.Order("o2", "ann", "aspirin"), et.Free)
	c.Want("o2", "rejected dose_limit")
}

type countedDisk struct {
	et.Disk
	reads int
}

func (d *countedDisk) Get(key string) ([]byte, error) {
	d.reads++
	return d.Disk.Get(key)
}

// A replica goes through them all as it starts, and a stolen token may have left gigabytes.
func TestActsAreReadFromTheDiskOneAtATime(t *testing.T) {
	c := et.New(t)
	for id := range uint64(3) {
		changeSettings(c, id+1, func(*wire.Settings) {})
	}
	saved, writes := c.Save()
	c.Disk.Write(writes)
	disk := &countedDisk{Disk: c.Disk}
	restored, err := engine.Restore(c.Cell(), pharmacytest.Rules, disk, saved)
	if err != nil {
		t.Fatal(err)
	}
	disk.reads = 0
	var reads []int
	for range restored.ActsAfter(0) {
		reads = append(reads, disk.reads)
	}
	if !slices.Equal(reads, []int{1, 2, 3}) {
		t.Errorf("it had read %v acts by each one's turn", reads)
	}
}
