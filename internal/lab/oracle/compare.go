package oracle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// maxShown is how many of each build's facts explain a difference.
const maxShown = 6

func compare(q Question, ours, oracle Build) (agreed int, _ error) {
	said, ourErr := ours(q)
	wanted, oracleErr := oracle(q)
	if err := errors.Join(ourErr, oracleErr); err != nil {
		return 0, err
	}
	for agreed < min(len(said), len(wanted)) && said[agreed].equals(wanted[agreed]) {
		agreed++
	}
	said, wanted = said[agreed:], wanted[agreed:]
	if len(said)+len(wanted) == 0 {
		return agreed, nil
	}
	first := slices.MinFunc(slices.Concat(said, wanted), comparePlaces)
	said, wanted = sameEntry(said, first), sameEntry(wanted, first)
	log := q.Logs[first.Log]
	return agreed, fmt.Errorf("against the oracle, at entry %d of %d in log %d, of cell %s\nonly this build says:\n%sonly the oracle says:\n%s",
		first.Entry+1, len(log.Entries), first.Log+1, log.Cell, unmatched(said, wanted), unmatched(wanted, said))
}

// equals is false of a failure, or two builds that could not replay a log would agree on it.
func (f Fact) equals(other Fact) bool {
	return f.About != aboutFailure && comparePlaces(f, other) == 0 && f.About == other.About && bytes.Equal(f.Value, other.Value)
}

func comparePlaces(a, b Fact) int { return cmp.Or(a.Log-b.Log, a.Entry-b.Entry) }

func sameEntry(facts []Fact, as Fact) []Fact {
	return slices.DeleteFunc(facts, func(f Fact) bool { return comparePlaces(f, as) != 0 })
}

// unmatched shows the first fact, whose place at least is wrong, and those that the others lack.
func unmatched(facts, others []Fact) string {
	var lines []string
	for i, fact := range facts {
		if i == 0 || !slices.ContainsFunc(others, fact.equals) {
			lines = append(lines, fmt.Sprintf("  %s: %s\n", fact.About, fact.text()))
		}
	}
	return strings.Join(lines[:min(len(lines), maxShown)], "")
}

func (f Fact) text() string {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(f.Type))
	if err != nil {
		return string(f.Value)
	}
	message := kind.New().Interface()
	if err := proto.Unmarshal(f.Value, message); err != nil {
		return fmt.Sprintf("%q (%v)", f.Value, err)
	}
	return fmt.Sprint(message)
}
