package waits

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// String is the report for a person, without the series.
func (r *Report) String() string {
	if r.Orders == 0 {
		return "no orders\n"
	}
	var text strings.Builder
	row := func(title, format string, args ...any) {
		fmt.Fprintf(&text, "%-16s%s\n", title, fmt.Sprintf(format, args...))
	}
	row("orders", "%d in %.1f s: %s", r.Orders, r.Seconds, listCounts(r.States))
	if len(r.Reasons) > 0 {
		row("reasons", "%s", listCounts(r.Reasons))
	}
	row("on the way", "%d met a 429, %d a 503, %d no answer", r.Overloaded, r.Unavailable, r.Unanswered)
	row("wait, ms", "%v", r.Wait)
	if r.Added == nil {
		row("added wait", "unknown: the action logs of %s are not at hand", strings.Join(r.MissingLogs, ", "))
	} else {
		row("added wait, ms", "%v", r.Added)
	}
	row("sent late, ms", "%v", r.SendLag)
	if r.Added != nil && r.Unlogged > 0 {
		row("warning", "%d orders have a reply that is in no action log, so their added wait is overstated", r.Unlogged)
	}
	return text.String()
}

func listCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}
