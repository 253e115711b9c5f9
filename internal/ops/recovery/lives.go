package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// Lines are grouped by tenant and id, and never by position or attempt: the lost history may have
// run a task at another position, or in another cell. But an id may be used again once its record
// has expired, so its lines may be those of several lives.

// A place is where one line of a task is.
type place struct {
	task uint64
	actionlog.Extent
	// file is an index of the search's files.
	file int32
}

// A lifeAt names one life, and says when its turn comes.
type lifeAt struct {
	task, position uint64
	// foreign says that another cell gave it that position. It then comes after this cell's own,
	// which so keep theirs.
	foreign bool
	// stay counts its tenant's forgotten moves before it, and matters more than its position.
	stay int
	// leftOwing is as in wire.Trace. Such a task gets a new position too.
	leftOwing bool
	life      int32
	// firsts are the tasks that it overrides. If overridden is one of them, the turn is that task's.
	firsts     []first
	overridden *wire.Overridden
}

func (s *search) findLives(logs []surveyedLog) error {
	facts := s.pendingFacts()
	if len(s.wanted)+len(s.old)+len(facts)+len(s.pendingTasks()) == 0 {
		return nil
	}
	needed, read := map[uint32]bool{}, map[uint64]bool{}
	for _, tasks := range []iter.Seq[uint64]{maps.Keys(s.wanted), maps.Keys(s.old), maps.Keys(s.overridden), maps.Keys(s.pendingTasks()), slices.Values(facts)} {
		for task := range tasks {
			needed[uint32(task)], read[task] = true, true
		}
	}
	mayBeNeeded := func(line *outlined) bool { return needed[line.task] }
	for _, in := range s.scope.instances {
		err := s.outlines[in.Label()].pick(func() func(*outlined) bool { return mayBeNeeded }, func(line *pickedLine) {
			if task := taskOf(line.Call); read[task] && actionlog.Performed(&line.Action) && engine.IsCallID(s.App.Rules, line.Call) {
				if file := (logFile{line.file, in.Name}); len(s.files) == 0 || s.files[len(s.files)-1] != file {
					s.files = append(s.files, file)
				}
				s.places = append(s.places, place{task, line.at, int32(len(s.files) - 1)})
			}
		})
		if err != nil {
			return err
		}
	}
	slices.SortFunc(s.places, func(a, b place) int {
		return cmp.Or(cmp.Compare(a.task, b.task), cmp.Compare(a.file, b.file), cmp.Compare(a.Offset, b.Offset))
	})
	if err := s.checkOld(); err != nil {
		return err
	}
	acts := map[string][]firstAct{}
	for _, task := range slices.Sorted(maps.Keys(s.wanted)) {
		lives, err := s.livesOf(task)
		if err != nil {
			return err
		}
		for i, lines := range lives {
			acted := slices.IndexFunc(lines, func(line outside.Action) bool { return !actionlog.IsHarmless(s.App, line.Call) })
			// Of the older lives only the last can owe a call, since an id is not given up until then.
			end, last := &lines[len(lines)-1], i == len(lives)-1
			covered := s.cell.IsRecent(end) || last && (s.isCovered(end) || s.outlasting[task])
			if acted < 0 || !covered && !s.unfinished[task] || (covered || last) && !s.checkLife(task, lines) {
				continue
			}
			if act := s.withoutLead(lines[acted]); s.mayBeRotatedAway(task, &act) && !s.outlasting[task] {
				s.checkReach(lines, act)
			}
			cell, position := callid.Origin(lines[acted].Call)
			if last && !s.onWord[task] {
				s.checkSeams(lines, lines[acted])
				for _, name := range s.callsOwed(lines) {
					s.noteCaller(name, &lines[acted], true)
				}
			}
			tenant, _, _ := callid.Parse(end.Call)
			leftOwing := s.hasLeft[tenant] && position <= s.cell.FencedAt && last && !s.unfinished[task] && !s.onWord[task] &&
				!s.cell.IsRecent(end) && len(s.callsOwed(lines)) > 0
			firsts, err := s.findFirsts(lines[acted])
			if err != nil {
				return err
			}
			if hash := xxhash.Sum64String(lines[acted].Call); s.forgottenActs[hash] {
				acts[tenant] = append(acts[tenant], firstAct{len(s.lives), strings.Clone(cell), lines[acted].AtUS, s.wasBrought(hash)})
			}
			if s.isOldCopy(lines) {
				continue
			}
			s.lives = append(s.lives, lifeAt{task, position, cell != s.Cell, 0, leftOwing, int32(i), firsts, nil})
		}
	}
	if err := s.findLookupsOf(facts, logs); err != nil {
		return err
	}
	for _, ofTenant := range acts {
		s.countStays(ofTenant)
	}
	turn := func(life lifeAt) uint64 {
		if life.foreign || life.leftOwing {
			return life.position + math.MaxInt64
		}
		return life.position
	}
	byTurn := func(a, b lifeAt) int { return cmp.Or(cmp.Compare(a.stay, b.stay), cmp.Compare(turn(a), turn(b))) }
	slices.SortStableFunc(s.lives, byTurn)
	if added := s.livesOfOverridden(s.lives); len(added) > 0 {
		s.lives = append(added, s.lives...)
		slices.SortStableFunc(s.lives, byTurn)
	}
	return nil
}

