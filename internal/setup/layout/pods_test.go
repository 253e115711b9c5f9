package layout

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/kubernetes"
	"larchfield.example/unidose/pharmacy"
)

func podsIn(namespace string) *Pods {
	return &Pods{kubernetes.Settings{Namespace: namespace, Image: "unidose", VolumeGiB: 1}, []string{"east", "west", "north"}}
}

type manifest struct {
	Metadata struct{ Name, Namespace any }
	Data     map[string]string
	Spec     struct {
		Template struct {
			Spec struct {
				NodeSelector map[string]any `yaml:"nodeSelector"`
				Grace        int            `yaml:"terminationGracePeriodSeconds"`
				Containers   []struct {
					Command []string
					Mounts  []struct {
						Path string `yaml:"mountPath"`
					} `yaml:"volumeMounts"`
				}
			}
		}
	}
}

// manifestsIn returns those of one file by their names. A StatefulSet comes after its Service.
func manifestsIn(t *testing.T, d *config.Deployment, file string) map[any]manifest {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(kubernetes.Dir(d.Dir), file))
	if err != nil {
		t.Fatal(err)
	}
	all := map[any]manifest{}
	for _, document := range bytes.Split(text, []byte("\n---\n")) {
		var m manifest
		if err := yaml.Unmarshal(document, &m); err != nil {
			t.Fatal(err)
		}
		all[m.Metadata.Name] = m
	}
	return all
}

// holdersOf returns the names of the Secrets that have a file.
func holdersOf(t *testing.T, d *config.Deployment, file string) string {
	t.Helper()
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	var holders []string
	for name, secret := range manifestsIn(t, d, "2-secrets.yaml") {
		for _, value := range secret.Data {
			if value == base64.StdEncoding.EncodeToString(text) {
				holders = append(holders, name.(string))
			}
		}
	}
	slices.Sort(holders)
	return strings.Join(holders, " ")
}

func TestEachSecretGoesOnlyToThePodThatNeedsIt(t *testing.T) {
	d := mustInit(t, Options{Pods: podsIn("ward"), Standby: true})
	identity := filepath.Join(d.Dir, "my keys", "cabinet_1.pem")
	d.Systems[1].TLS, d.Systems[1].Insecure = &config.TLS{CA: "/vendor/ca.crt", Identity: identity}, false
	if _, err := WriteBundles(d); err == nil || !strings.Contains(err.Error(), "its pod would lack /vendor/ca.crt") {
		t.Errorf("a file outside the folder gave %v", err)
	}
	settings := podsIn("ward").Settings
	settings.Secrets, d.Doors.TLS = map[string]string{"/vendor": "vendor", "/tls": "company"}, &config.DoorsTLS{Cert: "/tls/tls.crt", Key: "/tls/tls.key"}
	for _, err := range []error{settings.Save(d.Dir), os.Mkdir(filepath.Dir(identity), 0o700), os.WriteFile(identity, []byte("a key"), 0o600), IssueKeys(d)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := WriteBundles(d); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]string{
		keys.CAKeyFile(d.Dir): "unidose-renewal", keys.BackupFile(d.Dir): "unidose-backup", access.TokenFile(d.Dir): "unidose-backup",
		keys.NodeFile(d.Dir, "a2"): "unidose-a2", identity: "unidose-shim-cabinet unidose-shim-cabinet-2",
		filepath.Join(charterFolder(d, d.Cells[0].Replicas[0]), "charter"): "",
	} {
		if got := holdersOf(t, d, file); got != want {
			t.Errorf("%s is in %q, and should be in %q", file, got, want)
		}
	}
	mounters := map[string][]string{}
	for name, m := range manifestsIn(t, d, "3-nodes.yaml") {
		for _, container := range m.Spec.Template.Spec.Containers {
			for _, mount := range container.Mounts {
				mounters[mount.Path] = append(mounters[mount.Path], strings.TrimPrefix(name.(string), "unidose-"))
			}
		}
	}
	for folder, want := range map[string]string{"/vendor": "shim-cabinet shim-cabinet-2", "/tls": "a1 a2 a3 a4 a5"} {
		if got := strings.Join(slices.Sorted(slices.Values(mounters[folder])), " "); got != want {
			t.Errorf("%s is mounted by %q, and should be by %q", folder, got, want)
		}
	}
}

