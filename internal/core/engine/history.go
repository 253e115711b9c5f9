package engine

import (
	"fmt"

	"larchfield.example/unidose/internal/core/wire"
)

// A history is a stored value that tasks only add to: a list of entries in position
// order, each of which counts for one window from its task's admission. Since adding
// commutes, a task waits only for earlier ones whose tags it reads. Later tasks may
// pass it, and it overlooks their entries.
//
// It is an encoded wire.History, which is taken an entry at a time and never decoded whole.

// Entry is one line of a history.
type Entry struct {
	// ID and AdmittedMS are those of the task that added it.
	ID         string
	AdmittedMS int64
	Tag        string
	Value      []byte

	// position is zero for an entry that counts for every task: one from another cell,
	// or one that an incident proves.
	position uint64
	incident string
}

// CutEntry returns a history's first entry, which points into it, and the rest.
func CutEntry(history []byte) (entry Entry, rest []byte, err error) {
	var decoded wire.HistoryEntry
	field, rest, err := wire.CutField(history)
	if err == nil {
		err = decoded.UnmarshalVTUnsafe(field.Content)
	}
	return Entry{decoded.Id, decoded.AdmittedMs, decoded.Tag, decoded.Value, decoded.Position, decoded.Incident}, rest, err
}

func appendEntry(history []byte, e Entry) []byte {
	return wire.AppendField(history, wire.HistoryEntries, &wire.HistoryEntry{
		Id: e.ID, AdmittedMs: e.AdmittedMS, Tag: e.Tag, Value: e.Value, Position: e.position, Incident: e.incident,
	})
}

func (t *Task) entryOf(change Change) Entry {
	return Entry{ID: t.Id, AdmittedMS: t.AdmittedMs, Tag: t.plan.Claims[change.Claim].Tag, Value: change.Value, position: t.Position}
}

// appendWanted copies those of a history's entries that are wanted.
func appendWanted(to, history []byte, wanted func(Entry) bool) ([]byte, error) {
	for len(history) > 0 {
		entry, rest, err := CutEntry(history)
		if err != nil {
			return nil, fmt.Errorf("decoding a history: %w", err)
		}
		if wanted(entry) {
			to = append(to, history[:len(history)-len(rest)]...)
		}
		history = rest
	}
	return to, nil
}

func (e *Engine) appendWanted(to, history []byte, wanted func(Entry) bool) []byte {
	to, err := appendWanted(to, history, wanted)
	if err != nil {
		e.table.fail(err)
	}
	return to
}

// outlivedMS is the latest admission whose entries no task can find recent any more, if it can
// both run and still fail. Every such task was admitted within one deadline.
func (e *Engine) outlivedMS() int64 {
	return e.before(e.before(e.state.NowMs, e.state.Settings.GetDeadlineMs()), e.keptWindowMS())
}

// outlivedIn allows for the tasks that claim a history, too. One that can't fail may be of any
// age, but it has a position, and so is in the history's lane.
func (e *Engine) outlivedIn(tenant string, history Claim) int64 {
	outlivedMS := e.outlivedMS()
	if set := e.findLanes(e.stateKey(tenant, history)); set != nil {
		for c := range set.lanes[0].all() {
			outlivedMS = min(outlivedMS, e.before(c.task.AdmittedMs, e.keptWindowMS()))
		}
	}
	return outlivedMS
}

// withEntry returns a stored history with one more entry, and without those that are outlived.
func (e *Engine) withEntry(tenant string, claim Claim, added Entry) []byte {
	const entryOverheadBytes = 32
	history, outlivedMS := e.stored(tenant, claim), e.outlivedIn(tenant, claim)
	var later bool
	longer := make([]byte, 0, len(history)+len(added.ID)+len(added.Tag)+len(added.Value)+entryOverheadBytes)
	longer = e.appendWanted(longer, history, func(entry Entry) bool {
		later = later || entry.position > added.position
		return !later && entry.AdmittedMS > outlivedMS
	})
	if added.AdmittedMS > outlivedMS {
		longer = appendEntry(longer, added)
	}
	if !later {
		return longer
	}
	return e.appendWanted(longer, history, func(entry Entry) bool { return entry.position > added.position })
}

// pruneHistories follows the expiry of a record. Retention outlasts the window, so a
// history is gone with the last record that claimed it.
func (e *Engine) pruneHistories(tenant string, plan *Plan) {
	for _, claim := range plan.Claims {
		if !claim.History {
			continue
		}
		if history := e.stored(tenant, claim); history != nil {
			outlivedMS := e.outlivedIn(tenant, claim)
			e.setStored(tenant, claim, e.appendWanted(nil, history, func(entry Entry) bool { return entry.AdmittedMS > outlivedMS }))
		}
	}
}
