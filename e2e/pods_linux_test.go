package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

// A manifest has the fields of any Kubernetes object that the tests go by.
type manifest struct {
	Kind     string
	Metadata struct{ Name, Namespace, UID, DeletionTimestamp string }
	Data     map[string][]byte
	Spec     struct {
		podSpec
		Template struct{ Spec podSpec }
	}
}

type podSpec struct {
	NodeName, ServiceAccountName, RestartPolicy string
	NodeSelector                                map[string]string
	SecurityContext                             struct{ RunAsUser, FSGroup int }
	Volumes                                     []podVolume
	Containers                                  []struct {
		Command      []string
		VolumeMounts []struct {
			Name, MountPath string
			ReadOnly        bool
		}
		Ports []struct {
			Name          string
			ContainerPort int
		}
		LivenessProbe, ReadinessProbe *podProbe
	}
}

type podProbe struct {
	HTTPGet struct{ Path, Port, Scheme string }
}

type podVolume struct {
	Name     string
	HostPath *struct{ Path string }
	Secret   *struct {
		SecretName  string
		Items       []struct{ Key, Path string }
		Optional    bool
		DefaultMode os.FileMode
	}
}

const zoneLabel = "topology.kubernetes.io/zone"

func readManifests(t *testing.T, text string) (all []manifest) {
	t.Helper()
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var tree any
		err := decoder.Decode(&tree)
		if errors.Is(err, io.EOF) {
			return all
		}
		must(t, err)
		asJSON, err := json.Marshal(tree)
		must(t, err)
		all = append(all, manifest{})
		must(t, json.Unmarshal(asJSON, &all[len(all)-1]))
	}
}

// isolate runs the test again with mounts, processes and a network of its own, which has only loopback.
// Out here it then returns "". In there it returns a folder that is removed once those mounts are gone.
func isolate(t *testing.T) (binary, work string) {
	if work := os.Getenv("E2E_ISOLATED"); work != "" {
		must(t, exec.Command("ip", "link", "set", "lo", "up").Run())
		return os.Getenv("E2E_BINARY"), work
	}
	unshare := []string{"--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"}
	if err := exec.Command("unshare", append(unshare, "ip", "link")...).Run(); err != nil {
		t.Skip("it makes namespaces: ", err)
	}
	binary = takeTurn(t)
	again := exec.Command("unshare", slices.Concat(unshare, os.Args, []string{"-test.run=^" + t.Name() + "$", "-test.v=true", "-test.count=1", "-test.testlogfile="})...)
	again.Env = append(os.Environ(), "E2E_ISOLATED="+t.TempDir(), "E2E_BINARY="+binary)
	output, err := again.CombinedOutput()
	if t.Logf("%s", output); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Fatal("it did not pass: ", err)
	}
	return "", ""
}

// A podRuntime does to a process what a kubelet does to a container. All pods share one network.
type podRuntime struct {
	t            *testing.T
	binary, work string
	// account returns the files of a service account, and env is in every pod.
	account func(name string) map[string][]byte
	env     []string
}

type runningPod struct {
	spec    podSpec
	dir     string
	process *os.Process
	// shown is what each of its Secrets' volumes has now.
	shown map[string]string
	ended chan struct{}
	err   error
}

// resolve gives each Service a name, here and in every pod.
func (r *podRuntime) resolve(manifests []manifest) {
	hosts := "127.0.0.1 localhost\n"
	for _, m := range manifests {
		if m.Kind == "Service" {
			hosts += fmt.Sprintf("127.0.0.1 %s.%s.svc\n", m.Metadata.Name, m.Metadata.Namespace)
		}
	}
	must(r.t, os.WriteFile(filepath.Join(r.work, "hosts"), []byte(hosts), 0o644))
	must(r.t, syscall.Mount(filepath.Join(r.work, "hosts"), "/etc/hosts", "", syscall.MS_BIND, ""))
}

func (r *podRuntime) volumeOf(pod string) string { return filepath.Join(r.work, "volumes", pod) }

func (r *podRuntime) logOf(pod string) string { return filepath.Join(r.work, pod+".log") }

