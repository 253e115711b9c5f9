// Package config describes a deployment: the one file that a person edits, and the
// folder around it. The file is named for the application, as NAME.toml.
package config

import (
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// CellSize is the number of replicas in every cell. It is fixed so that the
// quorum can never shrink.
const CellSize = 5

// Deployment is the contents of the configuration file.
type Deployment struct {
	// App is the application that the deployment runs.
	App *app.Definition `toml:"-"`
	// Dir is the absolute path of the folder that holds the file.
	Dir string `toml:"-"`
	// Warnings are about what the file says and Load did not take.
	Warnings []string `toml:"-"`

	// ID is random, and tells this deployment's disks from any other's.
	ID string `toml:"id"`
	// Total ordering puts each outside log in position order as a whole. That gain is a promise, and
	// was not measured as a figure. It is off because one slow call then stalls every task. In the
	// quietest of four runs at 3,000 tasks a second, the median added wait was 324 ms against 11 with
	// lanes, and 4,888 against 18 when one call in 1,000 took 2 s. Turn it on only if you need the
	// logs in that order. See journal/ordering.md.
	Ordering string    `toml:"ordering"` // "lanes" or "total"
	Tasks    Tasks     `toml:"-"`        // The table is named in the application's words.
	Timing   Timing    `toml:"timing"`
	Cells    []Cell    `toml:"cell"`
	Retired  []Retired `toml:"retired"`
	Systems  []System  `toml:"system"`
	// Issuers let clients in with an identity provider's JWTs, so that they need no token of ours.
	// That gain was not measured. There is none by default, since the provider and its keys are the
	// site's own. Add one if your clients already sign in with a provider. journal/access.md has the
	// cost: over 100 µs to verify a JWT, and 0.46 µs each time after that.
	Issuers []Issuer `toml:"issuer"`
	Doors   Doors    `toml:"doors"`
	// Sections points to the application's own part of the file, if it has one.
	Sections any `toml:"-"`

	// MarkerDir holds each replica's marker. It must be outside every data
	// folder, on a file system that does not outlive the boot.
	MarkerDir string `toml:"marker_dir"`
	// KeepLogBytes is the most log that a replica keeps for peers that fall behind.
	KeepLogBytes int `toml:"keep_log_bytes"`
}

// Tasks holds the settings that decide what happens to a task.
type Tasks struct {
	// Window is how far back a history counts, and how old a new task may be.
	Window Duration `toml:"window"`
	// Ahead is how far in the future a new task may be dated.
	Ahead Duration `toml:"ahead"`
	// Deadline is how long a task that has changed nothing outside may wait.
	Deadline Duration `toml:"deadline"`
	// Retention is how long records and histories are kept after a task ends.
	Retention Duration `toml:"retention"`
	// MaxInFlight bounds the unfinished tasks of one cell.
	MaxInFlight int `toml:"max_in_flight"`
	// Defer names the systems whose calls may wait on disk while they are away, and
	// MaxDeferred bounds the tasks of one cell that wait so.
	Defer       []string `toml:"defer"`
	MaxDeferred int      `toml:"max_deferred"`
}

// Timing holds the settings that decide how fast a fault is noticed.
type Timing struct {
	// Election is the longest that a leader may be silent before it is replaced.
	Election Duration `toml:"election"`
	// Silence is how long a shim, or a busy outside system, may be silent
	// before its epoch is closed.
	Silence Duration `toml:"silence"`
	// Call is how long a call may go unanswered before it is in doubt.
	Call Duration `toml:"call"`
	// ReplaceAfter is how long a replica may be silent before a spare takes its name.
	ReplaceAfter Duration `toml:"replace_after"`
}

// QuietGap is the longest silence of an idle link that is well. Replicas send 16 heartbeats
// in Election, and shims more than that in Silence.
func (t Timing) QuietGap() time.Duration { return max(t.Election.Duration, t.Silence.Duration) / 16 }

// Cell is five replicas and one Raft group.
type Cell struct {
	Name string `toml:"name"`
	// Replicas are in Raft id order: the first is 1.
	Replicas []Replica `toml:"replica"`
	// Spares are machines that wait to take the name of a replica that has fallen silent.
	Spares []Replica `toml:"spare"`
	// Holders, and the machines as the file has them, are set only by Seated.
	Holders  *wire.Holders `toml:"-"`
	machines []Replica
}

// Replica is one member of a cell.
type Replica struct {
	Name string `toml:"name"`
	Zone string `toml:"zone"`
	// API is the HOST:PORT at which clients reach it, and Peer the one at which
	// replicas and shims do.
	API  string `toml:"api"`
	Peer string `toml:"peer"`
	// Ports has the HOST:PORT of each of the application's own ports that is open, by its key.
	Ports map[string]string `toml:"-"`
	Data  string            `toml:"data"`
	// Host, if set, names the machine that runs it.
	Host string `toml:"host"`
	// heldBy is set only by Seated.
	heldBy string
}

// System is one instance of an outside system, and the shims in front of it.
type System struct {
	Name string `toml:"name"`
	// Instance tells it from the others of that name. One of them may go without.
	Instance string `toml:"instance"`
	// Tenants, if there are any, are the only ones that it serves. Otherwise it serves those that no other
	// instance lists or, if it is Retired, nobody. Their key is in the application's words.
	Tenants []string `toml:"-"`
	Retired bool     `toml:"-"`
	Address string   `toml:"address"`
	// Real marks a system that acts on the world though it is on loopback, as one behind a tunnel does. It is
	// read through IsReal. It is off because a system on loopback is most often a mock. See journal/real-systems.md.
	Real bool `toml:"real"`
	// SimulatedAt, if set, says that the table's abilities are those of a stand-in at that host.
	SimulatedAt string `toml:"simulated_at"`
	// Timing is read through Deployment.TimingOf.
	Timing SystemTiming `toml:"timing"`
	// Ordered says that the system performs a connection's calls as they arrive, so a lane may have
	// many calls out at once in place of one. That gain was not measured by itself. It is off, except
	// for the stand-ins that init writes, because a false claim lets a lane's calls pass each other.
	// Turn it on if the system truly has the ability. journal/connectors.md says that it can hold over
	// MLLP. No entry is about the default.
	Ordered bool `toml:"ordered"`
	// Settle says that the system can tell whether a call was performed, and void it if not. Doubts
	// then clear with no person, and a stand-in's lost reply is asked for after 300 to 400 ms, where
	// otherwise the call goes into doubt after 3 s. It is off, except for the stand-ins that init
	// writes, because a system that says void and then performs the call would perform it twice. Turn
	// it on if the system truly has the ability. See journal/patience.md.
	Settle bool `toml:"settle"`
	// Store says that the system names its database when it is asked, and is read through HasStore. Even its
	// first call then needs no person if it is lost, and a copy of the database voids nothing. It is off, except
	// for stand-ins, because a copy that kept the name could void a call that was performed. Turn it on if the
	// system truly has the ability. See journal/proof-of-a-void.md.
	Store *bool `toml:"store"`
	// Repeatable lets a read-only call be made again after an error or a lost shim, where otherwise its
	// task fails. It is off because the system then sees some calls twice, which it may count or bill.
	// Turn it on if that does no harm. See journal/rest.md.
	Repeatable bool `toml:"repeatable"`
	// Cells, if set, are the only ones that call it. The others have their own.
	Cells []string `toml:"cells"`
	// Protocol is one of Protocols, or rest, go or once. Over http, calls are posted to Path, and as many
	// can be out at once as there are Sockets.
	Protocol string `toml:"protocol"`
	Path     string `toml:"path"`
	Sockets  int    `toml:"sockets"`
	// Mapping is the file that describes a REST API. See package mapping.
	Mapping string `toml:"mapping"`
	// TokenFile has the token of a service that is called by the protocol once.
	TokenFile string `toml:"token_file"`
	// TLS is set when the system is reached over TLS.
	//
	// TLS keeps calls private and replies unforged, and neither that gain nor its cost was measured.
	// It is off because the system must offer it. Turn it on for any system that is not on loopback,
	// which is otherwise refused. See the entry in journal/bugs.md on data that went to other machines
	// in the clear.
	TLS *TLS `toml:"tls"`
	// Insecure lets a system that is not on loopback be reached without TLS.
	//
	// Its only gain, which was not measured, is to reach a system that has no TLS. It is off because
	// whoever is on that network can read calls and forge replies. Turn it on only if you trust that
	// network. The command init does so for stand-ins on other machines that have no TLS. See the same
	// entry in journal/bugs.md as for TLS.
	Insecure bool `toml:"insecure"`
	// Shims beyond the first are standbys. A shim dials the replicas, so it needs
	// no address of its own.
	//
	// A standby takes over from a shim that has failed, after about 140 ms if the system can settle
	// (journal/patience.md). With one, a frozen shim gave a p99 of 172 ms in the worst second
	// (journal/performance-of-ecc3a521.md). That page has no figure for a run without one. On one
	// machine there is none by default, since it would be lost with the first. The command init gives one
	// wherever hosts in two zones run shims: see journal/distant-zones.md.
	Shims []Shim `toml:"shim"`
	// Standin is set when the deployment runs its own stand-in at Address.
	Standin *Standin `toml:"standin"`
}

// Shim is one shim process.
type Shim struct {
	Name string `toml:"name"`
	Data string `toml:"data"`
	// Host, if set, names the machine that runs it.
	Host string `toml:"host"`
	// Monitor, if set, is the HOST:PORT of its metrics and health checks.
	Monitor string `toml:"monitor"`
}

// Standin is a simulated outside system. Its abilities are its System's.
type Standin struct {
	Name string `toml:"name"`
	Data string `toml:"data"`
	// Host, if set, names the machine that runs it.
	Host       string   `toml:"host"`
	Seed       uint64   `toml:"seed"`
	MinLatency Duration `toml:"min_latency"`
	MaxLatency Duration `toml:"max_latency"`
	// SlowShare of the calls take SlowLatency instead.
	//
	// A share above zero shows what a slow call does to the other tasks, and gains nothing that could
	// be measured. It is zero because it is a fault. Set it in a test, as the row slow-calls does in
	// journal/ordering.md.
	SlowShare   float64  `toml:"slow_share"`
	SlowLatency Duration `toml:"slow_latency"`
	// LostReplyShare of the calls are performed but never answered.
	//
	// A share above zero puts calls in doubt, and gains nothing that could be measured. It is zero
	// because it is a fault. Set it to rehearse recovery. No journal entry covers this setting.
	LostReplyShare float64 `toml:"lost_reply_share"`
	// Settings has a value for each of the application's own keys.
	Settings outside.Settings `toml:"-"`
}

// Duration is a time.Duration written as text, such as "30s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}