// A firstAct is that of one of the search's lives, and names the cell that made it.
type firstAct struct {
	life int
	cell string
	atUS int64
	// brought says that its record came with a move which the cell remembers. It may then have no life.
	brought bool
}

// countStays keeps one tenant's tasks in their order, which the positions of different cells don't show.
// Only the moves after the last that the cell remembers count.
func (s *search) countStays(acts []firstAct) {
	slices.SortStableFunc(acts, func(a, b firstAct) int { return cmp.Compare(a.atUS, b.atUS) })
	for i, act := range slices.Backward(acts) {
		if act.brought {
			acts = acts[i+1:]
			break
		}
	}
	cell, stay := s.Cell, 0
	for _, act := range acts {
		if act.atUS == math.MaxInt64 { // It has no time.
			return
		}
		if act.cell != cell {
			cell, stay = act.cell, stay+1
		}
		s.lives[act.life].stay = stay
	}
}

// livesOf returns each life's lines in the order of their times. A life begins where a call is made
// again after its id can have been given up. A deferred call may come as late, but comes only once.
func (s *search) livesOf(task uint64) (lives [][]outside.Action, err error) {
	var lines []outside.Action
	first, _ := slices.BinarySearchFunc(s.places, task, func(p place, task uint64) int { return cmp.Compare(p.task, task) })
	for i := first; i < len(s.places) && s.places[i].task == task; i++ {
		line, err := actionlog.ReadAgain(s.files[s.places[i].file], s.places[i].Extent, func(call string) bool { return taskOf(call) == task })
		if err != nil {
			return nil, err
		}
		line.Instance = s.files[s.places[i].file].instance
		line.AtUS = s.cellTimeOf(&line)
		lines = append(lines, line)
	}
	slices.SortStableFunc(lines, func(a, b outside.Action) int { return cmp.Compare(a.AtUS, b.AtUS) })
	lines = withoutAbandoned(s.App, lines)
	start := 0
	for i := 1; i < len(lines); i++ {
		madeBefore := func(line outside.Action) bool { return hasCall(lines[start:i], callid.Name(line.Call)) }
		if s.cell.MayHaveFreedID(lines[i-1].AtUS, lines[i].AtUS) && slices.ContainsFunc(lines[i:], madeBefore) && !s.continues(lines[start:i], lines[i:]) {
			lives, start = append(lives, lines[start:i]), i
		}
	}
	if len(lines) > 0 {
		lives = append(lives, lines[start:])
	}
	return lives, nil
}

// withoutAbandoned leaves out each attempt at a harmless call that was performed after a later one. Its task had given it up.
func withoutAbandoned(a *app.Definition, life []outside.Action) []outside.Action {
	highest := map[string]int{}
	return slices.DeleteFunc(life, func(line outside.Action) bool {
		if !actionlog.IsHarmless(a, line.Call) {
			return false
		}
		history, attempt := cutAttempt(line.Call)
		highest[history] = max(highest[history], attempt)
		return attempt < highest[history]
	})
}

// cutAttempt splits an id that has been checked. The attempts of one history differ only in their numbers.
func cutAttempt(call string) (history string, attempt int) {
	end := strings.LastIndexByte(call, ':') + 1
	attempt, _ = strconv.Atoi(call[end:])
	return call[:end], attempt
}

