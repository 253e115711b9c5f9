package hl7

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// A noticeBoard keeps what it is told.
type noticeBoard struct {
	*ward
	told   []string
	answer pharmacy.Noticed
}

func (b *noticeBoard) Notify(_ context.Context, _ once.Grant, _ string, n pharmacy.Notice, _ time.Duration) (pharmacy.Noticed, error) {
	text, _ := json.Marshal(n)
	b.told = append(b.told, string(text))
	return b.answer, nil
}

func noticeOf(kind string, segments ...string) string {
	header, _, _ := strings.Cut(edit(message("d1"), "RDE^O11", kind), "\r")
	return header + "\r" + strings.Join(segments, "\r") + "\r"
}

func TestNoticesAreReadOrRefusedByName(t *testing.T) {
	const evn, pid, zpm = "EVN||20270104080000+0000", "PID|1||p1", "ZPM|W|SYS|c4|2|5|d1||||-2|n17|n18|||||||"
	for name, c := range map[string]struct {
		text, ack string
		told      []string
	}{
		"transfer":      {noticeOf("ADT^A02", "ZZZ", "nonsense"), "AA", []string{"{}"}},
		"merges":        {noticeOf("ADT^A40", evn, "PID|1||old~p1", "MRG|old", "PID|2||p2", "MRG|p3"), "AA", []string{`"patient":"p1","same_as":"old","as_of":"2027-01-04T08:00:00Z"`, `"same_as":"p3"`}},
		"undated merge": {noticeOf("ADT^A40", pid, "MRG|p1"), "AA", []string{`"same_as":"p1","as_of":"1970`}},
		"no MRG":        {noticeOf("ADT^A40", evn, pid), "AE :malformed", nil},
		"foreign MRG":   {noticeOf("ADT^A40", evn, pid, "MRG|p2^^^ELSEWHERE^MR"), "AE :unsupported", nil},
		"discharge":     {noticeOf("ADT^A03", evn, pid, "PV1"+strings.Repeat("|", 19)+"v7"+strings.Repeat("|", 26)+"20270104070000-0500"), "AA", []string{`"visit":"v7","at":"2027-01-04T12:00:00Z"`}},
		"no time":       {noticeOf("ADT^A03", pid), "AE :malformed", nil},
		"test":          {edit(noticeOf("ADT^A03", evn, pid), "|P|", "|T|"), "AE :unsupported", nil},
		"waste": {noticeOf("OMS^O05", pid, "ORC|NW|o1|m7", zpm+"20270104080000+0000"), "AA", []string{
			`"movement":"m7","kind":"wasted","patient":"p1","cabinet":"c4","drug":"d1","quantity":2,"at":"2027-01-04T08:00:00Z","by":"n17","witness":"n18","order_id":"o1","prescription":"o1"}`,
		}},
		"bare removal": {noticeOf("OMS^O05", pid, "ORC|NW|u9|||||||20261101013000", "RQD|1|d1|||1", "ZPM|V|SYS|c4|2|5|d1"), "AA", []string{
			`"at":"2026-11-01T06:30:00Z","by":"unknown","order_id":"u9","prescription":"u9"`, // It is the later half past one.
		}},
		"a count":      {noticeOf("OMS^O05", pid, edit(zpm, "W", "C")+"20270104080000+0000"), "AE :unsupported", nil},
		"half an item": {noticeOf("OMS^O05", pid, edit(zpm, "-2", "0.5")+"20270104080000+0000"), "AE :malformed", nil},
	} {
		b := &noticeBoard{ward: newWard(t)}
		b.tables.Vocabularies[0].TimeZone = "America/New_York"
		f := b.door()
		f.service = b
		if ack := f.exchange(t, c.text); ack != c.ack || len(b.told) != len(c.told) {
			t.Errorf("%s: got %q, and the cell was told %q", name, ack, b.told)
			continue
		}
		for i, part := range c.told {
			if !strings.Contains(b.told[i], part) {
				t.Errorf("%s: the cell was told %s, want %s", name, b.told[i], part)
			}
		}
		if b.answer.Unsettled = true; name == "discharge" && f.exchange(t, c.text) != "AR :pending" {
			t.Error("a discharge was acknowledged while a dose could leave")
		}
	}
}
