package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/kubernetes"
	"larchfield.example/unidose/internal/sys/sleep"
)

var controlPlaneDir = flag.String("kubernetes", "", "the folder with etcd, kube-apiserver, kube-controller-manager, kube-scheduler and kubectl")

const inWard = "/api/v1/namespaces/ward/"

// A controlPlane is Kubernetes' own programs on an isolated network. The test plays every host's kubelet.
type controlPlane struct {
	*podRuntime
	token, config string
	http          *http.Client

	mu sync.Mutex
	// pods is by their UIDs, and down has the hosts that are off.
	pods map[string]*runningPod
	down map[string]bool
}

func startControlPlane(r *podRuntime) *controlPlane {
	t, in := r.t, func(name string) string { return filepath.Join(r.work, name) }
	k := &controlPlane{podRuntime: r, token: rand.Text(), config: in("kubeconfig"), pods: map[string]*runningPod{}, down: map[string]bool{}}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	encoded, err := x509.MarshalECPrivateKey(key)
	must(t, errors.Join(err,
		os.WriteFile(in("accounts.key"), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}), 0o600),
		os.WriteFile(in("tokens.csv"), []byte(k.token+",admin,admin,system:masters\n"), 0o600),
		os.WriteFile(k.config, fmt.Appendf(nil, `{apiVersion: v1, kind: Config, current-context: c, contexts: [{name: c, context: {cluster: c, user: u}}],
  clusters: [{name: c, cluster: {server: "https://127.0.0.1:6443", certificate-authority: %q}}], users: [{name: u, user: {token: %q}}]}`, in("apiserver.crt"), k.token), 0o600)))
	run := func(name string, args ...string) { // They end with the test's namespace.
		log, err := os.Create(r.logOf(name))
		must(t, err)
		defer log.Close()
		command := exec.Command(filepath.Join(*controlPlaneDir, name), args...)
		command.Stdout, command.Stderr = log, log
		must(t, command.Start())
	}
	run("etcd", "--data-dir", in("etcd"))
	run("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--cert-dir="+r.work, "--token-auth-file="+in("tokens.csv"), "--authorization-mode=RBAC", "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file="+in("accounts.key"), "--service-account-signing-key-file="+in("accounts.key"),
		"--disable-admission-plugins=TaintNodesByCondition")
	eventually(t, func() error {
		trust, err := (&config.TLS{CA: in("apiserver.crt")}).Load()
		if err != nil {
			return err
		}
		k.http = &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: patience}
		return k.ask("GET", "/readyz", "", nil)
	})
	alone := []string{"--kubeconfig=" + k.config, "--leader-elect=false", "--secure-port=0"}
	run("kube-scheduler", alone...)
	run("kube-controller-manager", append(alone, "--kube-api-qps=200", "--controllers=statefulset,deployment,replicaset,job,disruption,serviceaccount,persistentvolume-binder")...)

	r.env = []string{"KUBERNETES_SERVICE_HOST=127.0.0.1", "KUBERNETES_SERVICE_PORT=6443"}
	r.account = func(name string) map[string][]byte {
		var granted struct{ Status struct{ Token string } }
		authority, err := os.ReadFile(in("apiserver.crt"))
		if err := errors.Join(err, k.ask("POST", inWard+"serviceaccounts/"+name+"/token", "{}", &granted)); err != nil {
			t.Error(err)
		}
		return map[string][]byte{"token": []byte(granted.Status.Token), "ca.crt": authority}
	}
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		for sleep.For(t.Context(), 300*time.Millisecond) {
			if err := k.tendPods(); err != nil {
				t.Log(err) // A pod may have gone meanwhile. Anything lasting fails a wait.
			}
		}
	}()
	return k
}

func (k *controlPlane) ask(method, path, body string, into any) error {
	request, err := http.NewRequest(method, "https://127.0.0.1:6443"+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + k.token}, "Content-Type": {"application/json"}}
	if method == "PATCH" {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := k.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= 300 {
		return errors.Join(err, fmt.Errorf("%s %s: %s %s", method, path, response.Status, text))
	}
	if into == nil {
		return nil
	}
	return json.Unmarshal(text, into)
}

