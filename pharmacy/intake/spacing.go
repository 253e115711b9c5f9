package intake

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// MaxCourse bounds the time from a prescription's start to its end.
	MaxCourse = 366 * 24 * time.Hour
	// MaxEarly bounds how much sooner than its schedule a dose may come.
	MaxEarly = 2 * time.Hour
)

// Schedule is what a word such as Q6H means. Each is a duration such as "6h", and may be left out.
type Schedule struct {
	Every string `toml:"every,omitempty"`
	Early string `toml:"early,omitempty"`
}

// A spacing is how far apart doses must be.
type spacing struct {
	every, early time.Duration
	// single says that there is only one.
	single bool
}

// spacingsOf returns the schedules by their folded names.
func spacingsOf(tables Tables, complain complaint) map[string]spacing {
	all := map[string]spacing{}
	for _, name := range slices.Sorted(maps.Keys(tables.Schedules)) {
		every, everyErr := time.ParseDuration(cmp.Or(tables.Schedules[name].Every, "0"))
		early, earlyErr := time.ParseDuration(cmp.Or(tables.Schedules[name].Early, "0"))
		switch {
		case everyErr != nil, every < 0, every > MaxCourse, every%time.Second != 0:
			complain("schedules.%s: every must be a duration such as \"6h\", in whole seconds and of at most 366 days", name)
		case earlyErr != nil, early < 0, early > MaxEarly, early%time.Second != 0, early > 0 && early >= every:
			complain("schedules.%s: early must be a duration such as \"30m\", in whole seconds, of at most 2 hours and less than every", name)
		case fold(name) == "", among(onceCodes, name), among(tables.Once, name):
			complain("schedules: %q is empty, or means a single dose", name)
		}
		addSpacing(all, fold(name), spacing{every: every, early: early}, complain)
	}
	return all
}

func addSpacing(all map[string]spacing, name string, s spacing, complain complaint) {
	if other, listed := all[name]; listed && other != s {
		complain("schedules: %q has two meanings", name)
	}
	all[name] = s
}

func (v *Vocabulary) meansOnce(word string) bool {
	return among(onceCodes, word) || among(v.tables.Once, word)
}

// spacingOf never parses a word: hospitals have hundreds of spellings, and differ on what they allow.
func (v *Vocabulary) spacingOf(word string) (s spacing, listed bool) {
	if v.meansOnce(word) {
		return spacing{single: true}, true
	}
	s, listed = v.spacings[fold(word)]
	return s, listed
}
