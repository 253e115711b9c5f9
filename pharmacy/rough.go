package pharmacy

import "time"

// A RoughTime says how late an as_of may really be. A message's time may be given only to the minute,
// be in the hour that the clocks repeat, or have no zone. Its as_of is then the earliest meaning, or its meaning in UTC.
type RoughTime struct {
	// Last is the last moment that it stands for. It is zero for a time that is exact.
	Last time.Time
	// HasNoZone says that it was read as UTC.
	HasNoZone bool
}

// farthestWest is how far a zone can be behind UTC.
const farthestWest = 12 * time.Hour

// MayFollow takes two times that have no zone to be of the same one.
func (t RoughTime) MayFollow(other time.Time, otherHasNoZone bool) bool {
	if t.HasNoZone && !otherHasNoZone {
		other = other.Add(-farthestWest)
	}
	return !t.Last.IsZero() && !t.Last.Before(other)
}
