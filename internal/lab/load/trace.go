// Package load makes traffic and plays it open loop against a deployment,
// recording every attempt in a history.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/sys/textfile"
)

// maxAtMS is a year, far from overflowing a time.Duration.
const maxAtMS = 365 * 24 * 3600 * 1000

// Event is one line of a trace: an order, a read if ReadPatient or ReadOrder
// is set, a Change of its Prescription, or a Notice.
type Event struct {
	AtMS     float64 `json:"at_ms"`
	Hospital string  `json:"hospital"`

	OrderID  string `json:"order_id,omitempty"`
	Patient  string `json:"patient,omitempty"`
	Cabinet  string `json:"cabinet,omitempty"`
	Drug     string `json:"drug,omitempty"`
	Quantity int    `json:"quantity,omitempty"`
	// OrderedMS gives the order its ordered_at. It is the AtMS of the order's
	// first line, so that a resend is the very same order.
	OrderedMS float64 `json:"-"`

	Prescription string          `json:"prescription,omitempty"`
	By           string          `json:"by,omitempty"`
	Change       *history.Change `json:"change,omitempty"`

	Notice *Notice `json:"notice,omitempty"`

	ReadPatient string `json:"read_patient,omitempty"`
	ReadOrder   string `json:"read_order,omitempty"`
}

func (e Event) isOrder() bool {
	return e.ReadPatient == "" && e.ReadOrder == "" && e.Change == nil && e.Notice == nil
}

func byTime(a, b Event) int { return cmp.Compare(a.AtMS, b.AtMS) }

// ReadTrace loads a whole trace, so that a bad line is found before anything is
// sent, and returns its events in time order.
func ReadTrace(path string) (iter.Seq[Event], error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	events, err := parseTrace(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return slices.Values(events), nil
}

func parseTrace(from io.Reader) ([]Event, error) {
	var events []Event
	torn, err := textfile.JSONLines(from, func(line []byte, _ int64) error {
		event, err := parseEvent(line)
		events = append(events, event)
		return err
	})
	if err != nil {
		return nil, err
	}
	if torn != nil {
		return nil, errors.New("its last line is cut short")
	}
	slices.SortStableFunc(events, byTime)
	dateOrders(events)
	return events, nil
}

// parseEvent leaves judging an order's fields to the replicas.
func parseEvent(line []byte) (e Event, err error) {
	if err := json.Unmarshal(line, &e); err != nil {
		return e, err
	}
	switch {
	case e.AtMS < 0 || e.AtMS > maxAtMS:
		return e, errors.New(`"at_ms" is out of range`)
	case e.Hospital == "":
		return e, errors.New(`"hospital" is missing`)
	case e.isOrder() && e.OrderID == "":
		return e, errors.New(`one of "order_id", "read_patient" and "read_order" is needed`)
	}
	return e, nil
}

func dateOrders(events []Event) {
	first := map[[2]string]float64{}
	for i, e := range events {
		if !e.isOrder() {
			continue
		}
		key := [2]string{e.Hospital, e.OrderID}
		if _, seen := first[key]; !seen {
			first[key] = e.AtMS
		}
		events[i].OrderedMS = first[key]
	}
}

// WriteTrace writes events for ReadTrace, or for another driver.
func WriteTrace(path string, events iter.Seq[Event]) error {
	file, err := createLineFile(path)
	if err != nil {
		return err
	}
	for event := range events {
		line, err := json.Append(nil, &event, 0)
		if err != nil {
			return errors.Join(err, file.close())
		}
		file.write(func(to []byte) []byte { return append(append(to, line...), '\n') })
	}
	return file.close()
}