func TestUsersTextStaysTextInAManifest(t *testing.T) {
	pods := podsIn("1e3")
	pods.Zones, pods.BackupTo = []string{"010", "true", "null"}, "s3://b/x: {$(HOME)}, \"'"
	d := mustInit(t, Options{Pods: pods})
	nodes := manifestsIn(t, d, "3-nodes.yaml")
	for _, replica := range d.Cells[0].Replicas {
		m := nodes["unidose-"+replica.Name]
		if zone := m.Spec.Template.Spec.NodeSelector["topology.kubernetes.io/zone"]; m.Metadata.Namespace != "1e3" || zone != replica.Zone {
			t.Errorf("%s is in the namespace %#v and the zone %#v", replica.Name, m.Metadata.Namespace, zone)
		}
	}
	command := manifestsIn(t, d, "4-chores.yaml")["unidose-backup"].Spec.Template.Spec.Containers[0].Command
	if !slices.Contains(command, "s3://b/x: {$$(HOME)}, \"'") {
		t.Errorf("the backup's command is %q", command)
	}
}

func TestWhatAClusterWouldRefuseLeavesNoFolder(t *testing.T) {
	for want, edit := range map[string]func(*Pods){
		"namespace":           func(p *Pods) { p.Namespace = "ward\nkind: Pod" },
		"the cluster's own":   func(p *Pods) { p.Namespace = "kube-system" },
		"image":               func(p *Pods) { p.Image = "a b" },
		"backup_to":           func(p *Pods) { p.BackupTo = "file:///tmp" },
		"three or more zones": func(p *Pods) { p.Zones = p.Zones[:2] },
		"each named once":     func(p *Pods) { p.Zones[0] = p.Zones[2] },
		"value of a label":    func(p *Pods) { p.Zones[0] = "east-" },
	} {
		pods, dir := podsIn("ward"), filepath.Join(t.TempDir(), "run")
		edit(pods)
		_, err := Init(pharmacy.Definition, dir, Options{Pods: pods})
		if _, absent := os.Stat(dir); err == nil || !strings.Contains(err.Error(), want) || absent == nil {
			t.Errorf("want %q and no folder, got %v and %v", want, err, absent)
		}
	}
}

func TestPodsAreSpreadOverTheZonesAndANewCellIsToo(t *testing.T) {
	d := mustInit(t, Options{Pods: podsIn("ward"), Standby: true, Spares: 2})
	if _, err := Grow(d, Growth{}); err != nil {
		t.Fatal(err)
	}
	nodes := manifestsIn(t, d, "3-nodes.yaml")
	zoneOf := func(node string) any {
		return nodes["unidose-"+node].Spec.Template.Spec.NodeSelector["topology.kubernetes.io/zone"]
	}
	for node, want := range map[string]string{"a2": "east", "a3": "west", "a5": "north", "a-spare1": "north", "b1": "east", "b4": "west", "b-spare2": "east"} {
		if got := zoneOf(node); got != want {
			t.Errorf("%s is in %v, and not in %s", node, got, want)
		}
	}
	for _, system := range d.Systems {
		if grace := nodes["unidose-"+system.Shims[0].Name].Spec.Template.Spec.Grace; grace < 3605 {
			t.Errorf("a shim of %s is killed after %d s, though a call may take an hour", system.Name, grace)
		}
		if zoneOf(system.Shims[0].Name) == zoneOf(system.Shims[1].Name) {
			t.Errorf("the shims of %s share a zone", system.Name)
		}
	}
	if _, err := Readdress(d, map[string]string{"a1": "10.0.0.1"}); err == nil {
		t.Error("a pod was given another address")
	}
}
