package operator

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/strictjson"
)

// readActions calls visit with each line of a system's action log. The action's bytes
// are valid only until visit returns. Absence can lead to a second attempt, so a line
// that can't be read is an error, unless it is the last and may still be being written.
// That one is returned as torn.
func (r Reconciliation) readActions(visit func(*outside.Action) error) (torn []byte, err error) {
	others := slices.DeleteFunc(r.App.Systems(), func(name string) bool { return name == r.System })
	reader := bufio.NewReaderSize(r.Log, 1<<20)
	for number := 1; ; number++ {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			start := bytes.Clone(line)
			line, err = reader.ReadBytes('\n')
			line = append(start, line...)
		}
		if errors.Is(err, io.EOF) {
			if strictjson.Members(line, nil, nil) != nil {
				return bytes.TrimSpace(line), nil
			}
			err = nil
		}
		if err == nil && len(bytes.TrimSpace(line)) > 0 {
			err = takeLine(line, others, visit)
		}
		if err != nil {
			return nil, fmt.Errorf("the action log: line %d: %w", number, err)
		}
	}
}

// readAction doesn't look inside the reply. A log has the bad replies too, and one of
// them must not keep every other call from being reconciled.
func readAction(line []byte) (outside.Action, error) {
	var members [6][]byte
	err := strictjson.Members(line, []string{"call", "request", "reply", "void", "ignored", "at_us"}, members[:])
	call, _ := strictjson.Text(members[0])
	atUS, _ := strconv.ParseInt(string(members[5]), 10, 64) // Only a performance has one.
	return outside.Action{
		Call: string(call), Request: members[1], Reply: members[2],
		Void: string(members[3]) == "true", Ignored: string(members[4]) == "true", AtUS: atUS,
	}, err
}

func takeLine(line []byte, otherSystems []string, visit func(*outside.Action) error) error {
	action, err := readAction(line)
	switch _, _, system := engine.ParseCall(action.Call); {
	case err != nil:
		return err
	case action.Call == "":
		return errors.New("it names no call")
	case slices.Contains(otherSystems, system):
		return fmt.Errorf("%s is a call to %s, so this is the wrong log", action.Call, system)
	}
	return visit(&action)
}

// performed is true however bad the reply is, unless the line says that the call was not.
func performed(action *outside.Action) bool {
	return isObject(action.Reply) || action.Reply != nil && !action.Void && !action.Ignored
}

func isObject(value []byte) bool { return bytes.HasPrefix(value, []byte("{")) }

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
		evidence.Void = true
		return nil
	}
	line := xxhash.Sum64(fmt.Appendf(nil, "%s %s %d", action.Call, action.Reply, action.AtUS))
	if !seen[line] && len(evidence.Replies) < engine.MaxEvidenceReplies {
		seen[line], evidence.Replies = true, append(evidence.Replies, bytes.Clone(action.Reply))
	}
	return nil
}

// A logIndex says which calls a log has. A log can have tens of millions of lines, so it
// keeps only 8 bytes of each: the hash of the call's id.
type logIndex struct {
	// performed is sorted, and has a call as often as the log does.
	performed []uint64
	voided    map[uint64]bool
}

func (x *logIndex) add(action *outside.Action) {
	if hash := xxhash.Sum64String(action.Call); performed(action) {
		x.performed = append(x.performed, hash)
	} else if action.Void || action.Ignored {
		x.voided[hash] = true
	}
}

func (x *logIndex) find(hash uint64) (performed, voided bool) {
	_, performed = slices.BinarySearch(x.performed, hash)
	return performed, x.voided[hash]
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
	logIndex
	// wanted has what the log says of the calls that were asked for.
	wanted findings
	torn   []byte
}

// readLog reads the whole log, and shows each line to watch too.
func (r Reconciliation) readLog(wanted map[string]bool, watch func(*outside.Action)) (*reading, error) {
	log, seen := &reading{logIndex: logIndex{voided: map[uint64]bool{}}, wanted: findings{}}, map[uint64]bool{}
	var err error
	log.torn, err = r.readActions(func(action *outside.Action) error {
		log.add(action)
		watch(action)
		if !wanted[action.Call] {
			return nil
		}
		return log.wanted.add(action, seen)
	})
	slices.Sort(log.performed)
	return log, err
}

// rereadLog returns what the log says of the calls with those hashes.
func (r Reconciliation) rereadLog(hashes map[uint64]bool) (findings, error) {
	if _, err := r.Log.Seek(0, io.SeekStart); err != nil {
		return nil, fmt.Errorf("the action log must be read twice, so it must be a file: %w", err)
	}
	found, seen := findings{}, map[uint64]bool{}
	_, err := r.readActions(func(action *outside.Action) error {
		if !hashes[xxhash.Sum64String(action.Call)] {
			return nil
		}
		return found.add(action, seen)
	})
	return found, err
}
