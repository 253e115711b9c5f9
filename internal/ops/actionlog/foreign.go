package actionlog

import (
	"fmt"
	"strings"
)

// maxForeignNamed bounds a report on a system that has many other callers.
const maxForeignNamed = 20

// Foreign sums up a log's performed calls whose ids no cell could have given. No record can explain those.
type Foreign struct {
	Count int `json:"count"`
	// Acts counts those that did what a task does, such as a release, and so count toward no limit.
	Acts int `json:"acts"`
	// Calls has the first ids: of the acts, if there are any.
	Calls []string `json:"calls"`
}

func (f *Foreign) Add(call string, isAct bool) {
	if f.Count++; isAct {
		if f.Acts++; f.Acts == 1 {
			f.Calls = nil
		}
	} else if f.Acts > 0 {
		return
	}
	if len(f.Calls) < maxForeignNamed {
		f.Calls = append(f.Calls, strings.Clone(call))
	}
}

// Warning returns "" if there is none, or if Err says more.
func (f Foreign) Warning() string {
	if f.Count == 0 || f.Acts > 0 {
		return ""
	}
	return fmt.Sprintf("the log has %d calls of other callers, which were not checked, such as %q", f.Count, f.Calls)
}

// Err fails if there is an act.
func (f Foreign) Err() error {
	if f.Acts == 0 {
		return nil
	}
	return fmt.Errorf("the log has %d actions that no cell asked for, so no record explains them and no limit counts them, such as %q", f.Acts, f.Calls)
}
