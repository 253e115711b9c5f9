package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/core/app"
)

// Names end up in certificates, file names and argument lists.
var (
	namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

const (
	year = 365 * 24 * time.Hour
	// maxInFlightLimit keeps a typing slip from lifting the bound on memory.
	maxInFlightLimit = 1 << 20
	minKeepLogBytes  = 16 << 10
	maxKeepLogBytes  = 1 << 30
)

// Validate reports every setting that is missing or unsafe, each by name.
func (d *Deployment) Validate() error {
	v := validator{app: d.App, owners: map[string]string{}, processes: map[string]process{}}
	v.name("id", d.ID)
	v.require(d.Ordering == OrderingLanes || d.Ordering == OrderingTotal,
		"ordering: %q is neither %q nor %q", d.Ordering, OrderingLanes, OrderingTotal)
	v.require(minKeepLogBytes <= d.KeepLogBytes && d.KeepLogBytes <= maxKeepLogBytes,
		"keep_log_bytes: %d is not between %d and %d", d.KeepLogBytes, minKeepLogBytes, maxKeepLogBytes)
	v.tasks(d.Tasks)
	v.timing(d.Timing)
	v.require(len(d.Cells) > 0, "cell: there must be at least one")
	for _, cell := range d.Cells {
		v.cell(cell)
	}
	for _, retired := range d.Retired {
		v.name("retired: name", retired.Name)
		v.require(!slices.Contains(d.CellNames(), retired.Name), "retired %s: it is also a cell", retired.Name)
		v.require(slices.Contains(d.CellNames(), retired.Heir), "retired %s: heir: there is no cell %q", retired.Name, retired.Heir)
	}
	v.systems(d.Systems, d.Cells)
	v.service(d)
	for _, node := range d.Nodes("") {
		v.require(node.Host == "" || hostPattern.MatchString(node.Host), "%s %s: host: %q is not a machine's name", node.Role, node.Name, node.Host)
	}
	if sections := d.App.Config.Sections; sections != nil {
		v.problems = append(v.problems, sections.Check(d.Sections))
	}
	v.folders(d)
	v.issuers(d.Issuers)
	v.doors(d.Doors)
	return errors.Join(v.problems...)
}

// validator gathers problems, so that one run reports them all.
type validator struct {
	app      *app.Definition
	problems []error
	// owners maps each value that must be unique to the setting that has it.
	owners    map[string]string
	processes map[string]process
}

func (v *validator) require(ok bool, format string, args ...any) {
	if !ok {
		v.problems = append(v.problems, fmt.Errorf(format, args...))
	}
}

func (v *validator) unique(setting, kind, value string) bool {
	key := kind + " " + value
	owner, taken := v.owners[key]
	v.require(!taken, "%s: %q is already used by %s", setting, value, owner)
	v.owners[key] = setting
	return !taken
}

func (v *validator) name(setting, name string) {
	v.require(namePattern.MatchString(name),
		"%s: %q must be 1 to 63 of a-z, 0-9 and -, and not start with -", setting, name)
}

func (v *validator) node(role Role, name string) {
	setting := fmt.Sprintf("%s %s: name", role, name)
	v.name(setting, name)
	v.unique(setting, "node", name)
}

func (v *validator) address(setting, address string) {
	v.hostPort(setting, address)
	v.unique(setting, "address", address)
}

func (v *validator) hostPort(setting, address string) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	v.require(splitErr == nil && portErr == nil && port > 0 && IsHost(host), "%s: %q is not HOST:PORT", setting, address)
}

// IsHost reports whether the text is a machine's name or IP address.
func IsHost(text string) bool { return hostPattern.MatchString(text) || net.ParseIP(text) != nil }

func (v *validator) between(setting string, d Duration, least, most time.Duration) {
	v.require(least <= d.Duration && d.Duration <= most, "%s: %v is not between %v and %v", setting, d, least, most)
}

func (v *validator) tasks(o Tasks) {
	at := v.app.Say("{task}s.")
	v.between(at+"window", o.Window, time.Second, year)
	v.between(at+"ahead", o.Ahead, 0, year)
	v.between(at+"deadline", o.Deadline, 100*time.Millisecond, year)
	v.between(at+"retention", o.Retention, time.Second, 100*year)
	// A resend is let in for window + ahead after its task's admission, and a task that
	// waits out its deadline counts entries of a history that are window + deadline old.
	least := o.Window.Duration + o.Ahead.Duration + o.Deadline.Duration
	v.require(o.Retention.Duration >= least,
		"%sretention: %v is below window + ahead + deadline = %v, so %s could be forgotten while it still counts",
		at, o.Retention, least, v.app.Say("a {task}"))
	v.require(1 <= o.MaxInFlight && o.MaxInFlight <= maxInFlightLimit,
		"%smax_in_flight: %d is not between 1 and %d", at, o.MaxInFlight, maxInFlightLimit)
	v.require(1 <= o.MaxDeferred && o.MaxDeferred <= math.MaxInt32, "%smax_deferred: %d is not between 1 and %d", at, o.MaxDeferred, math.MaxInt32)
	for _, name := range o.Defer {
		v.require(slices.Contains(v.app.Systems(), name), "%sdefer: there is no system %q", at, name)
	}
}

