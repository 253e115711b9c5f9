package once

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Version returns the version of the rules that the task was admitted under. Guard each change
// of the rules with it, as in "if t.Version() >= 2". See [App.Version].
func (t *Task) Version() int { return int(t.task.Version) }

// Version is that of the task: see [Task.Version].
func (p *Plan) Version() int { return p.version }

// sinceShift leaves the lower bits of a CallOption to the other options.
const sinceShift = 8

// Since says that a call is new in that version of the rules. It must come after all older ones in [App.Calls].
func Since(version int) CallOption { return CallOption(version << sinceShift) }

func sinceIn(options []CallOption) (version int) {
	for _, option := range options {
		version = max(version, int(option>>sinceShift))
	}
	return version
}

// maxVersion keeps a call's id short, and maxVersions bounds the memory for all the rules.
const maxVersion, maxVersions = 999_999, 1000

// allRules returns those of each version, oldest first.
func (a *App[R]) allRules(recordFields []string) (all []*rules[R]) {
	if a.OldestVersion < 0 || a.OldestVersion > a.Version || a.Version > min(maxVersion, a.OldestVersion+maxVersions) {
		panic(fmt.Sprintf("once: an App's versions go from OldestVersion up to Version, in at most %d steps, between 0 and %d", maxVersions, maxVersion))
	}
	if !slices.IsSortedFunc(a.Calls, func(x, y AnyCall) int { return x.since() - y.since() }) {
		panic("once: a call that is new in a version must come after all older ones in App.Calls")
	}
	if last := len(a.Calls) - 1; last >= 0 && a.Calls[last].since() > a.Version {
		panic("once: the call " + a.Calls[last].Name() + " is newer than App.Version")
	}
	versions := &wire.Versions{
		Oldest: &wire.CellVersion{Library: wire.OldestLibrary, Rules: uint32(a.OldestVersion)},
		Newest: &wire.CellVersion{Library: wire.NewestLibrary, Rules: uint32(a.Version)},
	}
	all = make([]*rules[R], a.Version-a.OldestVersion+1)
	for i := range all {
		all[i] = a.asOf(a.OldestVersion + i).rules(recordFields)
		all[i].edition = edition[R]{versions, all}
	}
	return all
}

// asOf returns the application as it was at a version.
func (a *App[R]) asOf(version int) *App[R] {
	if version == a.Version {
		return a
	}
	earlier := *a
	earlier.Version = version
	if a.Earlier != nil {
		a.Earlier(&earlier, version)
	}
	return &earlier
}

// callBefore returns the call that Recovery.Follows puts before another, and passes over those of later versions.
func (a *App[R]) callBefore(name string) string {
	for range a.Calls {
		name = a.Recovery.Follows[name]
		if !slices.ContainsFunc(a.Calls, func(call AnyCall) bool { return call.Name() == name && call.since() > a.Version }) {
			return name
		}
	}
	return ""
}

// An edition places the rules of one version among the others.
type edition[R any] struct {
	versions *wire.Versions
	all      []*rules[R]
}

func (r *rules[R]) Version() uint32 { return uint32(r.App.Version) }

func (r *rules[R]) Versions() *wire.Versions { return r.edition.versions }

func (r *rules[R]) At(version uint32) engine.Rules { return r.at(version) }

func (r *rules[R]) at(version uint32) *rules[R] {
	oldest, newest := r.edition.versions.Oldest.Rules, r.edition.versions.Newest.Rules
	return r.edition.all[min(max(version, oldest), newest)-oldest]
}
