package trail

import (
	"strings"
	"time"
)

// A reader that follows a tenant's events would put one entry in the trail for each task. So an entry stands
// for all the events of one minute, and a subject's trail shows it for each of its tasks whose event is dated then.

// minutePrefix begins no task's id.
const minutePrefix = "@"

// MinuteOfEvents stands in place of a task's id in the read of an event with that date.
func MinuteOfEvents(atMS int64) string {
	return minutePrefix + time.UnixMilli(atMS).UTC().Format("2006-01-02T15:04Z")
}

// withMinute has an entry say which minute it stands for, if it does.
func (e Entry) withMinute() Entry {
	if minute, found := strings.CutPrefix(e.ID, minutePrefix); found {
		e.ID, e.Why = "", "those dated "+minute
	}
	return e
}
