package migrate

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The file is what ecc3a521 saved at library 0, which did not take "aspirin " for aspirin. Ann has had aspirin, and
// her order o2 of warfarin has passed its checks and called the cabinet. It can't be rejected after that.
func TestAnOrderThatPassedAPaddedCodeAtLibrary0EndsAsItBegan(t *testing.T) {
	var old struct {
		Now   time.Time
		Saved []byte
		Disk  et.Disk
	}
	text, err := os.ReadFile("../../../testdata/formats/12-padded-code.json")
	if err == nil {
		err = json.Unmarshal(text, &old)
	}
	if err == nil {
		old.Saved, err = Convert(12, "a", nil, old.Saved, mapTable(old.Disk))
	}
	if err != nil {
		t.Fatal(err)
	}
	c := et.Resume(t, old.Now, old.Saved, old.Disk)
	c.Open("formulary", et.Ordered|et.Settle)
	c.Reply("cabinet", "o2", et.Released)
	c.Want("o2", "dispensed")
	c.Place(c.Order("o3", "ann", "warfarin"), strings.Replace(et.Clashing, `"aspirin"`, `"aspirin "`, 1))
	c.Want("o3", "rejected interaction")
}
