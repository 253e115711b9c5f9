package audit

import (
	"fmt"
	"strings"
)

// Promise is one of the README's five, numbered as there.
type Promise int

// The promises.
const (
	ExactlyOnce Promise = iota + 1
	Durable
	Serial
	NoRollback
	NoGuess
)

var promiseTitles = [...]string{
	ExactlyOnce: "each call at most once, and exactly once if acknowledged",
	Durable:     "what a client was told is never lost or changed",
	Serial:      "results and logs match one serial order in real time",
	NoRollback:  "no outside action reflects state that was rolled back",
	NoGuess:     "orders are delayed or refused, never guessed",
}

// Verdict is the outcome for one promise.
type Verdict string

// The verdicts. Undecided means that a search ran out of time, and is no pass.
const (
	Kept      Verdict = "kept"
	Broken    Verdict = "broken"
	Undecided Verdict = "undecided"
)

// Report is the outcome of an audit.
type Report struct {
	// Rulings has one for each promise, in order.
	Rulings []Ruling `json:"rulings"`
	Counts  Counts   `json:"counts"`
}

// Ruling is the verdict on one promise, with its grounds.
type Ruling struct {
	Promise    Promise     `json:"promise"`
	Title      string      `json:"title"`
	Verdict    Verdict     `json:"verdict"`
	Violations []Violation `json:"violations,omitempty"`
}

// Violation is one thing that a correct machine could not have done.
type Violation struct {
	Promise Promise `json:"-"`
	// Rule is a short, stable name for the check that failed.
	Rule string `json:"rule"`
	// Orders are those behind it, as HOSPITAL/ORDER_ID.
	Orders []string `json:"orders,omitempty"`
	Detail string   `json:"detail"`
}

// Counts says how much was audited. Orders are counted by the last state seen.
type Counts struct {
	Attempts  int `json:"attempts"`
	Orders    int `json:"orders"`
	Dispensed int `json:"dispensed"`
	Rejected  int `json:"rejected"`
	Failed    int `json:"failed"`
	Pending   int `json:"pending"`
	InDoubt   int `json:"in_doubt"`
	// Unanswered orders may have been admitted, but no client saw a record.
	Unanswered int `json:"unanswered"`
	// Refused orders had every attempt turned away for good.
	Refused int `json:"refused"`
	// Actions counts calls performed, and Manual those settled by a pharmacist.
	Actions int `json:"actions"`
	Manual  int `json:"manual"`
	// Recorded counts the movements that were seen to end. Any other is among the orders.
	Recorded int `json:"recorded,omitempty"`
	// Reads counts the gets and doses reads that were answered.
	Reads int `json:"reads"`
	// Searched counts the patients and orders on whose reads Porcupine ruled,
	// and Unsearched those for which it ran out of time.
	Searched   int `json:"searched"`
	Unsearched int `json:"unsearched"`
}

func (c *Counts) add(other Counts) {
	c.Attempts += other.Attempts
	c.Orders += other.Orders
	c.Dispensed += other.Dispensed
	c.Rejected += other.Rejected
	c.Failed += other.Failed
	c.Pending += other.Pending
	c.InDoubt += other.InDoubt
	c.Unanswered += other.Unanswered
	c.Refused += other.Refused
	c.Actions += other.Actions
	c.Manual += other.Manual
	c.Recorded += other.Recorded
	c.Reads += other.Reads
	c.Searched += other.Searched
	c.Unsearched += other.Unsearched
}

// Unfinished counts the orders whose end no client saw.
func (c Counts) Unfinished() int { return c.Pending + c.InDoubt + c.Unanswered }

// OK reports whether every promise was shown to be kept.
func (r Report) OK() bool {
	for _, ruling := range r.Rulings {
		if ruling.Verdict != Kept {
			return false
		}
	}
	return len(r.Rulings) > 0
}

const violationsPrinted = 10 // for each promise

// String is the report for a person, with the first few violations of each promise.
func (r Report) String() string {
	var text strings.Builder
	c := r.Counts
	fmt.Fprintf(&text, "%d orders: %d dispensed, %d rejected, %d failed, %d refused, %d pending, %d in doubt, %d never answered\n",
		c.Orders, c.Dispensed, c.Rejected, c.Failed, c.Refused, c.Pending, c.InDoubt, c.Unanswered)
	if c.Recorded > 0 {
		fmt.Fprintf(&text, "%d movements recorded\n", c.Recorded)
	}
	fmt.Fprintf(&text, "%d outside actions, %d calls settled by a pharmacist, %d reads\n", c.Actions, c.Manual, c.Reads)
	for _, ruling := range r.Rulings {
		fmt.Fprintf(&text, "%-9s %d. %s\n", ruling.Verdict, ruling.Promise, ruling.Title)
		for _, v := range ruling.Violations[:min(len(ruling.Violations), violationsPrinted)] {
			fmt.Fprintf(&text, "    %s %v: %s\n", v.Rule, v.Orders, v.Detail)
		}
		if more := len(ruling.Violations) - violationsPrinted; more > 0 {
			fmt.Fprintf(&text, "    and %d more\n", more)
		}
	}
	if c.Unsearched > 0 {
		fmt.Fprintf(&text, "Porcupine ran out of time on the reads of %d patients or orders\n", c.Unsearched)
	}
	return text.String()
}

// findings collects violations.
type findings []Violation

func (f *findings) add(promise Promise, rule, detail string, orders ...*order) {
	v := Violation{Promise: promise, Rule: rule, Detail: detail}
	for _, o := range orders {
		if o != nil {
			v.Orders = append(v.Orders, o.hospital+"/"+o.id)
		}
	}
	*f = append(*f, v)
}

func newReport(counts Counts, all findings) Report {
	report := Report{Counts: counts}
	for promise := ExactlyOnce; promise <= NoGuess; promise++ {
		report.Rulings = append(report.Rulings, Ruling{Promise: promise, Title: promiseTitles[promise], Verdict: Kept})
	}
	if report.Counts.Unsearched > 0 {
		report.Rulings[Serial-1].Verdict = Undecided
	}
	for _, v := range all {
		ruling := &report.Rulings[v.Promise-1]
		ruling.Verdict = Broken
		ruling.Violations = append(ruling.Violations, v)
	}
	return report
}

func (c *Counts) addHospital(h *hospital) {
	c.Searched += h.searched
	c.Unsearched += h.unsearched
	for _, log := range h.logs {
		c.Actions += len(log)
	}
	for _, a := range h.answers {
		if a.Op == opDoses && a.record != nil || a.Op == opGet && (a.record != nil || a.notFound()) {
			c.Reads++
		}
	}
	for _, o := range h.orders {
		c.addOrder(o)
	}
}

func (c *Counts) addOrder(o *order) {
	if !o.placed {
		return
	}
	for s := range systems {
		if o.agreed[s].manual() {
			c.Manual++
		}
	}
	if o.state() == recorded {
		c.Recorded++
		return
	}
	c.Orders++
	switch state := o.state(); {
	case state == dispensed:
		c.Dispensed++
	case state == rejected:
		c.Rejected++
	case state == failed:
		c.Failed++
	case state == pending:
		c.Pending++
	case state == inDoubt:
		c.InDoubt++
	case o.sentUS == never:
		c.Refused++
	default:
		c.Unanswered++
	}
}
