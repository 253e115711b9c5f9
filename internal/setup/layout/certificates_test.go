package layout

import (
	"os"
	"testing"

	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy"
)

func TestASwitchThatStopsShortOfThePlacementCannotBeFollowedByADrop(t *testing.T) {
	d, err := Init(pharmacy.Definition, t.TempDir(), Options{Cells: 1})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(err)
	authority := func() *keys.Authority {
		loaded, err := keys.LoadAuthority(d.Dir)
		must(err)
		return loaded
	}
	must(authority().Add())

	obstacle := PlacementFile(d.Dir) + ".new"
	must(os.MkdirAll(obstacle+"/full", 0o700))
	if SwitchAuthority(d, authority()) == nil {
		t.Fatal("the placement was written after all")
	}
	must(os.RemoveAll(obstacle))
	must(IssueKeys(d)) // The daily renewal.
	if authority().Drop() == nil {
		t.Fatal("the authority that signed the placement was dropped")
	}

	must(SwitchAuthority(d, authority()))
	must(authority().Drop())
	_, err = ReadPlacement(d)
	must(err)
}