func (k *controlPlane) kubectl(stdin string, args ...string) (string, error) {
	command := exec.Command(filepath.Join(*controlPlaneDir, "kubectl"), append([]string{"--kubeconfig", k.config, "--cache-dir", k.work + "/cache"}, args...)...)
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	if err != nil || strings.Contains(string(output), "Warning") {
		return "", errors.Join(err, fmt.Errorf("kubectl %q: %s", args, output))
	}
	return string(output), nil
}

func (k *controlPlane) mustKubectl(stdin string, args ...string) {
	k.t.Helper()
	_, err := k.kubectl(stdin, args...)
	must(k.t, err)
}

// addZone adds two hosts, and volumes that any host can mount.
func (k *controlPlane) addZone(zone string) {
	for _, host := range []string{zone + "-1", zone + "-2"} {
		must(k.t, k.ask("POST", "/api/v1/nodes", fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"kubernetes.io/hostname": %[1]q, %q: %q}},
			"status": {"capacity": {"cpu": "8", "memory": "32Gi", "pods": "100"}}}`, host, zoneLabel, zone), nil))
	}
	for i := range 10 {
		must(k.t, k.ask("POST", "/api/v1/persistentvolumes", fmt.Sprintf(`{"metadata": {"name": "%s-%d"},
			"spec": {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`, zone, i), nil))
	}
}

func (k *controlPlane) tendPods() error {
	var pods, secretList struct{ Items []manifest }
	if err := errors.Join(k.ask("GET", inWard+"pods", "", &pods), k.ask("GET", inWard+"secrets", "", &secretList)); err != nil {
		return err
	}
	secrets := map[string]manifest{}
	for _, secret := range secretList.Items {
		secrets[secret.Metadata.Name] = secret
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	var errs []error
	for _, pod := range pods.Items {
		if pod.Spec.NodeName != "" && !k.down[pod.Spec.NodeName] {
			errs = append(errs, k.tend(pod, secrets))
		}
	}
	return errors.Join(errs...)
}

func (k *controlPlane) tend(pod manifest, secrets map[string]manifest) (err error) {
	name, uid := pod.Metadata.Name, pod.Metadata.UID
	p := k.pods[uid]
	if pod.Metadata.DeletionTimestamp != "" {
		if p != nil {
			p.stop(syscall.SIGTERM)
		}
		return k.ask("DELETE", inWard+"pods/"+name, fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, uid), nil)
	}
	if p == nil {
		if p, err = k.start(name, pod.Spec.NodeName, pod.Spec.podSpec, secrets); err != nil {
			return err
		}
		k.pods[uid] = p
	}
	phase, ready := "Running", "False"
	switch {
	case p.hasEnded() && p.err == nil:
		phase = "Succeeded"
	case p.hasEnded():
		phase = "Failed"
	case p.isReady():
		ready = "True"
	}
	status := fmt.Sprintf(`{"status": {"phase": %q, "conditions": [{"type": "Ready", "status": %q}]}}`, phase, ready)
	if p.shown["status"] != status {
		if err := k.ask("PATCH", inWard+"pods/"+name+"/status", status, nil); err != nil {
			return err
		}
		p.shown["status"] = status
	}
	return p.project(secrets)
}

// loseZone kills its pods, and marks them unready as the controller of nodes would.
func (k *controlPlane) loseZone(zone string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.down[zone+"-1"], k.down[zone+"-2"] = true, true
	var pods struct{ Items []manifest }
	must(k.t, k.ask("GET", inWard+"pods", "", &pods))
	for _, pod := range pods.Items {
		if p := k.pods[pod.Metadata.UID]; p != nil && k.down[pod.Spec.NodeName] {
			p.stop(syscall.SIGKILL)
			must(k.t, k.ask("PATCH", inWard+"pods/"+pod.Metadata.Name+"/status", `{"status": {"conditions": [{"type": "Ready", "status": "False"}]}}`, nil))
		}
	}
}

// await waits until an object shows that text at a JSONPath.
func (k *controlPlane) await(object, path, want string) {
	k.t.Helper()
	eventually(k.t, func() error {
		got, err := k.kubectl("", "get", "-n", "ward", object, "-o", "jsonpath="+path)
		if got != want {
			return errors.Join(err, fmt.Errorf("%s has %s = %q, and not %q", object, path, got, want))
		}
		return nil
	})
}

func (k *controlPlane) pod(node string) (pod manifest) {
	must(k.t, k.ask("GET", inWard+"pods/"+podOf(node), "", &pod))
	return pod
}

func (k *controlPlane) mayEvict(node string) error {
	return k.ask("POST", inWard+"pods/"+podOf(node)+"/eviction?dryRun=All", fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, podOf(node)), nil)
}

// generationServed is of the certificate that a client of the Service sees at that replica.
func (c *cell) generationServed(name string) string {
	trust, err := keys.Trusting(c.deployment.Dir)
	must(c.t, err)
	trust.ServerName = "unidose.ward.svc"
	conn, err := tls.Dial("tcp", c.member(name).API, trust)
	must(c.t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

func TestOnAControlPlane(t *testing.T) {
	if *controlPlaneDir == "" {
		t.Skip("`.ci/run kubernetes` runs it")
	}
	binary, work := isolate(t)
	if work == "" {
		return
	}
	r := &podRuntime{t: t, binary: binary, work: work}
	c, _ := initPods(r, "--zones", "east,west,north", "--spares", "1")
	k := startControlPlane(r)
	for _, zone := range []string{"east", "west", "north"} {
		k.addZone(zone)
	}
	// No stand-in may be lost with the zone.
	k.mustKubectl("", "taint", "node", "east-1", "east-2", "avoid:PreferNoSchedule")
	manifests := kubernetes.Dir(c.deployment.Dir) + "/"
	k.mustKubectl("", "apply", "-f", manifests)
	jobs, err := c.command("found", "--kubernetes")
	must(t, err)
	k.mustKubectl(jobs, "create", "-f", "-")
	k.await("job/unidose-found-a", "{.status.succeeded}", "1")
	k.await("pdb/unidose-cell-a", "{.status.currentHealthy} {.status.disruptionsAllowed}", "5 1")
	must(t, errors.Join(k.mayEvict("a3"), k.mayEvict("a-spare1")))
	traffic := c.play()

	// A renewal reaches the running nodes, and the old manifests don't take it back.
	first := c.generationServed("a3")
	k.mustKubectl("", "create", "job", "-n", "ward", "renewal", "--from", "cronjob/unidose-renewal")
	k.await("job/renewal", "{.status.succeeded}", "1")
	for _, node := range append([]string{"a-spare1", "shim-cabinet"}, replicas...) {
		r.awaitLogged(podOf(node), "using a new certificate")
	}
	renewed := c.generationServed("a3")
	k.mustKubectl("", "apply", "-f", manifests)
	k.mustKubectl("", "apply", "--server-side", "-f", manifests)

	k.await("deployment/unidose-a3-anchor", "{.status.readyReplicas}", "1")
	k.loseZone("east")
	traffic.awaitAcknowledged()
	k.await("pdb/unidose-cell-a", "{.status.currentHealthy} {.status.disruptionsAllowed}", "3 0")
	if err := k.mayEvict("a3"); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		t.Errorf("the eviction of a third replica gave %v", err)
	}
	// The scheduler would now rather use the zone's other host, which has no marker of a3.
	deleted := k.pod("a3")
	k.mustKubectl("", "taint", "node", deleted.Spec.NodeName, "avoid:PreferNoSchedule")
	k.mustKubectl("", "delete", "pod", "-n", "ward", podOf("a3"))
	k.await("pod/"+podOf("a3"), "{.spec.nodeName} {.status.conditions[0].status} {.status.phase}", deleted.Spec.NodeName+" True Running")
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
	if served := c.generationServed("a3"); served == first || served != renewed {
		t.Errorf("a3 began with the certificate %s, was given %s, and now has %s", first, renewed, served)
	}

	// With no anchor, as after a drain, a pod is free to move.
	moved := k.pod("a-spare1").Spec.NodeName
	k.mustKubectl("", "drain", moved, "--pod-selector", "seat=a-spare1", "--disable-eviction")
	k.await("pod/"+podOf("a-spare1"), "{.spec.nodeName}", map[string]string{"north-1": "north-2", "north-2": "north-1"}[moved])
	k.await("deployment/unidose-a-spare1-anchor", "{.status.readyReplicas}", "1")
}
