package er7

import (
	"errors"
	"strings"
	"time"
)

var errNoTime = errors.New("must be a time of the form YYYYMMDDHHMM[SS[.SSSS]][+/-ZZZZ]")

// These count the digits of a time that is given so exactly.
const toTheDay, toTheHour, toTheMinute, toTheSecond = 8, 10, 12, 14

// A stamp is a time as it is written. Its fraction has the point, and its offset the sign.
type stamp struct{ digits, fraction, offset string }

// stampOf returns the zero stamp for a text of any other form.
func stampOf(text string) (s stamp) {
	s.digits, text = cutDigits(text, 0)
	if strings.HasPrefix(text, ".") {
		s.fraction, text = cutDigits(text, 1)
	}
	if strings.HasPrefix(text, "+") || strings.HasPrefix(text, "-") {
		s.offset, text = cutDigits(text, 1)
	}
	fractionFits := s.fraction == "" || len(s.digits) == toTheSecond && s.fraction != "." && len(s.fraction) <= len(".SSSS")
	if text != "" || !fractionFits || s.offset != "" && len(s.offset) != len("+ZZZZ") {
		return stamp{}
	}
	return s
}

// cutDigits cuts a text after the digits that begin at from.
func cutDigits(text string, from int) (before, after string) {
	for from < len(text) && isDigit(text[from]) {
		from++
	}
	return text[:from], text[from:]
}

// ParseTime reads a time that is given to the minute or better. One that has no
// offset is read in zone. If the zone's clocks show it twice, it is the earlier.
func ParseTime(text string, zone *time.Location) (time.Time, error) {
	s := stampOf(text)
	if len(s.digits) != toTheMinute && len(s.digits) != toTheSecond {
		return time.Time{}, errNoTime
	}
	layout := "20060102150405"[:len(s.digits)]
	if s.offset != "" {
		layout += "-0700"
	}
	switch t, err := time.ParseInLocation(layout, text, zone); {
	case err != nil:
		return time.Time{}, errNoTime
	case s.offset == "":
		return firstShowing(t), nil
	default:
		return t, nil
	}
}

// firstShowing returns the first moment at which the clocks of t's zone show what they do at t.
// Package time takes the first in New York, and the second in Berlin.
func firstShowing(t time.Time) time.Time {
	changed, _ := t.ZoneBounds()
	if changed.IsZero() {
		return t
	}
	_, before := changed.Add(-time.Second).Zone()
	_, after := t.Zone()
	if earlier := t.Add(time.Duration(after-before) * time.Second); earlier.Before(changed) {
		return earlier
	}
	return t
}

// startOfDay allows for a midnight that the clocks skip, which package time may put on the day before.
func startOfDay(noon time.Time) time.Time {
	year, month, day := noon.Date()
	start := time.Date(year, month, day, 0, 0, 0, 0, noon.Location())
	if start.Day() != day {
		_, start = start.ZoneBounds()
	}
	return firstShowing(start)
}

// ParseSpan reads a time that is given to the day or better, and returns the first and
// the last moment that it stands for: a period that ends on a day lasts all that day.
func ParseSpan(text string, zone *time.Location) (first, last time.Time, err error) {
	s := stampOf(text)
	switch len(s.digits) {
	case toTheDay:
		noon, err := ParseTime(s.digits+"1200"+s.offset, zone)
		return startOfDay(noon), startOfDay(noon.AddDate(0, 0, 1)).Add(-time.Nanosecond), err
	case toTheHour:
		first, err = ParseTime(s.digits+"00"+s.offset, zone)
		return first, first.Add(time.Hour - time.Nanosecond), err
	}
	if first, err = ParseTime(text, zone); err == nil && len(s.digits) == toTheMinute {
		return first, first.Add(time.Minute - time.Nanosecond), nil
	}
	return first, first, err
}