// continues reports whether the first of the later lines is of that life however late it comes, as
// a call is that a restored cell repeats. It has the life's own position, asks for nothing new, and
// follows a call that was not made again. A new task's may come first too, by a slow clock or a short log.
func (s *search) continues(life, later []outside.Action) bool {
	cell, position := callid.Origin(later[0].Call)
	before := s.callBefore(later[0].Call)
	askedOtherwise := func(line outside.Action) bool {
		return callid.Name(line.Call) == callid.Name(later[0].Call) && !bytes.Equal(line.Request, later[0].Request)
	}
	return before != "" && !hasCall(later, before) && !slices.ContainsFunc(life, askedOtherwise) && slices.ContainsFunc(life, func(line outside.Action) bool {
		c, p := callid.Origin(line.Call)
		return c == cell && p == position
	})
}

// cellTimeOf makes up for a slow clock, by which a task's entries would stop counting early.
func (s *search) cellTimeOf(line *outside.Action) (us int64) {
	_, _, system := callid.Parse(line.Call)
	if us = actionlog.TimeOf(line); us == 0 || us > s.cell.NowUS {
		return cmp.Or(us, math.MaxInt64) // The cell takes either for now.
	}
	return us + s.slowUS[wire.Label(system, line.Instance)]
}

// withoutLead makes up for a fast clock, by which an expired task would look recent.
func (s *search) withoutLead(line outside.Action) outside.Action {
	_, _, system := callid.Parse(line.Call)
	line.AtUS -= s.fastUS[wire.Label(system, line.Instance)]
	return line
}

// appOf returns the application as it was for the task of a life.
func (s *search) appOf(life []outside.Action) *app.Definition {
	var version uint32
	for _, line := range life {
		version = max(version, callid.Version(line.Call))
	}
	return s.App.At(version)
}

// callBefore names the call that the rules made before the one with that id, or returns "".
func (s *search) callBefore(call string) string {
	if callid.IsOfFact(call) {
		return ""
	}
	rules := s.App.At(callid.Version(call)).Rules
	index, _ := engine.FindCall(rules, callid.Name(call))
	return rules.Calls()[index].Follows
}

func hasCall(lines []outside.Action, name string) bool {
	return slices.ContainsFunc(lines, func(line outside.Action) bool { return callid.Name(line.Call) == name })
}

// checkLife looks for a call that must have come before one that the logs have. It reports false
// if the life must not be replayed, since its task would then make that call and change something.
func (s *search) checkLife(task uint64, lines []outside.Action) (sound bool) {
	sound = true
	for _, line := range lines {
		if before := s.callBefore(line.Call); before != "" && !hasCall(lines, before) && !s.onWord[task] {
			s.suspectLack(s.logsOf(callid.System(before), callid.Tenant(line.Call)), line.Call, "the log of %s lacks the call that came before it", callid.System(before))
			index, _ := engine.FindCall(s.App.Rules, before)
			sound = sound && s.App.Rules.Calls()[index].Harmless
		}
	}
	rebuilds := func(line outside.Action) bool {
		index, _ := engine.FindCall(s.App.Rules, callid.Name(line.Call))
		return s.App.At(callid.Version(line.Call)).Rules.Rebuild(index, line.Request, 0) != nil
	}
	if s.unfinished[task] || callid.IsOfFact(lines[0].Call) || slices.ContainsFunc(lines, rebuilds) { // Only a fact that the cell has gets here.
		return sound
	}
	if sound && s.App.Recovery.Rebuilds && !s.onWord[task] {
		s.suspect(lines[len(lines)-1].Call, "%s", s.App.Say("no line of its {task} has a request from which that can be rebuilt"))
	}
	return true // No rules will run. Its lines become incidents, which keep a resend from acting again.
}

// mayBeRotatedAway reports whether the logs need not reach back to that line of the task.
func (s *search) mayBeRotatedAway(task uint64, line *outside.Action) bool {
	if s.unfinished[task] {
		return !s.cell.IsRecent(line)
	}
	return s.cell.MayHaveExpired(line)
}

