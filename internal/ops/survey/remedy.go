package survey

import (
	"cmp"
	"fmt"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

// An adviser words what a person should do for a cell, with commands that can be typed as they are but for words in capitals.
type adviser struct {
	app       *app.Definition
	dir, cell string
}

func (a adviser) say(format string, args ...any) error {
	return fmt.Errorf(strings.NewReplacer("{dir}", "%[1]s", "{cell}", "%[2]s").Replace(a.app.Say(format)), append([]any{a.dir, a.cell}, args...)...)
}

var haltRemedies = map[string]string{
	engine.CallingRoll: "cell {cell} has just started, and waits to hear from its shims and from the other cells: start a shim, as in `{name} shim {dir} NAME`",
	engine.Fenced: "cell {cell} has forgotten something: put back its newer disks if you have them, or else give it every system's action log, " +
		"with `{name} unfence {dir} {cell} --why TEXT --log SYSTEM=FILE...`",
	engine.HaltClock: "cell {cell} can't tell the time: mend the clocks and start any replica that is down, or if the clocks are right " +
		"run `{name} confirm-time {dir} --time NOW --why TEXT`",
	engine.HaltDiverged: "no three replicas of cell {cell} agree: start any that is down, with `{name} replica {dir} NAME`; " +
		"if all five run, one disk must be chosen, as docs/operating/outages.md says",
	replica.HaltBuild: "cell {cell} crashed on another build: if this lasts ten seconds, run `{name} replica {dir} NAME` " +
		"on the build that the replicas log as needs_build",
	engine.HaltIncidents: "cell {cell} has too many open incidents: list them with `{name} incidents {dir}`, and close them with --close",
}

func (a adviser) halt(reason string) error {
	if remedy, known := haltRemedies[reason]; known {
		return a.say(remedy)
	}
	return nil
}

// noLeader goes by the rules of trust: a cell needs three trusted replicas, or else all five.
func (a adviser) noLeader(reports []Report) error {
	var away, trusted, suspect, lost []string
	var start string
	for _, r := range reports {
		switch name := cmp.Or(r.Holds, r.Node.Name); {
		case r.Node.Cell != a.cell:
		case r.Err != nil:
			away = append(away, r.Node.Name)
			start = cmp.Or(start, fmt.Sprintf("%s %s %s", r.Node.Role, a.dir, r.Node.Name))
		case r.Status.Trusted:
			trusted = append(trusted, name)
		case r.Status.DiskLoss == "":
			suspect = append(suspect, name)
		default:
			lost = append(lost, name)
		}
	}
	list := func(names []string) string { return strings.Join(names, ", ") }
	switch {
	case len(trusted) >= majority || len(away) == 0:
		return a.say("enough replicas of cell {cell} run for it to choose one by itself: if this lasts, mend the network between them")
	case len(away) > replica.Size-majority:
		return a.say("cell {cell} needs three replicas, and %[3]s gave no status: mend the network, or start each on its machine, as in `{name} %[4]s`; "+
			"if three disks are gone for good, see `{name} restore --help`", list(away), start)
	case len(trusted)+len(suspect) >= majority:
		return a.say("cell {cell} waits for a person, since the disks of %[3]s may be old after a reboot, and to check them takes all five replicas: "+
			"start %[4]s, on an empty disk if need be; or, only if those disks have not been emptied, restored or swapped, run `{name} vouch {dir} %[5]s`",
			list(suspect), list(away), strings.Join(suspect, " "))
	}
	return a.say("cell {cell} waits for a person, since nobody can vouch for the lost disks of %[3]s, and to catch them up takes all five replicas: "+
		"start %[4]s, with its own disk if you have it, as in `{name} %[5]s`", list(lost), list(away), start)
}

func (a adviser) doubt(system string) error {
	return a.say("unless %[3]s answers for that call, it needs a person: run `{name} reconcile {dir} --system %[3]s --log FILE --guided`, or see `{name} resolve --help`", system)
}
