package bench

import (
	"fmt"
	"math"
	"strings"

	"larchfield.example/unidose/internal/lab/usage"
)

// String is the whole result for a person, without the series.
func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "== %s: %.0f orders/s, seed %d\n", r.Row, r.Rate, r.Seed)
	if r.Cells > 1 {
		fmt.Fprintf(&text, "%d cells, skew %g\n", r.Cells, r.Skew)
	}
	if r.Audit == nil {
		text.WriteString("not audited for a serial order; every reply is in an action log\n")
	} else {
		fmt.Fprintf(&text, "audit clean: %d orders, %d outside actions\n", r.Audit.Counts.Orders, r.Audit.Counts.Actions)
	}
	for _, group := range append([]Group{{r.Headline, r.Waits}}, r.Groups...) {
		fmt.Fprintf(&text, "-- %s\n%v", group.Name, group.Waits)
	}
	r.writeUsage(&text)
	r.writeTrends(&text)
	r.writeStages(&text)
	r.writeActivity(&text)
	if len(r.Figures) > 0 {
		text.WriteString("-- figures\n")
	}
	for _, f := range r.Figures {
		fmt.Fprintln(&text, f)
	}
	return text.String()
}

func (r *Result) writeUsage(text *strings.Builder) {
	fmt.Fprintf(text, "%-24s %10s %6s %9s %9s\n", fmt.Sprintf("-- over %.1f s", r.Usage.Seconds), "CPU-s/1000", "cores", "peak MiB", "disk MiB")
	for _, use := range append([]usage.Use{r.Usage.Service}, r.Usage.Nodes...) {
		fmt.Fprintf(text, "%-24s %10.3f %6.2f %9.0f", use.Name, use.CPUPerThousand, use.CPUSeconds/r.Usage.Seconds, use.PeakMiB)
		if len(use.Points) > 0 {
			fmt.Fprintf(text, " %9.0f", use.Points[len(use.Points)-1].DiskMiB)
		}
		text.WriteByte('\n')
	}
}

func (r *Result) writeTrends(text *strings.Builder) {
	if len(r.Trends) > 0 {
		text.WriteString("-- mean MiB over each sixth of the run\n")
	}
	for _, t := range r.Trends {
		verdict := "GROWING"
		if t.Flat {
			verdict = "flat"
		}
		fmt.Fprintf(text, "%-17s %-6s %7.1f %s\n", t.Node, t.Of, t.MeansMiB, verdict)
	}
}

// Summary is the result on one line.
func (r *Result) Summary() string {
	added := r.Waits.Added
	line := fmt.Sprintf("%-13s %5.0f/s  added ms p50 %s p99 %s p99.9 %s max %s  %s  %.0f MiB  seed %d",
		r.Row, r.Rate, added.P50, added.P99, added.P999, added.Max, r.costText(), r.Usage.Service.PeakMiB, r.Seed)
	for _, f := range r.Figures {
		line += "; " + f.String()
	}
	return line
}

// Brief is the row's own figures on one line.
func (r *Result) Brief() string {
	line := fmt.Sprintf("%s seed %d", r.Row, r.Seed)
	if r.Plain {
		line += " plain"
	}
	if r.Struck != "" {
		line += " at " + r.Struck
	}
	for _, f := range r.Figures {
		line += "; " + f.String()
	}
	return line
}

func (f Figure) String() string {
	text := fmt.Sprintf("%s %.10g", f.Name, math.Round(float64(f.Value)*100)/100)
	switch {
	case f.Missed:
		return text + " (MISSED " + f.Target + ")"
	case f.Target != "":
		return text + " (met)"
	}
	return text
}
