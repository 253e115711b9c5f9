// Package actionlog reads an outside system's action log, and holds it against the attempts that cells remember.
package actionlog

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"regexp"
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

// An Extent is where a line is in its file.
type Extent struct {
	Offset int64
	Length int32
}

// Read calls visit with each line of a system's action log, but for the fences' marks. Absence can lead to a second attempt, so a line
// that can't be read is an error, unless it is the last and may still be being written.
// That one is returned as torn.
func Read(a *app.Definition, system string, log io.Reader, visit func(*outside.Action, Extent) error) (torn []byte, err error) {
	return Study(a, system, log, func(outside.Action) (nothing struct{}) { return }, func(action *outside.Action, at Extent, _ *struct{}) error {
		if callid.IsMark(action.Call) {
			return nil
		}
		return visit(action, at)
	})
}

// Study is Read with the marks. It first shows each line to study, which runs for many at once.
func Study[T any](a *app.Definition, system string, log io.Reader, study func(outside.Action) T, visit func(*outside.Action, Extent, *T) error) (torn []byte, err error) {
	others := slices.DeleteFunc(a.Systems(), func(name string) bool { return name == system })
	type line struct {
		action  outside.Action
		at      Extent
		studied T
	}
	parse := func(text []byte, offset int64) (line, error) {
		action, err := parseLine(text, others)
		return line{action, Extent{offset, int32(len(text))}, study(action)}, err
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

// Performed is true however bad the reply is, unless the line says that the call was not.
func Performed(action *outside.Action) bool {
	if action.Void || action.Ignored {
		return isObject(action.Reply) && bytes.ContainsRune(action.Reply, ':') // An export may give every line an empty one.
	}
	return action.Reply != nil
}

// TimeOf returns zero for a line that has no time. One from before 2020 must be in another unit.
func TimeOf(action *outside.Action) (us int64) {
	const year2020US = 1_577_836_800_000_000
	if action.AtUS < year2020US {
		return 0
	}
	return action.AtUS
}

// IsHarmless is false for a call that the application does not make.
func IsHarmless(a *app.Definition, call string) bool {
	index, known := engine.FindCall(a.Rules, callid.Name(call))
	return known && a.Rules.Calls()[index].Harmless
}

func isObject(value []byte) bool { return bytes.HasPrefix(value, []byte("{")) }

// maxRequestBytes is the longest logged request that a cell is shown.
const maxRequestBytes = 8 << 10

// Findings holds all that a log says of a few calls.
type Findings map[string]*onceclient.Evidence

// Add takes a line for a performance, unless it repeats an earlier line byte for byte.
// Each performance has a ref and a time of its own, so that is one line copied twice.
func (f Findings) Add(action *outside.Action, seen map[uint64]bool) error {
	if !Performed(action) && !action.Void && !action.Ignored {
		return fmt.Errorf("%s has no reply, and is not void", action.Call)
	}
	evidence := f[action.Call]
	if evidence == nil {
		evidence = &onceclient.Evidence{Call: strings.Clone(action.Call)}
		f[evidence.Call] = evidence
	}
	if !Performed(action) {
		// A controller that calls a performed call void is a successor, whose log has been joined on.
		evidence.Void = evidence.Void || len(evidence.Replies) == 0
		return nil
	}
	if len(evidence.Replies) == 0 {
		if evidence.AtUS = TimeOf(action); len(action.Request) <= maxRequestBytes && json.Valid(action.Request) {
			evidence.Request = bytes.Clone(action.Request)
		}
	}
	line := xxhash.Sum64(fmt.Appendf(nil, "%s %s %d", action.Call, action.Reply, action.AtUS))
	if !seen[line] && len(evidence.Replies) > 0 {
		evidence.LastAtUS = max(evidence.LastAtUS, evidence.AtUS, cmp.Or(TimeOf(action), math.MaxInt64)) // The cell takes that for now.
	}
	if !seen[line] && len(evidence.Replies) < engine.MaxEvidenceReplies {
		seen[line], evidence.Replies = true, append(evidence.Replies, bytes.Clone(action.Reply))
	}
	return nil
}

// An Index says which calls a log has. A log can have tens of millions of lines, so it
// keeps only 9 bytes of each: the hash of the call's id, and whether a survey has met it.
type Index struct {
	// performed is sorted, and has a call as often as the log does.
	performed []uint64
	Met       []meeting
	// starts has where each bucket of hashes begins, so that to find one takes two waits for memory and not twenty.
	starts []int
	// unmet counts the calls in performed that no cell has listed yet.
	unmet  int
	Voided map[uint64]bool
	// lines counts them all. unmetVoids counts those of each voided call that no cell has listed yet, and metVoids the rest.
	lines, metVoids int
	unmetVoids      map[uint64]int
}

// A meeting says how a cell has listed a performed call.
type meeting uint8

const (
	Unmet meeting = iota
	metUnanswered
	metAnswered
)

func NewIndex() *Index {
	return &Index{Voided: map[uint64]bool{}, unmetVoids: map[uint64]int{}}
}

// Seal follows the last add.
func (x *Index) Seal() {
	slices.Sort(x.performed)
	x.Met = make([]meeting, len(x.performed))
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

func (x *Index) bucketOf(hash uint64) uint64 {
	bucket, _ := bits.Mul64(hash, uint64(len(x.starts)-1))
	return bucket
}

// Find returns the call's first place in performed.
func (x *Index) Find(hash uint64) (at int, found bool) {
	bucket := x.bucketOf(hash)
	at, found = slices.BinarySearch(x.performed[x.starts[bucket]:x.starts[bucket+1]], hash)
	return x.starts[bucket] + at, found
}

func (x *Index) Add(action *outside.Action) {
	x.lines++
	if hash := xxhash.Sum64String(action.Call); Performed(action) {
		x.performed = append(x.performed, hash)
	} else if action.Void || action.Ignored {
		x.Voided[hash] = true
		x.unmetVoids[hash]++
	}
}

// meet notes that a cell has listed the call, and returns what the log says of it.
func (x *Index) meet(hash uint64, answered bool) (performed, voided bool) {
	i, performed := x.Find(hash)
	if performed && x.Met[i] == Unmet {
		x.unmet--
	}
	if performed && answered {
		x.Met[i] = metAnswered
	} else if performed {
		x.Met[i] = max(x.Met[i], metUnanswered)
	}
	x.metVoids += x.unmetVoids[hash]
	delete(x.unmetVoids, hash)
	return performed, x.Voided[hash]
}

// Matched counts the lines of the calls that a cell has listed.
func (x *Index) Matched() int {
	lines, first := x.metVoids, 0
	for i, hash := range x.performed {
		if hash != x.performed[first] {
			first = i
		}
		if x.Met[first] != Unmet {
			lines++
		}
	}
	return lines
}

// LacksMeeting is false for a line that was added to the log after it was indexed.
func (x *Index) LacksMeeting(hash uint64) bool {
	i, performed := x.Find(hash)
	return performed && x.Met[i] == Unmet
}

func (x *Index) IsAnswered(hash uint64) bool {
	i, performed := x.Find(hash)
	return performed && x.Met[i] == metAnswered
}

// selfContradicting returns the calls that were performed twice, or voided and performed.
func (x *Index) selfContradicting() map[uint64]bool {
	calls := map[uint64]bool{}
	for i, hash := range x.performed {
		if i > 0 && hash == x.performed[i-1] || x.Voided[hash] {
			calls[hash] = true
		}
	}
	return calls
}

func ReadAgain(file io.ReaderAt, at Extent, isSame func(call string) bool) (outside.Action, error) {
	text := make([]byte, at.Length)
	if n, err := file.ReadAt(text, at.Offset); n < len(text) {
		return outside.Action{}, fmt.Errorf("reading an action log again: %w", err)
	}
	line, err := readAction(text)
	if err != nil || !isSame(line.Call) {
		return line, errors.New("an action log has changed since it was first read: give copies of the files")
	}
	return line, nil
}

var tornCall = regexp.MustCompile(`"call"\s*:\s*"([^"]*)("?)`)

// CallOfTorn returns as much of its call's id as a torn line has, and whether that is all of it.
func CallOfTorn(torn []byte) (start string, whole bool) {
	if match := tornCall.FindSubmatch(torn); match != nil {
		return string(match[1]), len(match[2]) > 0
	}
	return "", false
}

// A TenantLane is where one count is followed.
type TenantLane struct{ Tenant, Lane string }