// start gives the pod an empty root but for the binary, the libraries that the race detector needs, and its volumes.
func (r *podRuntime) start(name, host string, spec podSpec, secrets map[string]manifest) (*runningPod, error) {
	p := &runningPod{spec: spec, dir: filepath.Join(r.work, "pods", rand.Text()), shown: map[string]string{}, ended: make(chan struct{})}
	container, root, user := spec.Containers[0], filepath.Join(p.dir, "root"), spec.SecurityContext.RunAsUser
	err := errors.Join(p.project(secrets), bind(r.binary, root+container.Command[0], true), bind("/etc/hosts", root+"/etc/hosts", true), bind("/proc", root+"/proc", false))
	libraries, _ := filepath.Glob("/lib*") // The pattern is good.
	for _, folder := range libraries {
		err = errors.Join(err, bind(folder, root+folder, true))
	}
	for _, mount := range container.VolumeMounts {
		var volume podVolume
		if i := slices.IndexFunc(spec.Volumes, func(v podVolume) bool { return v.Name == mount.Name }); i >= 0 {
			volume = spec.Volumes[i]
		}
		source := filepath.Join(p.dir, mount.Name)
		switch {
		case volume.Secret != nil:
		case volume.HostPath != nil && volume.HostPath.Path == "/dev/shm":
			source = filepath.Join(r.work, "shm", host)
			err = errors.Join(err, os.MkdirAll(source, 0o755), os.Chmod(source, os.ModeSticky|0o777))
		case strings.HasPrefix(mount.Name, "kube-api-access"):
			err = errors.Join(err, publish(source, r.account(spec.ServiceAccountName), 0o440, spec.SecurityContext.FSGroup))
		case mount.Name == "data":
			source = r.volumeOf(name)
			err = errors.Join(err, os.MkdirAll(source+"/lost+found", 0o700), os.Chown(source, 0, spec.SecurityContext.FSGroup), os.Chmod(source, os.ModeSetgid|0o775))
		default:
			return nil, fmt.Errorf("%s: the volume %s is of a kind that is not imitated", name, mount.Name)
		}
		err = errors.Join(err, bind(source, root+mount.MountPath, mount.ReadOnly))
	}
	log, unopened := os.OpenFile(r.logOf(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err = errors.Join(err, unopened); err != nil {
		return nil, err
	}
	defer log.Close()
	command := &exec.Cmd{
		Path: container.Command[0], Args: container.Command, Dir: "/", Env: append([]string{"GORACE=" + os.Getenv("GORACE")}, r.env...), Stdout: log, Stderr: log,
		Stdin:       strings.NewReader(""),
		SysProcAttr: &syscall.SysProcAttr{Chroot: root, Credential: &syscall.Credential{Uid: uint32(user), Gid: uint32(spec.SecurityContext.FSGroup)}},
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p.process = command.Process
	go func() { p.err = command.Wait(); close(p.ended) }()
	return p, nil
}

func bind(source, target string, readOnly bool) error {
	info, err := os.Stat(source)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		err = os.MkdirAll(target, 0o755)
	default:
		err = errors.Join(os.MkdirAll(filepath.Dir(target), 0o755), os.WriteFile(target, nil, 0o644))
	}
	if err = errors.Join(err, syscall.Mount(source, target, "", syscall.MS_BIND|syscall.MS_REC, "")); err != nil || !readOnly {
		return err
	}
	return syscall.Mount("", target, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, "")
}

// project brings the pod's volumes up to date with their Secrets.
func (p *runningPod) project(secrets map[string]manifest) (err error) {
	for _, volume := range p.spec.Volumes {
		if volume.Secret == nil {
			continue
		}
		files := map[string][]byte{}
		for _, item := range volume.Secret.Items {
			if text, has := secrets[volume.Secret.SecretName].Data[item.Key]; has {
				files[item.Path] = text
			} else if !volume.Secret.Optional {
				return fmt.Errorf("the Secret %s lacks %s", volume.Secret.SecretName, item.Key)
			}
		}
		if all := fmt.Sprintf("%q", files); all != p.shown[volume.Name] {
			p.shown[volume.Name] = all
			err = errors.Join(err, publish(filepath.Join(p.dir, volume.Name), files, volume.Secret.DefaultMode, p.spec.SecurityContext.FSGroup))
		}
	}
	return err
}

// publish changes all of a folder's files at once, through a symbolic link.
func publish(folder string, files map[string][]byte, mode os.FileMode, group int) (err error) {
	version := ".." + rand.Text()
	for name, text := range files {
		path := filepath.Join(folder, version, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, text, mode), os.Chown(path, 0, group))
		top, _, _ := strings.Cut(name, "/")
		_ = os.Symlink("..data/"+top, filepath.Join(folder, top)) // It may be there.
	}
	return errors.Join(err, os.Symlink(version, folder+"/..new"), os.Rename(folder+"/..new", folder+"/..data"))
}

func (p *runningPod) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *runningPod) stop(signal os.Signal) {
	_ = p.process.Signal(signal) // It may have ended.
	<-p.ended
}

// prober checks no certificate, like a kubelet.
var prober = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func (p *runningPod) passes(probe *podProbe) bool {
	if probe == nil {
		return true
	}
	for _, port := range p.spec.Containers[0].Ports {
		if port.Name != probe.HTTPGet.Port {
			continue
		}
		if response, err := prober.Get(fmt.Sprintf("%s://127.0.0.1:%d%s", probe.HTTPGet.Scheme, port.ContainerPort, probe.HTTPGet.Path)); err == nil {
			response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
	}
	return false
}

func (p *runningPod) isReady() bool { return p.passes(p.spec.Containers[0].ReadinessProbe) }

// checkLogs fails the test if any pod panicked or raced.
func (r *podRuntime) checkLogs() {
	logs, _ := filepath.Glob(r.logOf("*")) // The pattern is good.
	for _, file := range logs {
		text, _ := os.ReadFile(file) // Then there is nothing to show.
		log := string(text)
		if strings.Contains(log, "panic:") || strings.Contains(log, "DATA RACE") {
			r.t.Errorf("%s has a panic or a race", file)
		}
		if r.t.Failed() {
			r.t.Logf("%s ends:\n%s", filepath.Base(file), log[max(0, len(log)-1500):])
		}
	}
}

func (r *podRuntime) awaitLogged(pod, phrase string) {
	r.t.Helper()
	eventually(r.t, func() error {
		if text, err := os.ReadFile(r.logOf(pod)); !strings.Contains(string(text), phrase) {
			return errors.Join(err, fmt.Errorf("%s has not logged %q", pod, phrase))
		}
		return nil
	})
}
