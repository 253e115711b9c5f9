package layout

import (
	"net"
	"os"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy"
)

func mustInit(t *testing.T, options Options) *config.Deployment {
	t.Helper()
	d, err := Init(pharmacy.Definition, t.TempDir(), options)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestInitWritesWhatItReturnsWithKeysForEveryNode(t *testing.T) {
	d := mustInit(t, Options{Cells: 2, Standby: true, Ordering: config.OrderingTotal})
	if loaded, err := config.Load(d.App, d.Dir); err != nil || !reflect.DeepEqual(loaded, d) {
		t.Fatalf("loaded %+v (%v), want %+v", loaded, err, d)
	}
	count := map[config.Role]int{}
	for _, node := range d.Nodes("") {
		count[node.Role]++
		if _, err := keys.Load(d.Dir, node.Name); err != nil && node.Role != config.RoleStandin {
			t.Error(err)
		}
	}
	if want := (map[config.Role]int{"replica": 10, "shim": 8, "standin": 4}); !reflect.DeepEqual(count, want) {
		t.Errorf("got %v, want %v", count, want)
	}
}

func TestManyCellsKeepToTheirPortsAndRunOnPastZ(t *testing.T) {
	d, err := plan(pharmacy.Definition, "/srv/unidose", Options{BasePort: 2000, Cells: 28})
	if err != nil {
		t.Fatal(err)
	}
	if got := d.Cells[25].Name + " " + d.Cells[26].Name + " " + d.Cells[27].Replicas[4].Name; got != "z aa ab5" {
		t.Errorf("got the names %s", got)
	}
	for i, cell := range d.Cells {
		for _, replica := range cell.Replicas {
			for _, address := range []string{replica.API, replica.Peer} {
				_, text, _ := net.SplitHostPort(address)
				// The block's first port stays unused: tests hold it as a claim.
				if port, _ := strconv.Atoi(text); port <= 2000+100*i || port >= 2100+100*i {
					t.Errorf("%s is at %s", replica.Name, address)
				}
			}
		}
	}
}

func amongStandins(cabinet Outside) []Outside {
	return []Outside{cabinet, {System: "formulary", Standin: true}, {System: "billing", Standin: true}, {System: "register", Standin: true}}
}

func TestOutsideSystemHasOnlyTheAbilitiesNamed(t *testing.T) {
	outside, err := ParseOutside("cabinet=10.0.0.7:4100,settle,insecure")
	if err != nil {
		t.Fatal(err)
	}
	d := mustInit(t, Options{Outside: amongStandins(outside)})
	if s, _ := d.System("cabinet"); s.Address != "10.0.0.7:4100" || s.Ordered || !s.Settle || s.Standin != nil {
		t.Errorf("the cabinet is %+v", s)
	}
	if s, _ := d.System("billing"); !s.Ordered || !s.Settle || s.Standin == nil {
		t.Errorf("billing is %+v", s)
	}
}

func TestASystemThatIsNotOnLoopbackNeedsTLSUnlessItIsCalledInsecure(t *testing.T) {
	for text, allowed := range map[string]bool{
		"cabinet=127.0.0.1:4100,ordered,settle": true, "cabinet=localhost:4100": true, "cabinet=[::1]:4100": true,
		"cabinet=10.0.0.7:4100,tls": true, "cabinet=10.0.0.7:4100,insecure": true,
		"cabinet=10.0.0.7:4100": false, "cabinet=localhost.example:80,http": false, "cabinet=10.0.0.7:4100,tls,insecure": false,
	} {
		outside, err := ParseOutside(text)
		if err != nil {
			t.Fatal(err)
		}
		dir := t.TempDir()
		if _, err = Init(pharmacy.Definition, dir, Options{Outside: amongStandins(outside)}); err == nil {
			_, err = config.Load(pharmacy.Definition, dir)
		}
		if allowed != (err == nil) || !allowed && !strings.Contains(err.Error(), "insecure") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestRefusedOptionsWriteNothing(t *testing.T) {
	cabinet := Outside{System: "cabinet", Address: "c:1"}
	for want, options := range map[string]Options{
		"do not fit":    {BasePort: 65500},
		"ordering":      {Ordering: "none"},
		"given twice":   {Outside: []Outside{cabinet, cabinet}},
		"is not one of": {Outside: []Outside{{System: "ledger", Address: "l:1"}}},
		"not HOST:PORT": {Outside: []Outside{{System: "cabinet", Address: "c"}}},
	} {
		dir := t.TempDir()
		if _, err := Init(pharmacy.Definition, dir, options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want one that says %q", err, want)
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%+v left %v behind", options, left)
		}
	}
}

func TestInitRefusesADeploymentOrItsRemains(t *testing.T) {
	d := mustInit(t, Options{})
	if _, err := Init(pharmacy.Definition, d.Dir, Options{}); err == nil {
		t.Error("a deployment was overwritten")
	}
	if err := os.WriteFile(d.Systems[0].ActionLog(), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(d.File()); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(pharmacy.Definition, d.Dir, Options{}); err == nil {
		t.Error("an old action log was adopted")
	}
}

func TestReissuedCertificateNamesTheNewHost(t *testing.T) {
	d := mustInit(t, Options{})
	d.Cells[0].Replicas[0].API = "orders.example:443"
	if err := IssueKeys(d); err != nil {
		t.Fatal(err)
	}
	identity, err := keys.Load(d.Dir, "a1")
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"orders.example", "a1", "localhost", "127.0.0.1"} {
		if err := identity.Serving().Certificates[0].Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParseOutside(f *testing.F) {
	for _, seed := range []string{"cabinet=c:1", "billing=[::1]:2,ordered,settle", "cabinet=c:1,fast", "cabinet"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		o, err := ParseOutside(text)
		if err != nil {
			return
		}
		rest, ok := strings.CutPrefix(text, o.System+"="+o.Address)
		if !ok || o.Ordered != strings.Contains(rest, ",ordered") || o.Settle != strings.Contains(rest, ",settle") ||
			strings.NewReplacer(",ordered", "", ",settle", "").Replace(rest) != "" {
			t.Errorf("%q was read as %+v", text, o)
		}
	})
}
