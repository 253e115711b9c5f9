package operator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/sys/textfile"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/strictjson"
)

// An extent is where a line is in its file.
type extent struct {
	offset int64
	length int32
}

// readActions calls visit with each line of a system's action log, but for the fences' marks. Absence can lead to a second attempt, so a line
// that can't be read is an error, unless it is the last and may still be being written.
// That one is returned as torn.
func readActions(a *app.Definition, system string, log io.Reader, visit func(*outside.Action, extent) error) (torn []byte, err error) {
	return studyActions(a, system, log, func(outside.Action) (nothing struct{}) { return }, func(action *outside.Action, at extent, _ *struct{}) error {
		if callid.IsMark(action.Call) {
			return nil
		}
		return visit(action, at)
	})
}

// studyActions is readActions with the marks. It first shows each line to study, which runs for many at once.
func studyActions[T any](a *app.Definition, system string, log io.Reader, study func(outside.Action) T, visit func(*outside.Action, extent, *T) error) (torn []byte, err error) {
	others := slices.DeleteFunc(a.Systems(), func(name string) bool { return name == system })
	type line struct {
		action  outside.Action
		at      extent
		studied T
	}
	parse := func(text []byte, offset int64) (line, error) {
		action, err := parseLine(text, others)
		return line{action, extent{offset, int32(len(text))}, study(action)}, err
	}
	torn, err = textfile.ParseJSONLines(log, parse, func(l *line) error {
		if callid.IsStore(l.action.Call) { // A system that lacks the ability logs that question as a void.
			return nil
		}
		return visit(&l.action, l.at, &l.studied)
	})
	if err != nil {
		return nil, fmt.Errorf("the action log: %w", err)
	}
	return torn, nil
}

// readAction doesn't look inside the reply. A log has the bad replies too, and one of
// them must not keep every other call from being reconciled.
func readAction(line []byte) (outside.Action, error) {
	var members [6][]byte
	err := strictjson.Members(line, []string{"call", "request", "reply", "void", "ignored", "at_us"}, members[:])
	call, _ := strictjson.Text(members[0])
	atUS := gjson.ParseBytes(members[5]).Int() // Only a performance has one. A converter may have quoted it, or given it a fraction.
	return outside.Action{
		Call: string(call), Request: members[1], Reply: members[2],
		Void: string(members[3]) == "true", Ignored: string(members[4]) == "true", AtUS: atUS,
	}, err
}

func parseLine(line []byte, otherSystems []string) (outside.Action, error) {
	action, err := readAction(line)
	switch _, _, system := callid.Parse(action.Call); {
	case err != nil:
	case action.Call == "":
		err = errors.New("it names no call")
	case slices.Contains(otherSystems, system):
		err = fmt.Errorf("%s is a call to %s, so this is the wrong log", action.Call, system)
	}
	return action, err
}

// performed is true however bad the reply is, unless the line says that the call was not.
func performed(action *outside.Action) bool {
	if action.Void || action.Ignored {
		return isObject(action.Reply) && bytes.ContainsRune(action.Reply, ':') // An export may give every line an empty one.
	}
	return action.Reply != nil
}

// timeOf returns zero for a line that has no time. One from before 2020 must be in another unit.
func timeOf(action *outside.Action) (us int64) {
	const year2020US = 1_577_836_800_000_000
	if action.AtUS < year2020US {
		return 0
	}
	return action.AtUS
}

// isHarmless is false for a call that the application does not make.
func isHarmless(a *app.Definition, call string) bool {
	index, known := engine.FindCall(a.Rules, callid.Name(call))
	return known && a.Rules.Calls()[index].Harmless
}

func isObject(value []byte) bool { return bytes.HasPrefix(value, []byte("{")) }

// maxRequestBytes is the longest logged request that a cell is shown.
const maxRequestBytes = 8 << 10

// findings holds all that a log says of a few calls.
type findings map[string]*onceclient.Evidence

// add takes a line for a performance, unless it repeats an earlier line byte for byte.
// Each performance has a ref and a time of its own, so that is one line copied twice.
func (f findings) add(action *outside.Action, seen map[uint64]bool) error {
	if !performed(action) && !action.Void && !action.Ignored {
		return fmt.Errorf("%s has no reply, and is not void", action.Call)
	}
	evidence := f[action.Call]
	if evidence == nil {
		evidence = &onceclient.Evidence{Call: strings.Clone(action.Call)}
		f[evidence.Call] = evidence
	}
	if !performed(action) {
		// A controller that calls a performed call void is a successor, whose log has been joined on.
		evidence.Void = evidence.Void || len(evidence.Replies) == 0
		return nil
	}
	if len(evidence.Replies) == 0 {
		if evidence.AtUS = timeOf(action); len(action.Request) <= maxRequestBytes && json.Valid(action.Request) {
			evidence.Request = bytes.Clone(action.Request)
		}
	}
	line := xxhash.Sum64(fmt.Appendf(nil, "%s %s %d", action.Call, action.Reply, action.AtUS))
	if !seen[line] && len(evidence.Replies) > 0 {
		evidence.LastAtUS = max(evidence.LastAtUS, evidence.AtUS, cmp.Or(timeOf(action), math.MaxInt64)) // The cell takes that for now.
	}
	if !seen[line] && len(evidence.Replies) < engine.MaxEvidenceReplies {
		seen[line], evidence.Replies = true, append(evidence.Replies, bytes.Clone(action.Reply))
	}
	return nil
}

