package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/once/onceclient"
)

// A replay reads each log once, and keeps only an outline of it. That is held against the cell's attempts.
// It then reads again the lines that the cell lacks, and last all the lines of those lines' tasks.
//
// A fenced cell makes no call, so unlike reconcile a replay can demand every call that it knows
// to have been performed.

// maxSigns is how many signs that a log is not whole are told at once.
const maxSigns = 20

// A search finds what a fenced cell must be shown.
type search struct {
	Replay
	scope scope
	// unread has the labels of the instances that the scope leaves out.
	unread map[string]bool
	// names are those of all the deployment's cells, retired or not.
	names []string
	// toldOthers has what shims have told the other cells, whenever those had forgotten something.
	toldOthers []onceclient.ShimWitness
	// cell has the cell's times, and owned says which of the logs' tenants are its own.
	cell  *actionlog.CellSurvey
	owned map[string]bool
	// hasLeft says which of them have ever moved away from it.
	hasLeft map[string]bool
	// tenancies has what it knows of each.
	tenancies map[string]*wire.Tenancy
	// highest is the highest position, or admission number, in the id of one of its calls.
	highest uint64
	// acted has the positions that it has forgotten and whose tasks acted, whoever has their tenants now.
	acted map[uint64]bool
	// These are sets of tasks, by HashOfTask. A person has said that a task of onWord made a call
	// which the log lacks.
	unfinished, onWord, wanted map[uint64]bool
	// unloggedActs has the tasks that the cell knows to have changed something by a call which the logs lack.
	unloggedActs map[uint64]bool
	// old has the forgotten tasks that acted before the logs are said to be whole. The position of
	// one that has been in a move does not show whether it is forgotten, so each of those is here.
	old map[uint64]bool
	// outlastingActs has the hashes of their forgotten calls that still count toward something, and outlasting the tasks that are replayed for that.
	outlastingActs, outlasting map[uint64]bool
	// forgottenActs has the hashes of the calls by which tasks are in wanted, if the cell lacks their replies.
	// Of those in brought it has only a copy of another cell's record.
	forgottenActs, brought map[uint64]bool
	// overridden has the tasks whose overrides are in wanted or in old.
	overridden map[uint64]bool
	// lostFacts has the acts of each fact that the cell has forgotten, by HashOfTask.
	lostFacts map[uint64][]*wire.Evidence
	// outlines is by label.
	outlines map[string]*outline
	// spans is by file.
	spans map[io.ReaderAt]span
	// slowUS has how far each instance's clock is known to be behind the cell's, and fastUS how far ahead, by its label.
	slowUS, fastUS map[string]int64
	// firstUS has the time of the earliest line in each instance's log.
	firstUS map[string]int64
	// serving has the label of each tenant's instance, and loggedIn those of the logs that have its calls, by system and tenant.
	serving  map[tenantAt]string
	loggedIn map[string]map[string][]string
	// mark is the nonce of the fence, or zero if no log can have its marks.
	mark uint64
	// empty is by label.
	empty map[string]*emptyLog
	// unproven has the logs that pass though nothing shows them to be whole, each with the highest position that acted in it.
	unproven map[string]uint64
	// signs are those that a log is not whole.
	signs []error
	told  map[string]bool

	files  []logFile
	places []place
	// lives are in the order in which they are to be shown.
	lives []lifeAt
}

type logFile struct {
	io.ReaderAt
	instance string
}

func taskOf(call string) uint64 {
	tenant, id, _ := callid.Parse(call)
	return actionlog.HashOfTask(tenant, id)
}

