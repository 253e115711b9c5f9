package layout

import (
	"os"
	"reflect"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

func TestOnOneMachineEachSpareHasAZoneAndAKeyOfItsOwn(t *testing.T) {
	d := mustInit(t, Options{Cells: 2, Spares: maxSpares})
	if loaded, err := config.Load(d.App, d.Dir); err != nil || !reflect.DeepEqual(loaded.Cells, d.Cells) {
		t.Fatalf("the file has other cells than were planned: %v", err)
	}
	for _, cell := range d.Cells {
		zones := map[string]bool{}
		for _, machine := range cell.Machines() {
			zones[machine.Zone] = true
			if _, err := keys.Load(d.Dir, machine.Name); err != nil {
				t.Error(err)
			}
		}
		if len(zones) != 3+maxSpares {
			t.Errorf("cell %s has the zones %v", cell.Name, zones)
		}
	}
	if _, err := Init(d.App, t.TempDir(), Options{Spares: maxSpares + 1}); err == nil {
		t.Error("it made more spares than there are ports for")
	}
}

func TestASpareGoesToNoHostThatHasAnotherMachineOfItsCell(t *testing.T) {
	d, err := initHosts(t, `[[region]]
cells = 2
host = [
  {name = "db1", zone = "z1", runs = ["replica", "shim", "standin", "spare"]},
  {name = "db2", zone = "z2", runs = ["replica"]},
  {name = "db3", zone = "z3", runs = ["replica"]},
  {name = "db4", zone = "z4", runs = ["spare"]},
  {name = "db5", zone = "z4", runs = ["spare"]},
]`)
	if err != nil {
		t.Fatal(err)
	}
	for _, cell := range d.Cells {
		var hosts []string
		for _, spare := range cell.Spares {
			hosts = append(hosts, spare.Host+" "+spare.Zone)
			bundle := BundleDir(d.Dir, spare.Host)
			for _, needed := range []string{keys.NodeFile(bundle, spare.Name), access.DigestsFile(bundle)} {
				if _, err := os.Stat(needed); err != nil {
					t.Error(err)
				}
			}
		}
		if slices.Sort(hosts); !slices.Equal(hosts, []string{"db4 z4", "db5 z4"}) {
			t.Errorf("the spares of cell %s are on %v", cell.Name, hosts)
		}
	}
}