// checkReach is for such a task. A call that it seems to owe may
// be in a file that was rotated away, and would then be made twice.
func (s *search) checkReach(lines []outside.Action, acted outside.Action) {
	tenant, _, _ := callid.Parse(acted.Call)
	for _, spec := range s.appOf(lines).Rules.Calls() {
		if spec.Harmless || !s.mayOwe(lines, spec) {
			continue
		}
		for _, label := range s.logsOf(callid.System(spec.Name), tenant) {
			firstUS, dated := s.firstUS[label]
			if !dated && s.cell.IsRecent(&acted) {
				continue // An empty log has its own check.
			}
			if !dated || firstUS+s.slowUS[label]-s.fastUS[label] > acted.AtUS {
				s.suspectOnce(label, "its log begins after %.300s, so it may lack a call that followed that one", acted.Call)
			}
		}
	}
}

// trace lists a life's attempts in the order of the application's calls.
func (s *search) trace(at lifeAt) (*wire.Trace, error) {
	lives, err := s.livesOf(at.task)
	if err != nil {
		return nil, err
	}
	trace, all := &wire.Trace{LeftOwing: at.leftOwing, Overridden: at.overridden}, lives[at.life]
	acted := all[len(all)-1] // A fact may have made only harmless calls.
	if i := slices.IndexFunc(all, func(line outside.Action) bool { return !actionlog.IsHarmless(s.App, line.Call) }); i >= 0 {
		acted = all[i]
	}
	for _, spec := range s.App.Rules.Calls() {
		lines := slices.DeleteFunc(slices.Clone(all), func(line outside.Action) bool { return callid.Name(line.Call) != spec.Name })
		if len(lines) == 0 {
			continue
		}
		own := ownLine(lines, spec, acted)
		if spec.Harmless {
			lines = nil // How often it was performed matters to nobody.
		}
		trace.Attempts = append(trace.Attempts, s.attemptsOf(append([]outside.Action{own}, lines...))...)
	}
	return trace, nil
}

// ownLine picks the line that the task went by, which is the last attempt of one history. For a harmless call, that is the
// last history to make it before the task acted. For any other it is the first that performed it.
func ownLine(lines []outside.Action, spec engine.CallSpec, acted outside.Action) outside.Action {
	own := lines[0]
	for _, line := range lines {
		history, attempt := cutAttempt(line.Call)
		ownHistory, ownAttempt := cutAttempt(own.Call)
		madeAgainInTime := history != ownHistory && spec.Harmless && line.AtUS <= acted.AtUS
		if history == ownHistory && attempt > ownAttempt || madeAgainInTime {
			own = line
		}
	}
	return own
}

// attemptsOf joins the lines of each attempt, and takes one that is there twice only once.
func (s *search) attemptsOf(lines []outside.Action) (attempts []*wire.Evidence) {
	found, seen := actionlog.Findings{}, map[uint64]bool{}
	for _, line := range lines {
		if found[line.Call] == nil {
			attempts = append(attempts, &wire.Evidence{Call: line.Call, Instance: line.Instance})
		}
		_ = found.Add(&line, seen) // It refuses only a line that was not performed.
	}
	for _, attempt := range attempts {
		logged := found[attempt.Call]
		attempt.Request, attempt.AtUs, attempt.LastAtUs = s.withUnsent(attempt, logged.Request), logged.AtUS, logged.LastAtUS
		for i, reply := range logged.Replies {
			attempt.Replies = append(attempt.Replies, s.fit(attempt.Call, reply, i == 0 && attempt == attempts[0]))
		}
	}
	return attempts
}

// withUnsent has a logged request say which of its members are unknown, and not just empty: see once.Recovery.Rebuild.
func (s *search) withUnsent(attempt *wire.Evidence, request []byte) []byte {
	unsent := s.Unsent[wire.Label(callid.System(callid.Name(attempt.Call)), attempt.Instance)]
	var members map[string]json.RawMessage
	if len(unsent) == 0 || json.Unmarshal(request, &members) != nil || members == nil {
		return request
	}
	members["unsent"], _ = json.Marshal(unsent) // Texts and parsed members can be written.
	request, _ = json.Marshal(members)
	return request
}

// fit makes a logged reply short enough to be sent. One that the task is to take as its own must
// be plain, or the rules would take a field that was dropped for one that the system left out.
func (s *search) fit(call string, logged []byte, own bool) []byte {
	if !own {
		return actionlog.AsEvidence(s.App, call, logged)
	}
	if reply := actionlog.UsableReply(s.App, call, logged); reply != nil {
		return reply
	}
	return []byte(engine.Unreadable)
}