func (v *validator) timing(t Timing) {
	v.between("timing.election", t.Election, 50*time.Millisecond, time.Minute)
	v.timeout("timing.silence", t.Silence)
	v.timeout("timing.call", t.Call)
	v.between("timing.replace_after", t.ReplaceAfter, 100*time.Millisecond, year)
}

func (v *validator) timeout(setting string, d Duration) {
	v.between(setting, d, 50*time.Millisecond, time.Hour)
}

func (v *validator) cell(cell Cell) {
	v.name("cell.name", cell.Name)
	v.unique("cell.name", "cell", cell.Name)
	v.require(len(cell.Replicas) == CellSize,
		"cell %s: has %d replicas, and must have exactly %d", cell.Name, len(cell.Replicas), CellSize)
	const majority = CellSize/2 + 1
	inZone := map[string]int{}
	for _, r := range cell.Replicas {
		v.machine(RoleReplica, r)
		inZone[r.Zone]++
		v.require(inZone[r.Zone] != majority,
			"cell %s: zone %q holds a majority of the replicas, so losing it would stop the cell", cell.Name, r.Zone)
	}
	for _, spare := range cell.Spares {
		v.machine(RoleSpare, spare)
	}
}

func (v *validator) machine(role Role, r Replica) {
	at := fmt.Sprintf("%s %s: ", role, r.Name)
	v.node(role, r.Name)
	v.name(at+"zone", r.Zone)
	v.address(at+"api", r.API)
	v.address(at+"peer", r.Peer)
	for _, port := range v.app.Config.Ports {
		if address := r.Ports[port.Key]; address != "" {
			v.address(at+port.Key, address)
		}
	}
}

func (v *validator) systems(systems []System, cells []Cell) {
	names := v.app.Systems()
	for _, s := range systems {
		v.require(slices.Contains(names, s.Name), "system.name: %q is not one of %v", s.Name, names)
		v.instance(&s)
		v.systemAddress(s.Protocol, "system "+s.Label()+": address", s.Address)
		v.protocol(s, cells)
		v.require(len(s.Shims) > 0, "system %s: needs at least one shim", s.Label())
		for _, shim := range s.Shims {
			v.unique("system "+s.Label()+" at "+s.Address+": shim", "shim of "+s.Label(), shim.Name)
			if v.shared(RoleShim, shim.Name, process{s.Name, shim.Data, shim.Host, shim.Monitor}) && shim.Monitor != "" {
				v.address("shim "+shim.Name+": monitor", shim.Monitor)
			}
		}
		if s.Standin != nil {
			v.shared(RoleStandin, s.Standin.Name, process{system: s.Name, data: s.Standin.Data, host: s.Standin.Host})
			v.standin(s.Standin)
		}
	}
}

func (v *validator) standin(s *Standin) {
	at := "standin " + s.Name + ": "
	v.between(at+"min_latency", s.MinLatency, 0, time.Hour)
	v.between(at+"max_latency", s.MaxLatency, s.MinLatency.Duration, time.Hour)
	v.between(at+"slow_latency", s.SlowLatency, 0, time.Hour)
	v.require(0 <= s.SlowShare && s.SlowShare <= 1, "%sslow_share: %v is not between 0 and 1", at, s.SlowShare)
	v.require(0 <= s.LostReplyShare && s.LostReplyShare <= 1,
		"%slost_reply_share: %v is not between 0 and 1", at, s.LostReplyShare)
	for _, setting := range v.app.Config.Standin {
		v.require(s.Settings[setting.Key] >= 0, "%s%s: %d is negative", at, setting.Key, s.Settings[setting.Key])
	}
	v.require(s.Seed <= math.MaxInt64, "%sseed: %d is too large for TOML", at, s.Seed)
}

// folders checks that emptying or restoring one node's data folder can touch
// nothing else: not another node's, not the markers, not the keys.
func (v *validator) folders(d *Deployment) {
	type folder struct{ setting, path string }
	folders := []folder{{"marker_dir", d.MarkerDir}}
	for _, node := range d.Nodes("") {
		folders = append(folders, folder{fmt.Sprintf("%s %s: data", node.Role, node.Name), node.Data})
	}
	owners := map[string]string{}
	for _, f := range folders {
		v.require(f.path != "", "%s: is missing", f.setting)
		v.unique(f.setting, "folder", d.absolute(f.path))
	}
	for _, f := range folders[1:] {
		owners[d.absolute(f.path)] = f.setting
	}
	for _, f := range append(folders, folder{"the configuration file", d.File()}) {
		for path := d.absolute(f.path); path != filepath.Dir(path); {
			path = filepath.Dir(path)
			owner, inside := owners[path]
			v.require(!inside, "%s: %q is inside the folder of %s", f.setting, f.path, owner)
		}
	}
}
