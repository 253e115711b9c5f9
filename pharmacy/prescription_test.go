package pharmacy

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

func minute(n int) string { return time.Date(2027, 1, 4, 8, n, 0, 0, time.UTC).Format(time.RFC3339) }

func merged(t *testing.T, changes ...Change) *stored.Prescription {
	t.Helper()
	p := &stored.Prescription{}
	for _, c := range changes {
		c.ID = "rx"
		r, err := c.Revision()
		if err = errors.Join(err, merge(filed{Terms: p}, r.Change)); err != nil {
			t.Fatal(err)
		}
	}
	return p
}

func TestTheSameMessagesInAnyOrderGiveTheSamePrescription(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var changes []Change
		for range 1 + random.IntN(6) {
			at := random.IntN(4)
			c := Change{Terms: &Terms{Patient: "ann", Drug: "d0001", Quantity: int64(1 + at), Start: minute(0), End: minute(50 - at), AsOf: minute(at)}}
			if random.IntN(2) == 0 {
				c = Change{Status: &Status{statusNames[random.IntN(3)], minute(at), fmt.Sprint(random.IntN(2))}}
			}
			changes = append(changes, c)
		}
		want, _ := merged(t, changes...).AppendBinary(nil)
		changes = append(changes, changes[0])
		random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
		if got, _ := merged(t, changes...).AppendBinary(nil); !bytes.Equal(got, want) {
			t.Fatalf("another order gave %q, and not %q", got, want)
		}
	}
}

func TestWhichStatusHolds(t *testing.T) {
	for _, c := range []struct {
		first, second Status
		want          string
	}{
		{Status{Held, minute(1), "x"}, Status{Active, minute(2), "x"}, Active},
		{Status{Held, minute(2), "x"}, Status{Active, minute(2), "x"}, Held},
		{Status{Stopped, minute(1), "x"}, Status{Active, minute(2), "x"}, Stopped},
	} {
		if got := statusNames[statusOf(filed{Terms: merged(t, Change{Status: &c.first}, Change{Status: &c.second})})]; got != c.want {
			t.Errorf("%v and %v give %s", c.first, c.second, got)
		}
	}
}

func TestBadTermsAreRefusedByName(t *testing.T) {
	for _, c := range []struct {
		field string
		edit  func(*Terms)
	}{
		{"patient", func(p *Terms) { p.Patient = "a b" }},
		{"quantity", func(p *Terms) { p.Quantity = 1001 }},
		{"start", func(p *Terms) { p.Start = "1969-01-01T00:00:00Z" }},
		{"end", func(p *Terms) { p.End = minute(-1) }},
		{"end", func(p *Terms) { p.End = minute(366*24*60 + 1) }},
		{"end", func(p *Terms) { p.End = "9999-12-31T00:00:00Z" }},
		{"end", func(p *Terms) { p.Start, p.End = "9999-12-31T00:00:00Z", "9000-01-01T00:00:00Z" }},
		{"as_of", func(p *Terms) { p.AsOf = "today" }},
		{"every_s", func(p *Terms) { p.EveryS = 1 << 62 }},
		{"early_s", func(p *Terms) { p.EarlyS = 1 }},
		{"early_s", func(p *Terms) { p.EveryS, p.EarlyS = 60, 60 }},
		{"early_s", func(p *Terms) { p.EveryS, p.EarlyS = 86400, 7201 }},
		{"max_doses", func(p *Terms) { p.MaxDoses = -1 }},
	} {
		terms := Terms{Patient: "ann", Drug: "d0001", Quantity: 1, Start: minute(0), End: minute(366 * 24 * 60), AsOf: minute(0)}
		c.edit(&terms)
		_, err := Change{ID: "rx", Terms: &terms}.Revision()
		if bad, _ := errors.AsType[*once.FieldError](err); bad == nil || bad.Field != c.field {
			t.Errorf("%+v gave %v", terms, err)
		}
	}
}

func TestTermsFromBeforeVisitsMatchAResendThatNamesOne(t *testing.T) {
	terms := &Terms{Patient: "ann", Drug: "d0001", Quantity: 1, Start: minute(5), End: minute(50), AsOf: minute(5)}
	p := merged(t, Change{Terms: terms})
	terms.Visit = "stay"
	r, _ := Change{ID: "rx", Terms: terms}.Revision()
	if merge(filed{Terms: p}, r.Change) == nil {
		t.Error("another visit at the same as_of was taken")
	}
	first, _ := ParseDate(minute(1))
	p.Written, p.FirstStartNs = nil, first.UnixNano()
	if err := errors.Join(merge(filed{Terms: p}, r.Change), merge(filed{Terms: p}, r.Change)); err != nil {
		t.Error(err)
	}
	if !isDischarged(filed{Terms: p, Subject: once.Subject{AllCutOffs: []once.CutOff{{Name: "v", At: first.Add(time.Minute)}}}}) {
		t.Error("its earliest start is forgotten")
	}
}

func TestAResendMendsWhatFormat13MisreadOfIt(t *testing.T) {
	const days = 24 * 60
	old := &Terms{Patient: "ann", Drug: "d0001", Quantity: 1, Start: minute(-400 * days), End: minute(-34 * days), AsOf: minute(0), EveryS: 60, MaxDoses: 1}
	p, began := merged(t, Change{Terms: old}), time.Date(2027, 1, 4, 8, -400*days, 0, 0, time.UTC)
	p.Written, p.FirstStartNs = nil, began.UnixNano()
	anew := *old
	anew.Start, anew.End, anew.MaxDoses = minute(-183*days), minute(183*days), 20
	r, _ := Change{ID: "rx", Terms: &anew, Wording: Wording{Begins: began}}.Revision()
	if err := errors.Join(merge(filed{Terms: p}, r.Change), merge(filed{Terms: p}, r.Change)); err != nil || p.Terms.End.Text != anew.End || p.Terms.MaxDoses != 20 {
		t.Errorf("it left %v (%v)", p.Terms, err)
	}
}