// A logIndex says which calls a log has. A log can have tens of millions of lines, so it
// keeps only 9 bytes of each: the hash of the call's id, and whether a survey has met it.
type logIndex struct {
	// performed is sorted, and has a call as often as the log does.
	performed []uint64
	met       []meeting
	// starts has where each bucket of hashes begins, so that to find one takes two waits for memory and not twenty.
	starts []int
	// unmet counts the calls in performed that no cell has listed yet.
	unmet  int
	voided map[uint64]bool
	// lines counts them all. unmetVoids counts those of each voided call that no cell has listed yet, and metVoids the rest.
	lines, metVoids int
	unmetVoids      map[uint64]int
}

// A meeting says how a cell has listed a performed call.
type meeting uint8

const (
	unmet meeting = iota
	metUnanswered
	metAnswered
)

func newLogIndex() *logIndex {
	return &logIndex{voided: map[uint64]bool{}, unmetVoids: map[uint64]int{}}
}

// seal follows the last add.
func (x *logIndex) seal() {
	slices.Sort(x.performed)
	x.met = make([]meeting, len(x.performed))
	x.starts = make([]int, len(x.performed)/32+2)
	for i, hash := range x.performed {
		if x.starts[x.bucketOf(hash)+1]++; i == 0 || hash != x.performed[i-1] {
			x.unmet++
		}
	}
	for i := range x.starts[1:] {
		x.starts[i+1] += x.starts[i]
	}
}

func (x *logIndex) bucketOf(hash uint64) uint64 {
	bucket, _ := bits.Mul64(hash, uint64(len(x.starts)-1))
	return bucket
}

// find returns the call's first place in performed.
func (x *logIndex) find(hash uint64) (at int, found bool) {
	bucket := x.bucketOf(hash)
	at, found = slices.BinarySearch(x.performed[x.starts[bucket]:x.starts[bucket+1]], hash)
	return x.starts[bucket] + at, found
}

func (x *logIndex) add(action *outside.Action) {
	x.lines++
	if hash := xxhash.Sum64String(action.Call); performed(action) {
		x.performed = append(x.performed, hash)
	} else if action.Void || action.Ignored {
		x.voided[hash] = true
		x.unmetVoids[hash]++
	}
}

// meet notes that a cell has listed the call, and returns what the log says of it.
func (x *logIndex) meet(hash uint64, answered bool) (performed, voided bool) {
	i, performed := x.find(hash)
	if performed && x.met[i] == unmet {
		x.unmet--
	}
	if performed && answered {
		x.met[i] = metAnswered
	} else if performed {
		x.met[i] = max(x.met[i], metUnanswered)
	}
	x.metVoids += x.unmetVoids[hash]
	delete(x.unmetVoids, hash)
	return performed, x.voided[hash]
}

// matched counts the lines of the calls that a cell has listed.
func (x *logIndex) matched() int {
	lines, first := x.metVoids, 0
	for i, hash := range x.performed {
		if hash != x.performed[first] {
			first = i
		}
		if x.met[first] != unmet {
			lines++
		}
	}
	return lines
}

// lacksMeeting is false for a line that was added to the log after it was indexed.
func (x *logIndex) lacksMeeting(hash uint64) bool {
	i, performed := x.find(hash)
	return performed && x.met[i] == unmet
}

func (x *logIndex) isAnswered(hash uint64) bool {
	i, performed := x.find(hash)
	return performed && x.met[i] == metAnswered
}

// selfContradicting returns the calls that were performed twice, or voided and performed.
func (x *logIndex) selfContradicting() map[uint64]bool {
	calls := map[uint64]bool{}
	for i, hash := range x.performed {
		if i > 0 && hash == x.performed[i-1] || x.voided[hash] {
			calls[hash] = true
		}
	}
	return calls
}

// A reading is what one pass over a log has found.
type reading struct {
	*logIndex
	// wanted has what the log says of the calls that were asked for.
	wanted   findings
	torn     []byte
	contents contents
	foreign  Foreign
	// tenants has those with a line, but for the instance's own. It ends once it has too many.
	tenants map[string]bool
}

// readLog reads the whole log, and shows each line to watch too.
func (r Reconciliation) readLog(wanted map[string]bool, watch func(*outside.Action)) (*reading, error) {
	log, seen := &reading{logIndex: newLogIndex(), wanted: findings{}, contents: contents{log: r.Log}, tenants: map[string]bool{}}, map[uint64]bool{}
	listed := slices.Sorted(slices.Values(r.Tenants))
	var err error
	log.torn, err = readActions(r.App, r.System, r.Log, func(action *outside.Action, at extent) error {
		log.add(action)
		log.contents.add(action, at)
		r.noteForeign(&log.foreign, action)
		if tenant := callid.Tenant(action.Call); len(log.tenants) <= maxLoggedTenants && !log.tenants[tenant] {
			if _, own := slices.BinarySearch(listed, tenant); !own && app.CheckName("tenant", tenant) == nil {
				log.tenants[strings.Clone(tenant)] = true
			}
		}
		watch(action)
		if !wanted[action.Call] {
			return nil
		}
		return log.wanted.add(action, seen)
	})
	log.seal()
	log.contents.seal()
	return log, err
}
