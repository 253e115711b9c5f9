package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestARestoredCellIsFencedAndDeniesWhatFollowedItsBackup(t *testing.T) {
	e, err := engine.Restore("a", pharmacytest.Rules, et.Disk{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	e.Begin(&wire.Entry{Settings: et.New(t).Settings(), Stretch: 7})
	e.HashEntry([]byte("the first"))
	e.End()
	backedUp := e.Point()
	e.FenceAsRestored()
	if a := e.Ancestry(); a.Contradicts(7, backedUp.Index, backedUp.Hash) || !a.Contradicts(7, backedUp.Index+100, 0) {
		t.Error("its history does not leave the old one just after the backup")
	}
	e.Begin(&wire.Entry{})
	e.Apply(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_Found{Found: true}}}})
	if e.End(); e.Halt() != engine.Fenced {
		t.Errorf("the halt is %q", e.Halt())
	}
}

func TestTheNewestBackupGivesTheAgeAndIsNoListedAct(t *testing.T) {
	c := et.New(t)
	if _, backedUp := c.BackupAgeMS(); backedUp {
		t.Error("a new cell has a backup")
	}
	acts := c.ActCount()
	for _, agoMS := range []int64{1000, 5000} {
		c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: uint64(agoMS), Kind: &wire.Act_BackedUpMs{BackedUpMs: c.NowMS() - agoMS}}}})
	}
	c.Tick(time.Second)
	if ageMS, _ := c.BackupAgeMS(); ageMS != 2000 || c.ActCount() != acts {
		t.Errorf("the age is %d ms, and there are %d more acts", ageMS, c.ActCount()-acts)
	}
}
