package pharmacybench

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/lab/enginebench"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/workload"
)

// serial is what an order means, written without the rules or the engine. Package audit says the
// same of a whole run that it holds in memory. This keeps only the recent doses.
type serial struct {
	// Charts are by hospital and patient.
	Charts map[string][]dose
}

// A dose has its order's id and its drug as hashes.
type dose struct {
	Order, Drug, Position uint64
	AdmittedMS            int64
	Quantity              int
}

// replies has the members of all the replies that matter.
type replies struct {
	Listed     bool     `json:"listed"`
	MaxDaily   int      `json:"max_daily"`
	Interacts  []string `json:"interacts"`
	Controlled bool     `json:"controlled"`
	PriceCents int      `json:"price_cents"`
	Released   bool     `json:"released"`
	Remaining  int      `json:"remaining"`
}

func rejected(reason string) engine.Outcome {
	return engine.Outcome{Result: "rejected", Reason: reason}
}

// Run implements enginebench.Serial.
func (s *serial) Run(request workload.Request, admitted *record.Record, window time.Duration, perform enginebench.Perform) (outcome engine.Outcome, err error) {
	o := request.Own.(history.Request)
	var said replies
	// After an error, no more calls are made and the outcome means nothing.
	call := func(system, format string, args ...any) {
		var reply []byte
		if err == nil {
			reply, err = perform(system, fmt.Appendf([]byte(`{"hospital":"`+o.Hospital+`","order_id":"`+o.OrderID+`",`), format, args...))
		}
		if err == nil {
			err = json.Unmarshal(reply, &said)
		}
	}
	if call("formulary", `"drug":"%s"}`, o.Drug); !said.Listed {
		return rejected("not_on_formulary"), err
	}
	patient, sinceMS := o.Hospital+"/"+o.Patient, admitted.AdmittedMs-window.Milliseconds()
	chart := s.Charts[patient]
	for _, drug := range said.Interacts {
		if given(chart, drug, sinceMS) > 0 {
			return rejected("interaction"), err
		}
	}
	total := o.Quantity + given(chart, o.Drug, sinceMS)
	if total > said.MaxDaily {
		return rejected("dose_limit"), err
	}
	const item = `"cabinet":"%s","drug":"%s","quantity":%d,"patient":"%s",`
	if call("cabinet", item+`"daily_total":%d}`, o.Cabinet, o.Drug, o.Quantity, o.Patient, total); !said.Released {
		return rejected("out_of_stock"), err
	}
	s.Charts[patient] = append(chart, dose{xxhash.Sum64String(o.OrderID), xxhash.Sum64String(o.Drug), admitted.Position, admitted.AdmittedMs, o.Quantity})
	if said.PriceCents > 0 {
		call("billing", `"patient":"%s","drug":"%s","amount_cents":%d}`, o.Patient, o.Drug, said.PriceCents*o.Quantity)
	}
	if said.Controlled {
		call("register", item+`"remaining":%d}`, o.Cabinet, o.Drug, o.Quantity, o.Patient, said.Remaining)
	}
	return engine.Outcome{Result: "dispensed"}, err
}

func given(chart []dose, drug string, sinceMS int64) (quantity int) {
	hash := xxhash.Sum64String(drug)
	for i := range chart {
		if d := &chart[i]; d.Drug == hash && d.AdmittedMS > sinceMS {
			quantity += d.Quantity
		}
	}
	return quantity
}

// CheckHistory implements enginebench.Serial.
func (s *serial) CheckHistory(hospital string, chart engine.Claim, position uint64, sinceMS int64, entries []engine.Entry) error {
	want := slices.DeleteFunc(slices.Clone(s.Charts[hospital+"/"+chart.Key]), func(d dose) bool { return d.Position > position || d.AdmittedMS <= sinceMS })
	if !slices.EqualFunc(want, entries, func(d dose, e engine.Entry) bool {
		return d.Order == xxhash.Sum64String(e.ID) && d.Drug == xxhash.Sum64String(e.Tag) && d.AdmittedMS == e.AdmittedMS
	}) {
		return fmt.Errorf("its %d doses are not the %d of the serial run", len(entries), len(want))
	}
	return nil
}

// Forget implements enginebench.Serial.
func (s *serial) Forget(beforeMS int64) {
	for patient, chart := range s.Charts {
		if kept := slices.DeleteFunc(chart, func(d dose) bool { return d.AdmittedMS < beforeMS }); len(kept) == 0 {
			delete(s.Charts, patient)
		} else if len(kept) < len(chart) {
			s.Charts[patient] = kept
		}
	}
}
