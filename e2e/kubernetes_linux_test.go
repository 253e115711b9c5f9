package e2e

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/kubernetes"
	"larchfield.example/unidose/pharmacy"
)

// initPods returns a cell whose nodes are left to the runtime to start, and its manifests.
func initPods(r *podRuntime, flags ...string) (*cell, []manifest) {
	t, dir := r.t, filepath.Join(r.work, "run")
	t.Cleanup(r.checkLogs)
	if output, err := exec.Command(r.binary, append([]string{"init", dir, "--kubernetes", "ward"}, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	d, err := config.Load(pharmacy.Definition, dir)
	must(t, err)
	slackTiming(d)
	must(t, d.Save())
	for _, system := range d.Systems { // The audit reads their logs from out here.
		system.Standin.Data = filepath.Join(r.volumeOf(podOf(system.Standin.Name)), system.Standin.Name)
	}
	c := &cell{Cluster: cluster.New(d, cluster.Options{Binary: r.binary}), t: t, deployment: d}
	c.caller = c.newCaller(http2)
	c.mustRun("bundle")
	files, err := filepath.Glob(kubernetes.Dir(dir) + "/*")
	must(t, err)
	var manifests []manifest
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(t, err)
		manifests = append(manifests, readManifests(t, string(text))...)
	}
	r.resolve(manifests)
	return c, manifests
}

func podOf(node string) string { return "unidose-" + node + "-0" }

func secretsOf(manifests []manifest) map[string]manifest {
	secrets := map[string]manifest{}
	for _, m := range manifests {
		if m.Kind == "Secret" {
			secrets[m.Metadata.Name] = m
		}
	}
	return secrets
}

// Each zone is one host here. TestOnAControlPlane has Kubernetes choose among several.
func TestTheCommandsOfTheManifestsFoundACellOnceAndOutliveAZoneAndAPod(t *testing.T) {
	binary, work := isolate(t)
	if work == "" {
		return
	}
	r := &podRuntime{t: t, binary: binary, work: work}
	c, manifests := initPods(r)
	specs, pods := map[string]podSpec{}, map[string]*runningPod{}
	start := func(name string) {
		var err error
		pods[name], err = r.start(name, specs[name].NodeSelector[zoneLabel], specs[name], secretsOf(manifests))
		must(t, err)
	}
	startAll := func() {
		for _, m := range manifests {
			if name := m.Metadata.Name + "-0"; m.Kind == "StatefulSet" || m.Kind == "Job" {
				specs[name] = m.Spec.Template.Spec
				start(name)
			}
		}
	}
	awaitPod := func(node string) {
		t.Helper()
		eventually(t, func() error {
			if p := pods[podOf(node)]; !p.isReady() || !p.passes(p.spec.Containers[0].LivenessProbe) {
				return errors.New(node + " fails a probe")
			}
			return nil
		})
	}
	startAll()
	jobs, err := c.command("found", "--kubernetes")
	must(t, err)
	specs["found"] = readManifests(t, jobs)[0].Spec.Template.Spec
	start("found")
	r.awaitLogged("found", "cell a is founded")
	for _, node := range append([]string{"shim-cabinet", "shim-cabinet-2"}, replicas...) {
		awaitPod(node)
	}

	traffic := c.play()
	for name, spec := range specs {
		if spec.NodeSelector[zoneLabel] == "z1" {
			pods[name].stop(syscall.SIGKILL)
		}
	}
	traffic.awaitAcknowledged()
	pods[podOf("a3")].stop(syscall.SIGTERM)
	start(podOf("a3"))
	awaitPod("a3")
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()

	const backup = "unidose-backup-to-volume-0"
	pods[backup].stop(syscall.SIGTERM) // Its next turn may be a minute away.
	start(backup)
	eventually(t, func() error {
		_, err := c.command("backup", "--verify", "--to", "file://"+r.volumeOf(backup)+"/backups")
		return err
	})

	// The cluster is lost, with every witness, and all that was kept is applied to another.
	for _, p := range pods {
		p.stop(syscall.SIGKILL)
	}
	must(t, errors.Join(os.RemoveAll(r.volumeOf("")), os.RemoveAll(filepath.Join(work, "shm"))))
	startAll()
	c.says(c.deployment.Dir, false, "no right to found", "found", "--kubernetes")
	c.awaitStatus("fenced")
	wantAnswer(t, c.caller.put("a1", newOrder("after", "ann", "d0001", 1)), http.StatusServiceUnavailable)
}
