package er7

import (
	"errors"
	"regexp"
	"time"
)

var timePattern = regexp.MustCompile(`^\d{12}(\d\d(?:\.\d{1,4})?)?([+-]\d{4})?$`)

// ParseTime reads a time that is given to the minute or better. One that has no
// offset is read in zone.
func ParseTime(text string, zone *time.Location) (time.Time, error) {
	if parts := timePattern.FindStringSubmatch(text); parts != nil {
		layout := "200601021504"
		if parts[1] != "" {
			layout += "05"
		}
		if parts[2] != "" {
			layout += "-0700"
		}
		if t, err := time.ParseInLocation(layout, text, zone); err == nil {
			return t, nil
		}
	}
	return time.Time{}, errors.New("must be a time of the form YYYYMMDDHHMM[SS[.SSSS]][+/-ZZZZ]")
}
