package er7

import (
	"cmp"
	"errors"
	"regexp"
	"time"
)

var timePattern = regexp.MustCompile(`^\d{12}(\d\d(?:\.\d{1,4})?)?([+-]\d{4})?$`)

// ParseTime reads a time that is given to the minute or better. One that has no
// offset is read in zone. If the zone's clocks show it twice, it is the earlier.
func ParseTime(text string, zone *time.Location) (time.Time, error) {
	if parts := timePattern.FindStringSubmatch(text); parts != nil {
		layout := "200601021504"
		if parts[1] != "" {
			layout += "05"
		}
		if parts[2] != "" {
			layout += "-0700"
		}
		if t, err := time.ParseInLocation(layout, text, zone); err == nil && parts[2] == "" {
			return firstShowing(t), nil
		} else if err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New("must be a time of the form YYYYMMDDHHMM[SS[.SSSS]][+/-ZZZZ]")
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

var coarsePattern = regexp.MustCompile(`^(\d{8})(\d\d)?([+-]\d{4})?$`)

// ParseSpan reads a time that is given to the day or better, and returns the first and
// the last moment that it stands for: a period that ends on a day lasts all that day.
func ParseSpan(text string, zone *time.Location) (first, last time.Time, err error) {
	if parts := coarsePattern.FindStringSubmatch(text); parts != nil {
		if first, err = ParseTime(parts[1]+cmp.Or(parts[2], "12")+"00"+parts[3], zone); parts[2] == "" {
			return startOfDay(first), startOfDay(first.AddDate(0, 0, 1)).Add(-time.Nanosecond), err
		}
		return first, first.Add(time.Hour - time.Nanosecond), err
	}
	first, err = ParseTime(text, zone)
	if err == nil && timePattern.FindStringSubmatch(text)[1] == "" {
		return first, first.Add(time.Minute - time.Nanosecond), nil
	}
	return first, first, err
}