func (r Replay) search(ctx context.Context, covered scope, unasked []string, mark uint64) (*search, error) {
	toldOthers, err := r.witnessesOfOthers(ctx, unasked)
	if err != nil {
		return nil, err
	}
	s := &search{
		Replay: r, scope: covered, unread: map[string]bool{}, names: slices.Concat(r.Cells.Names(), r.retired()), toldOthers: toldOthers, mark: mark,
		owned: map[string]bool{}, hasLeft: map[string]bool{}, tenancies: map[string]*wire.Tenancy{}, slowUS: map[string]int64{}, firstUS: map[string]int64{},
		unfinished: map[uint64]bool{}, onWord: map[uint64]bool{}, wanted: map[uint64]bool{}, old: map[uint64]bool{}, outlasting: map[uint64]bool{}, outlastingActs: map[uint64]bool{},
		spans: map[io.ReaderAt]span{}, told: map[string]bool{}, overridden: map[uint64]bool{}, empty: map[string]*emptyLog{}, forgottenActs: map[uint64]bool{},
		serving: map[tenantAt]string{}, loggedIn: map[string]map[string][]string{}, outlines: map[string]*outline{}, acted: map[uint64]bool{},
		fastUS: map[string]int64{}, brought: map[uint64]bool{}, unproven: map[string]uint64{}, lostFacts: map[uint64][]*wire.Evidence{},
		unloggedActs: map[uint64]bool{},
	}
	read := byLabel(covered.instances)
	for _, in := range r.Instances() {
		s.noteServed(in)
		s.unread[in.Label()] = read[in.Label()] == nil
	}
	systems := r.App.Systems()
	logs := make([]surveyedLog, len(systems))
	if err := r.forEach(ctx, len(systems), func(ctx context.Context, i int) error { return s.surveyLog(ctx, systems[i], &logs[i]) }); err != nil {
		return nil, err
	}
	for i, system := range systems {
		if err := s.searchLog(ctx, system, logs[i]); err != nil {
			return nil, err
		}
	}
	if err := s.checkReachable(); err != nil {
		return nil, err
	}
	for _, log := range logs {
		if err := s.findCallersAfterHarmless(log); err != nil {
			return nil, err
		}
	}
	if err := s.findLives(logs); err != nil {
		return nil, err
	}
	s.checkEmptyLogs()
	if err := s.checkPending(); err != nil {
		return nil, err
	}
	if len(s.signs) > 0 {
		return nil, fmt.Errorf("%w. Fetch all the files of each log again, and give them oldest first, or see --despite:\n%w", operator.ErrNotWhole, errors.Join(s.signs...))
	}
	return s, nil
}

// suspect notes a sign that a log is not whole, unless the operator has gone on despite it.
func (s *search) suspect(call, format string, args ...any) {
	if len(s.signs) < maxSigns && !slices.Contains(s.Despite, call) {
		s.signs = append(s.signs, fmt.Errorf("%.300s: %s", call, fmt.Sprintf(format, args...)))
	}
}

// suspectLack is for a call that one of those logs should have. An instance that keeps none gives one sign for all its calls.
func (s *search) suspectLack(labels []string, call, format string, args ...any) {
	if len(labels) != 1 || !s.Unlogged[labels[0]] {
		s.suspect(call, format, args...)
		return
	}
	s.suspectOnce(labels[0]+":unlogged", "%s", s.App.Say("it is another service, which keeps no log of calls, so going on may fail a {task} that it served in the lost time, or make that call again"))
}

// isCovered reports whether the logs are said to be whole as far back as the line.
func (s *search) isCovered(line *outside.Action) bool {
	return s.cell.IsRecent(line) || !s.WholeSince.IsZero() && line.AtUS >= s.WholeSince.UnixMicro()
}

// forEach does that many things side by side, unless the replay is Serial.
func (r Replay) forEach(ctx context.Context, count int, do func(ctx context.Context, i int) error) error {
	const atOnce = 32
	doing, ctx := errgroup.WithContext(ctx)
	doing.SetLimit(atOnce)
	for i := range count {
		if !r.Serial {
			doing.Go(func() error { return do(ctx, i) })
		} else if err := do(ctx, i); err != nil {
			return errors.Join(err, doing.Wait())
		}
	}
	return doing.Wait()
}

// A surveyedLog is what the first reading of one system's log has found.
type surveyedLog struct {
	*actionlog.Survey
	instances []*wire.Instance
	// torn is by label, and tenants has the labels of the logs that have each one's calls.
	torn    map[string][][]byte
	tenants map[string][]string
	// openers has the first action of each file, by the hash of its call.
	openers map[uint64]outside.Action
	// foreign has the labels of the logs that have calls of the Strangers, and of no other cell.
	foreign []string
	// marked says which logs have their marks, and hasActions which have a performed call.
	marked, hasActions map[string]bool
	// highest is as the search's.
	highest uint64
	// positions has that of each of the fenced cell's acts.
	positions []uint64
	// reached has the highest of them in each log.
	reached map[string]uint64
	// These are its parts of the search's.
	firstUS  map[string]int64
	outlines map[string]*outline
	spans    map[io.ReaderAt]span
}

// A studied line is what one says by itself.
type studied struct {
	outlined
	tenant     string
	wellFormed bool
	// number is the position or admission number in its id, if the fenced cell gave that.
	number uint64
	// strange says that one of the Strangers did.
	strange bool
}

