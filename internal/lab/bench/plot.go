package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"

	"larchfield.example/unidose/internal/lab/waits"
)

// A panel's measures, in pixels.
const (
	panelWidth, panelHeight = 820, 260
	plotLeft, plotWidth     = 70, 730
	plotTop, plotHeight     = 40, 180
)

// The vertical axis is logarithmic, from 0.1 ms to 10 s.
const lowestDecade, highestDecade = -1, 4

var curves = []struct {
	name, colour string
	of           func(*waits.Quantiles) waits.Millis
}{
	{"p50", "#0072b2", func(q *waits.Quantiles) waits.Millis { return q.P50 }},
	{"p99", "#e69f00", func(q *waits.Quantiles) waits.Millis { return q.P99 }},
	{"max", "#999999", func(q *waits.Quantiles) waits.Millis { return q.Max }},
}

// Plot draws the added wait by the second as SVG, with a panel for each result.
// An infinite wait is drawn at the top edge.
func Plot(results []*Result) []byte {
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		panelWidth, panelHeight*len(results))
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, result := range results {
		fmt.Fprintf(&svg, `<g transform="translate(%d %d)">`+"\n", plotLeft, i*panelHeight+plotTop)
		drawPanel(&svg, result)
		svg.WriteString("</g>\n")
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

func drawPanel(svg *bytes.Buffer, r *Result) {
	seconds := max(r.Series[len(r.Series)-1].Second, 1)
	x := func(second int64) int64 { return second * plotWidth / seconds }
	fmt.Fprintf(svg, `<text y="-15" font-weight="bold">%s, %.0f orders/s: added wait by the second</text>`+"\n", html.EscapeString(r.Row), r.Rate)
	for decade := lowestDecade; decade <= highestDecade; decade++ {
		ms := math.Pow10(decade)
		fmt.Fprintf(svg, `<path d="M0 %.1[1]fh%[2]d" stroke="#ddd"/><text x="-6" y="%.1[1]f" dy="4" text-anchor="end">%[3]g ms</text>`+"\n", y(waits.Millis(ms)), plotWidth, ms)
	}
	for second := int64(0); second <= seconds; second += 1 + seconds/10 {
		fmt.Fprintf(svg, `<text x="%d" y="%d" text-anchor="middle">%d s</text>`+"\n", x(second), plotHeight+18, second)
	}
	for i, curve := range curves {
		fmt.Fprintf(svg, `<text x="%d" y="-15" fill="%s">%s</text>`+"\n", plotWidth-40*(len(curves)-i), curve.colour, curve.name)
		fmt.Fprintf(svg, `<polyline fill="none" stroke-width="1.5" stroke="%s" points="`, curve.colour)
		for _, s := range r.Series {
			if s.Added != nil {
				fmt.Fprintf(svg, "%d,%.1f ", x(s.Second), y(curve.of(s.Added)))
			}
		}
		svg.WriteString("\"/>\n")
	}
}

func y(wait waits.Millis) float64 {
	decade := min(math.Log10(max(float64(wait), math.Pow10(lowestDecade))), highestDecade)
	return plotHeight * (highestDecade - decade) / (highestDecade - lowestDecade)
}
