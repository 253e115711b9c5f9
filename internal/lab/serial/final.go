package serial

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/outside"
)

// checkStored compares every value that the tenant's tasks have claimed.
func (s *serialRun) checkStored(last *task) {
	tenant := last.name.tenant
	for _, claim := range slices.SortedFunc(maps.Keys(s.claimed), func(a, b engine.Claim) int {
		return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Key, b.Key))
	}) {
		if docket.IsTable(claim.State) && s.End.UnixMicro() >= s.keptUntilUS(tenant, claim) {
			continue
		}
		actual, err := s.Stored(tenant, claim)
		serial, serialErr := s.machine.stored(tenant, claim, s.End)
		if claim.History {
			actual, serial = s.surelyRecent(actual), s.surelyRecent(serial)
		} else if docket.IsTable(claim.State) {
			actual, serial = tallyIn(actual), tallyIn(serial)
		}
		if err := cmp.Or(err, serialErr); err != nil {
			s.violated(last, "is its tenant's last, and after it the key %q of %s can't be read: %v", claim.Key, claim.State, err)
		} else if !bytes.Equal(actual, serial) {
			s.violated(last, "is its tenant's last, and after it the key %q of %s holds %q, but %q in the serial run. %s", claim.Key, claim.State, actual, serial, rulesHint)
		}
	}
}

// surelyRecent lists a history's entries, but for those that may just have left the window.
func (s *serialRun) surelyRecent(history []byte) (list []byte) {
	sinceMS := s.End.Add(-s.Window + s.Shorter + s.WrongBy + clockSlack).UnixMilli()
	for len(history) > 0 {
		entry, rest, err := engine.CutEntry(history)
		if err != nil {
			return append(list, err.Error()...)
		}
		if history = rest; entry.AdmittedMS > sinceMS {
			list = fmt.Appendf(list, "[%s %s %s]", entry.ID, entry.Tag, entry.Value)
		}
	}
	return list
}

// checkSystems compares each system's final state with the serial run's. A model shows
// its state only in its replies, so both are asked all of the run's requests once more.
// The read-only ones come first, before anything is overwritten.
func (s *serialRun) checkSystems() {
	for _, system := range s.App.Systems() {
		actual := s.Model(system)
		var reads, writes []outside.Action
		for _, action := range s.Actions[system] {
			if !wasPerformed(action) || callid.IsOfFact(action.Call) {
				continue
			}
			_, _ = ask(actual, action.Request) // It was understood when it was performed.
			if index, _ := engine.FindCall(s.App.Rules, callid.Name(action.Call)); s.App.Rules.Calls()[index].Harmless {
				reads = append(reads, action)
			} else {
				writes = append(writes, action)
			}
		}
		for _, action := range append(reads, writes...) {
			got, _ := ask(actual, action.Request)
			if want, _ := ask(s.models[system], action.Request); !sameJSON(got, want) {
				tenant, id, _ := callid.Parse(action.Call)
				s.violated(s.task(tenant, id), "sent %s to %s, which ends in another state than in the serial run: asked that again, it replies %s and not %s. %s",
					action.Request, system, got, want, laneHint)
				break
			}
		}
	}
}