func (s *search) study(action outside.Action) studied {
	tenant, id, _ := callid.Parse(action.Call)
	line := studied{outlined{call: xxhash.Sum64String(action.Call), task: uint32(actionlog.HashOfTask(tenant, id))}, tenant, engine.IsCallID(s.App.Rules, action.Call), 0, false}
	if !line.wellFormed {
		return line
	}
	cell, number := callid.Origin(action.Call)
	line.strange = slices.Contains(s.Strangers, cmp.Or(s.Heirs[cell], cell))
	if cell == s.Cell {
		line.number = number
	}
	if actionlog.Performed(&action) && slices.Contains(s.names, cell) {
		line.marks |= usual
	}
	if actionlog.IsHarmless(s.App, action.Call) {
		line.marks |= harmless
	}
	return line
}

// indexLog is the one whole reading of an instance's log.
func (s *search) indexLog(in *wire.Instance, index *actionlog.Index, found *surveyedLog) error {
	label, outline := in.Label(), &outline{numbers: map[string]int{}}
	count, hasCount := s.App.Recovery.Counts[in.System]
	skips, whole := &skips{count: count}, span{}
	var hasStrange, hasOwn bool
	mark := s.markOf(in)
	for i, file := range s.Logs[label] {
		opened, own := false, span{}
		torn, err := actionlog.Study(s.App, in.System, io.NewSectionReader(file, 0, math.MaxInt64), s.study, func(action *outside.Action, at actionlog.Extent, line *studied) error {
			if callid.IsMark(action.Call) {
				found.marked[label] = found.marked[label] || action.Call == mark
				return nil
			}
			index.Add(action)
			whole.add(actionlog.TimeOf(action))
			if line.wellFormed {
				hasStrange, hasOwn = hasStrange || line.strange, hasOwn || !line.strange
			}
			if line.number != 0 {
				found.highest = max(found.highest, line.number)
				own.add(actionlog.TimeOf(action))
			}
			kept := outline.add(line.outlined, line.tenant, file, at)
			if !actionlog.Performed(action) {
				return nil
			}
			if line.number != 0 && line.marks == usual {
				found.positions = append(found.positions, line.number)
				found.reached[label] = max(found.reached[label], line.number)
			}
			if !opened {
				opened, found.openers[line.call] = true, outside.Action{Instance: in.Name, AtUS: action.AtUS}
				found.hasActions[label] = true
			}
			if hasCount && line.wellFormed {
				skips.follow(countedLine{action, line.tenant, &kept.marks})
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s, file %d: %w", label, i+1, err)
		}
		if found.spans[file] = own; len(torn) > 0 {
			found.torn[label] = append(found.torn[label], torn)
		}
	}
	skips.catchUp()
	if hasStrange && !hasOwn {
		found.foreign = append(found.foreign, label)
	}
	if found.outlines[label] = outline; whole.firstUS != 0 {
		found.firstUS[label] = whole.firstUS
	}
	for _, tenant := range outline.tenants {
		if app.CheckName("tenant", tenant) == nil {
			found.tenants[tenant] = append(found.tenants[tenant], label)
		}
	}
	return nil
}

// surveyLog changes nothing but found. It takes all of a system's instances together, so that the cell's records are read only once.
func (s *search) surveyLog(ctx context.Context, system string, found *surveyedLog) error {
	*found = surveyedLog{
		instances: slices.DeleteFunc(slices.Clone(s.scope.instances), func(in *wire.Instance) bool { return in.System != system }),
		torn:      map[string][][]byte{}, tenants: map[string][]string{}, firstUS: map[string]int64{}, spans: map[io.ReaderAt]span{},
		openers: map[uint64]outside.Action{}, marked: map[string]bool{}, hasActions: map[string]bool{}, outlines: map[string]*outline{},
		reached: map[string]uint64{},
	}
	index := actionlog.NewIndex()
	for _, in := range found.instances {
		if err := s.indexLog(in, index, found); err != nil {
			return err
		}
	}
	index.Seal()
	found.Survey = actionlog.NewSurvey(index, nil)
	return found.Run(ctx, []string{s.Cell}, s.Serial, func(ctx context.Context, cell string, after uint64, parked string) (onceclient.CallAttempts, error) {
		page, err := s.Cells.Attempts(ctx, cell, system, after, parked)
		return s.scope.narrow(page, func(instance string) bool { return s.unread[wire.Label(system, instance)] }), err
	})
}

func (s *search) searchLog(ctx context.Context, system string, found surveyedLog) error {
	if err := s.askWhoseTenants(ctx, found.tenants); err != nil {
		return err
	}
	s.highest = max(s.highest, found.highest)
	s.loggedIn[system] = found.tenants
	maps.Copy(s.firstUS, found.firstUS)
	maps.Copy(s.spans, found.spans)
	maps.Copy(s.outlines, found.outlines)
	surveyed, torn := found.Survey, found.torn
	s.Say("%s: %v", system, surveyed.Coverage(len(torn) > 0))
	s.cell = surveyed.Cells[s.Cell]
	maps.Copy(s.unfinished, s.cell.Unfinished)
	maps.Copy(s.brought, s.cell.Brought)
	for _, position := range found.positions {
		if position > s.cell.FencedAt {
			s.acted[position] = true
		}
	}
	for _, attempt := range s.cell.OnWord {
		s.onWord[taskOf(attempt.Call)] = true
	}
	for _, attempt := range slices.Concat(s.cell.OnWord, s.cell.Lacking) {
		if !actionlog.IsHarmless(s.App, attempt.Call) {
			s.unloggedActs[taskOf(attempt.Call)] = true
		}
	}
	for _, attempt := range s.cell.Lacking {
		label := wire.Label(system, attempt.Instance)
		s.suspectLack([]string{label}, attempt.Call, "the cell knows that it was performed, and the log of %s lacks it", label)
	}
	s.checkSightings(system, found)
	s.checkMarks(found)
	for _, label := range found.foreign {
		s.suspect(label+":foreign", "all of its calls are of cells that share no system with this one, so it is another region's log")
	}
	for _, in := range found.instances {
		s.checkTorn(in.Label(), torn[in.Label()])
		if err := s.findWanted(in, found); err != nil {
			return err
		}
	}
	return nil
}

// checkTimed is for an act that the cell lacks. With no time, only its position can show that it was forgotten, and has not
// just outlived its record. An old one would come back as of now, and count again.
func (s *search) checkTimed(label string, act *outside.Action) {
	if actionlog.TimeOf(act) != 0 || s.unfinished[taskOf(act.Call)] {
		return
	}
	cell, position := callid.Origin(act.Call)
	isAfterDisks := cell == s.Cell && position > s.cell.FencedAt
	if !isAfterDisks || s.cell.FencedAt == 0 {
		s.suspectOnce(label+":untimed", "%.300s has no at_us in microseconds, so it may be older than retention: give the lines their times, or leave out the old ones", act.Call)
	}
}

func (s *search) checkTorn(label string, torn [][]byte) {
	for _, line := range torn {
		// While other cells go on, a copy may end in the middle of one of their lines.
		call, whole := actionlog.CallOfTorn(line)
		tenant := callid.Tenant(call)
		isOwn := s.owned[tenant] || strings.HasPrefix(call, s.Cell+":")
		if !whole || isOwn && waiting.Has(s.scope.tenants, tenant) {
			s.suspect(cmp.Or(call, label), "a file of the log of %s ends in the middle of this line", label)
		}
	}
}

func (s *search) askWhoseTenants(ctx context.Context, tenants map[string][]string) error {
	unasked := slices.DeleteFunc(slices.Sorted(maps.Keys(tenants)), func(tenant string) bool {
		_, asked := s.owned[tenant]
		return asked
	})
	standings := make([]*wire.Standing, len(unasked))
	if err := s.forEach(ctx, len(unasked), func(ctx context.Context, i int) (err error) {
		standings[i], err = s.Cells.Standing(ctx, s.Cell, unasked[i])
		return err
	}); err != nil {
		return err
	}
	for i, standing := range standings {
		tenant := unasked[i]
		s.owned[tenant], s.tenancies[tenant] = s.isOwn(standing.Tenant), standing.Tenant
		s.hasLeft[tenant] = slices.ContainsFunc(standing.Tenant.Home.Departures, func(left *wire.Departure) bool { return left.Cell == s.Cell })
	}
	return nil
}

// telling chooses among one part's lines all that findWanted could make anything of. Nearly every line is that
// of a call whose reply the cell has, or is another cell's business.
func (s *search) telling(log *outline, surveyed surveyedLog, newest uint64) func() func(*outlined) bool {
	foreign := make([]bool, min(len(log.tenants), manyTenants+1))
	for i := range min(len(log.tenants), manyTenants) {
		foreign[i] = !s.covers(log.tenants[i])
	}
	return func() func(*outlined) bool {
		reachesBack := false
		return func(line *outlined) bool {
			switch _, opens := surveyed.openers[line.call]; {
			case opens, line.call == newest, !line.marks.has(usual), line.tenant == manyTenants:
				return true
			case foreign[line.tenant], line.marks == usual|harmless:
				return false
			case line.marks.has(afterSkip), !surveyed.Log.IsAnswered(line.call), surveyed.Disputed[line.call]:
				return true
			case line.marks.has(counted) && !reachesBack:
				reachesBack = true // One such line shows that for the whole log.
				return true
			}
			return false
		}
	}
}

func (s *search) findWanted(in *wire.Instance, surveyed surveyedLog) error {
	label, newest, hasNewest := in.Label(), s.cell.NewestAt[in.Name], false
	// reachesBack says that the log does so, to before the lost time. A lane's first line may then have any count.
	log, reachesBack := s.outlines[label], false
	var afterSkips []string
	latest, latestID := s.latestKnownAt(in), ""
	err := log.pick(s.telling(log, surveyed, latest.hash), func(line *pickedLine) {
		action, hash := &line.Action, xxhash.Sum64String(line.Call)
		hasNewest = hasNewest || action.Call == newest.Call
		// Of two copies of one log that overlap at all, one has the other's first action.
		if opener, opens := surveyed.openers[hash]; opens && opener.Instance != in.Name && opener.AtUS == action.AtUS {
			s.suspect(action.Call, "it is in the logs of both %s and %s, so one of those is a copy of the other", label, wire.Label(in.System, opener.Instance))
		}
		tenant, _, _ := callid.Parse(action.Call)
		cell, position := callid.Origin(action.Call)
		known := surveyed.Log.IsAnswered(hash)
		switch wellFormed, ours := engine.IsCallID(s.App.Rules, action.Call), slices.Contains(s.names, cell); {
		case !actionlog.Performed(action) && (action.Void || action.Ignored):
			return
		case wellFormed && !ours && s.cell.IsRecent(action) && !s.RiskTwoOwners:
			s.suspect(action.Call, "the configuration lacks its cell, so nobody has asked what moved there: use the latest, or see --risk-two-owners")
			return
		case !s.owned[tenant]:
			// The cell may have served a tenant that had left, and the records may yet be copied from here.
			return
		case !wellFormed || !actionlog.Performed(action):
			if ours && s.isCovered(action) {
				s.suspect(action.Call, "its line can't be understood, and to pass over it might forget a call")
			}
			return
		}
		if hash == latest.hash && actionlog.TimeOf(action) != 0 {
			s.slowUS[label], latestID = latest.lagOf(action), action.Call // An earlier line with that id is the lost history's.
		}
		if action.Call == newest.Call && newest.AnsweredUS != 0 {
			s.fastUS[label] = max(0, action.AtUS-newest.AnsweredUS)
		}
		if !s.covers(tenant) {
			return
		}
		forgotten := !known && s.isCovered(action)
		reachesBack = reachesBack || !forgotten && line.marks.has(counted)
		skipped := line.marks.has(afterSkip) && !(line.marks.has(opensLane) && reachesBack)
		// Somebody may have changed a count by hand long ago. Only a gap where a forgotten call would be matters.
		matters := forgotten || cell == s.Cell && position > s.cell.FirstInFlight
		if skipped && matters && !s.wasBrought(hash) {
			afterSkips = append(afterSkips, action.Call)
		}
		task := taskOf(action.Call)
		if callid.IsOfFact(action.Call) && !known && !s.unfinished[task] {
			s.noteLostFact(in, action)
			return
		}
		mayOweSinceLongAgo := s.unfinished[task] && !s.cell.IsRecent(action)
		if (!known || surveyed.Disputed[hash] || mayOweSinceLongAgo) && !actionlog.IsHarmless(s.App, action.Call) {
			s.noteOverridden(action.Call)
			if !known {
				s.checkTimed(label, action)
				s.noteOutlasting(action)
			}
			if s.isCovered(action) || s.unfinished[task] {
				s.wanted[task], s.forgottenActs[hash] = true, !known
			} else if s.App.Recovery.Owes != nil && (cell != s.Cell || position > s.cell.FencedAt || s.hasLeft[tenant]) {
				s.old[task] = true
			}
		}
	})
	for _, call := range afterSkips {
		s.suspect(call, "its lane's count skips just before it")
	}
	if newest.Call != "" && !hasNewest {
		s.suspect(newest.Call, "it went to %s, and is in the log that was given as another's", label)
	}
	if s.slowUS[label] > actionlog.MaxClockLag.Microseconds() {
		s.slowUS[label] = 0 // Whoever goes on despite this knows that the one line is wrong.
		s.suspect(latestID, "its line is dated over a day before it was sent, so what is recent would be passed over: correct the times in your copy")
	}
	return err
}
