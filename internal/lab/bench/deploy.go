package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/internal/lab/slow"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

const (
	// stock is more than any run can take from one bin.
	stock = 1_000_000_000
	// startLimit is how long a cell has to serve after a node has started.
	startLimit = time.Minute
	// driver names this process among the measured ones.
	driver = "driver"
)

// setting is a line of unidose.toml to change: for one system, or everywhere.
type setting struct{ system, key, value string }

// deploy has the build under test write the deployment, since it would refuse a
// file with the keys of a later one.
func (r *run) deploy(ctx context.Context, dir string, port int) (err error) {
	args := []string{"init", dir, "--base-port", strconv.Itoa(port), "--ordering", cmp.Or(r.Ordering, config.OrderingLanes)}
	if r.Cells > 1 {
		args = append(args, "--cells", strconv.Itoa(r.Cells), "--skew", fmt.Sprint(r.Skew))
	}
	if r.Cabinets > 0 {
		args = append(args, "--cabinets", strconv.Itoa(r.Cabinets))
	}
	if r.Hospitals > 0 {
		args = append(args, "--hospitals", strconv.Itoa(r.Hospitals))
	}
	if r.standby {
		args = append(args, "--standby")
	}
	if r.zones != nil {
		hosts, err := r.layOutZones(dir)
		if err != nil {
			return err
		}
		args = append(args, "--hosts", hosts, "--skew", fmt.Sprint(r.Skew))
	}
	if r.slowDisks {
		if r.disks, err = slow.WatchDisks(); err != nil {
			return err
		}
	}
	if output, err := exec.CommandContext(ctx, r.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w: %s", r.Binary, err, output)
	}
	always := []setting{{key: "seed", value: fmt.Sprint(r.Seed)}, {key: "stock", value: strconv.Itoa(stock)}}
	if err := edit(dir, slices.Concat(always, r.settings, expiringAfter(r.Retention))...); err != nil {
		return err
	}
	if err := r.moveReplicas(dir); err != nil {
		return err
	}
	if r.deployment, err = config.Load(pharmacy.Definition, dir); err != nil {
		return err
	}
	if r.front != nil {
		if err := r.openFront(); err != nil {
			return err
		}
	}
	if r.ailments != nil {
		if err := r.frontSickCabinets(); err != nil {
			return err
		}
	}
	profiled, err := r.profiledBinaries(ctx)
	if err != nil {
		return err
	}
	r.cluster = cluster.New(r.deployment, cluster.Options{Binary: r.Binary, Command: func(node config.Node) []string {
		argv := node.Command
		if node.Role == config.RoleStandin {
			argv[0] = r.Self
			if r.front != nil || r.ailments != nil {
				argv[slices.Index(argv, r.deployment.Dir)] = behindFront(r.deployment.Dir)
			}
		}
		if profiled[argv[0]] {
			argv = append(argv, "--cpuprofile", profilePath(r.ProfileDir, r.name, node.Name))
		}
		if r.front != nil && node.Role == config.RoleShim {
			argv = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, shimDescriptors), "sh"}, argv...)
		}
		if machine := machineOf(node); machine != homeMachine {
			return r.network.Command(machine, argv)
		}
		return argv
	}})
	r.chooseSubjects()
	return nil
}

func (r *run) replicaFolder(dir string) string {
	if r.ReplicaDir == "" {
		return filepath.Join(dir, "data")
	}
	return filepath.Join(r.ReplicaDir, filepath.Base(dir))
}

var replicaData = regexp.MustCompile(`data = "data/([a-z]+\d)"`)

func (r *run) moveReplicas(dir string) error {
	text, err := os.ReadFile(config.File(pharmacy.Definition, dir))
	folder, absErr := filepath.Abs(r.replicaFolder(dir))
	if err := errors.Join(err, absErr); err != nil || r.ReplicaDir == "" {
		return err
	}
	return os.WriteFile(config.File(pharmacy.Definition, dir), replicaData.ReplaceAll(text, []byte(`data = "`+folder+`/$1"`)), 0o600)
}

func (r *run) profiledBinaries(ctx context.Context) (map[string]bool, error) {
	if r.ProfileDir == "" {
		return nil, nil
	}
	help, err := exec.CommandContext(ctx, r.Binary, "replica", "--help").Output()
	if err != nil {
		return nil, err
	}
	offered := bytes.Contains(help, []byte("--cpuprofile"))
	if !offered {
		r.logf("%s has no --cpuprofile, so only the stand-ins are profiled", r.Binary)
	}
	return map[string]bool{r.Binary: offered, r.Self: true}, os.MkdirAll(r.ProfileDir, 0o755)
}

func (r *run) chooseSubjects() {
	for _, node := range r.cluster.Nodes() {
		subject := usage.Subject{Name: node.Name, PID: func() int { return r.cluster.PID(node.Name) }}
		if node.Role != config.RoleStandin {
			if r.rival != nil {
				continue
			}
			subject.Service, subject.Data = true, node.Data
			if r.network == nil {
				subject.Metrics = func() ([]byte, error) { return r.metricsOf(node) }
			}
		}
		r.subjects = append(r.subjects, subject)
	}
	r.subjects = append(r.subjects, usage.Subject{Name: driver, PID: os.Getpid})
}

// tearDown ends the nodes, and removes what they keep outside the deployment.
func (r *run) tearDown() error {
	return errors.Join(r.cluster.Crashed(), r.cluster.Close(), r.removeMarkers())
}

func (r *run) removeMarkers() error {
	var errs []error
	markers, err := filepath.Glob(filepath.Join(r.deployment.MarkerDir, r.deployment.ID+"-*"))
	for _, marker := range markers {
		errs = append(errs, os.Remove(marker))
	}
	return errors.Join(append(errs, err)...)
}

func (r *run) waitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	return r.cluster.WaitServing(ctx)
}

// edit changes lines of the deployment's file, and leaves the rest as it is.
func edit(dir string, settings ...setting) error {
	bytes, err := os.ReadFile(config.File(pharmacy.Definition, dir))
	if err != nil {
		return err
	}
	text := string(bytes)
	for _, s := range settings {
		if text, err = s.apply(text); err != nil {
			return err
		}
	}
	return os.WriteFile(config.File(pharmacy.Definition, dir), []byte(text), 0o600)
}

func (s setting) apply(text string) (string, error) {
	const header = "\n[[system]]\n"
	line := regexp.MustCompile(`(?m)^([ \t]*` + s.key + ` = ).*$`)
	sections, found := strings.Split(text, header), false
	for i, section := range sections {
		if (s.system == "" || strings.HasPrefix(section, "name = "+strconv.Quote(s.system))) && line.MatchString(section) {
			sections[i], found = line.ReplaceAllString(section, "${1}"+s.value), true
		}
	}
	if !found {
		return "", fmt.Errorf("the configuration has no line for %s", strings.TrimSpace(s.system+" "+s.key))
	}
	return strings.Join(sections, header), nil
}
