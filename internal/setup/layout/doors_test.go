package layout

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

func TestTheDoorsKeyGoesOnlyToHostsThatServeClients(t *testing.T) {
	d, err := initHosts(t, hostsText("east", 1, 1, 1, 1))
	if err != nil {
		t.Fatal(err)
	}
	d.Systems[0].Shims[0].Host = "edge"
	d.Doors.TLS = &config.DoorsTLS{Cert: "/elsewhere/door.crt", Key: filepath.Join(d.Dir, "keys", "door.key")}
	if err := os.WriteFile(d.Doors.TLS.Key, []byte("a key"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := WriteBundles(d); err != nil {
		t.Fatal(err)
	}
	for _, node := range d.Nodes("") {
		serves := slices.ContainsFunc(d.Cells[0].Replicas, func(r config.Replica) bool { return r.Host == node.Host })
		if _, err := os.Stat(filepath.Join(BundleDir(d.Dir, node.Host), "keys", "door.key")); (err == nil) != serves {
			t.Errorf("%s serves clients: %v, and its key: %v", node.Host, serves, err)
		}
	}
}
