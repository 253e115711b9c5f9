package pharmacychaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/history"
)

// nearCapacity is the share of the rate that must be served between faults, as in the benchmarks of overload.
const nearCapacity = 0.9

// OverloadReport says what became of each order, in a run that may have offered more than its cells could serve.
// Every order is in exactly one of its counts.
type OverloadReport struct {
	// Ended orders had their final answer within the patience.
	Ended int `json:"ended"`
	// Stranded orders had none, though a cell, an action log or an answer shows that they were admitted.
	Stranded int `json:"stranded"`
	// The rest left no trace. Refused orders got a 429 or a 503. Unsent ones came while the load held all
	// that it can. Ignored ones were sent, and got neither of those answers.
	Refused int `json:"refused"`
	Unsent  int `json:"unsent"`
	Ignored int `json:"ignored"`

	// Offered is new orders a second, and Calm how many were acknowledged a second between faults.
	Offered float64 `json:"offered"`
	Calm    float64 `json:"calm"`
	// Longest is the most that an order took to end, from when it was due.
	Longest time.Duration `json:"longest_ns"`
}

func (o *OverloadReport) String() string {
	verdict := "passed"
	if err := o.check(); err != nil {
		verdict = "failed: " + strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	return fmt.Sprintf("%d orders ended, the slowest after %v, and %d more were admitted; with no trace, %d were refused, %d ignored and %d never sent\n"+
		"between faults %.0f a second were acknowledged\nas an overload, the run %s\n",
		o.Ended, o.Longest.Round(time.Second), o.Stranded, o.Refused, o.Ignored, o.Unsent, o.Calm, verdict)
}

func (o *OverloadReport) check() (err error) {
	if o.Stranded > 0 {
		err = fmt.Errorf("%d orders were admitted, and not seen to end within %v", o.Stranded, chaos.Patience)
	}
	if o.Ignored > 0 {
		err = errors.Join(err, fmt.Errorf("%d orders were neither admitted nor refused", o.Ignored))
	}
	if o.Calm < nearCapacity*o.Offered {
		err = errors.Join(err, fmt.Errorf("between faults %.0f orders a second were acknowledged, of %.0f", o.Calm, o.Offered))
	}
	return err
}

type orderName struct {
	Hospital string `json:"hospital"`
	OrderID  string `json:"order_id"`
}

// export lists every order that the cells have admitted. They must be idle, since it has only those that ended.
func (r *run) export(ctx context.Context) (admitted []orderName, _ error) {
	for _, cell := range r.Deployment.Cells {
		for after, more := uint64(0), true; more; {
			ctx, cancel := context.WithTimeout(ctx, chaos.RecoveryLimit)
			page, err := r.Client.Export(ctx, cell.Replicas[0].URL(), after)
			if cancel(); err != nil {
				return nil, fmt.Errorf("exporting cell %s: %w", cell.Name, err)
			}
			for _, record := range page.Records {
				var name orderName
				if err := json.Unmarshal(record, &name); err != nil {
					return nil, err
				}
				admitted = append(admitted, name)
			}
			after, more = page.Through, page.Through < page.Last
		}
	}
	return admitted, nil
}

// A fate is what the evidence shows of one order.
type fate struct {
	dueUS int64
	// endUS is when its first final answer came, or 0.
	endUS                               int64
	acknowledged, traced, sent, refused bool
}

func (f *fate) note(a *history.Attempt) {
	f.dueUS = min(f.dueUS, a.DueUS)
	// The load records an order that it has no room for as an attempt that took no time.
	f.sent = f.sent || a.HTTP != 0 || a.EndUS != a.StartUS
	switch a.HTTP {
	case http.StatusOK, http.StatusFailedDependency:
		if f.endUS == 0 || a.EndUS < f.endUS {
			f.endUS, f.acknowledged = a.EndUS, a.HTTP == http.StatusOK
		}
		f.traced = true
	case http.StatusAccepted:
		f.traced = true
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		f.refused = true
	}
}

func fatesOf(evidence audit.Evidence, admitted []orderName) (map[orderName]*fate, error) {
	fates := map[orderName]*fate{}
	for i := range evidence.Attempts {
		if a := &evidence.Attempts[i]; a.Op == "order" {
			name := orderName{a.Request.Hospital, a.Request.OrderID}
			if fates[name] == nil {
				fates[name] = &fate{dueUS: a.DueUS}
			}
			fates[name].note(a)
		}
	}
	trace := func(name orderName) {
		if fates[name] == nil {
			fates[name] = &fate{}
		}
		fates[name].traced = true
	}
	for _, name := range admitted {
		trace(name)
	}
	for _, log := range evidence.Actions {
		for _, action := range log {
			if len(action.Request) == 0 { // It is a void.
				continue
			}
			var name orderName
			if err := json.Unmarshal(action.Request, &name); err != nil {
				return nil, err
			}
			trace(name)
		}
	}
	return fates, nil
}

// judgeOverload is given all that the cells admitted, and the times at which no fault was in force.
func judgeOverload(evidence audit.Evidence, admitted []orderName, calms []chaos.Span, rate float64) (*OverloadReport, error) {
	fates, err := fatesOf(evidence, admitted)
	if err != nil {
		return nil, err
	}
	report, servedInCalm := &OverloadReport{Offered: rate}, 0
	for _, f := range fates {
		switch took := time.Duration(f.endUS-f.dueUS) * time.Microsecond; {
		case f.endUS != 0 && took <= chaos.Patience:
			report.Ended++
			report.Longest = max(report.Longest, took)
		case f.traced:
			report.Stranded++
		case f.refused:
			report.Refused++
		case f.sent:
			report.Ignored++
		default:
			report.Unsent++
		}
		for _, calm := range calms {
			if f.acknowledged && calm.Holds(time.UnixMicro(f.endUS)) {
				servedInCalm++
			}
		}
	}
	if len(admitted) < report.Ended {
		return nil, fmt.Errorf("%d orders ended, and the cells exported only %d", report.Ended, len(admitted))
	}
	var lasted time.Duration
	for _, calm := range calms {
		lasted += calm.To.Sub(calm.From)
	}
	if lasted > 0 {
		report.Calm = float64(servedInCalm) / lasted.Seconds()
	}
	return report, nil
}
