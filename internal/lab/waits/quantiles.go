package waits

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// Millis is a wait in milliseconds. An infinite one is "inf" in JSON.
type Millis float64

var infinite = Millis(math.Inf(1))

func (m Millis) String() string {
	if m == infinite {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == infinite {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == `"inf"` {
		*m = infinite
		return nil
	}
	value, err := strconv.ParseFloat(string(text), 64)
	*m = Millis(value)
	return err
}

// Quantiles are exact, by nearest rank.
type Quantiles struct {
	P50  Millis `json:"p50"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p99_9"`
	Max  Millis `json:"max"`
}

// quantilesOf sorts the waits. It returns nil if there are none.
func quantilesOf(waits []Millis) *Quantiles {
	if len(waits) == 0 {
		return nil
	}
	slices.Sort(waits)
	at := func(perMille int) Millis { return waits[(len(waits)*perMille+999)/1000-1] }
	return &Quantiles{P50: at(500), P99: at(990), P999: at(999), Max: at(1000)}
}

func (q Quantiles) String() string {
	return fmt.Sprintf("p50 %7s  p99 %7s  p99.9 %7s  max %7s", q.P50, q.P99, q.P999, q.Max)
}
