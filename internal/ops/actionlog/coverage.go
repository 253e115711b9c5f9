package actionlog

import (
	"errors"
	"fmt"
	"time"
)

// Coverage says how much of what the cells remember a log has. Without it, a log that is
// empty or is of another day would pass for one that contradicts nothing.
type Coverage struct {
	Lines int `json:"lines"`
	// Matched counts the lines of calls that a cell remembers.
	Matched int `json:"matched"`
	// Torn says that one more line stops in the middle, and was left out.
	Torn bool `json:"torn,omitempty"`
	// Lacking counts the calls that were answered before the command began, and that the log lacks.
	Lacking int `json:"lacking"`
	// FirstLacking was the first of those to be answered, at FirstLackingAt.
	FirstLacking   string    `json:"first_lacking,omitempty"`
	FirstLackingAt time.Time `json:"first_lacking_at,omitzero"`
	// Unread counts the older records that were left unread, since every line had been matched. The log
	// lacks their calls too, and Lacking does not count those.
	Unread  uint64  `json:"unread,omitempty"`
	Foreign Foreign `json:"foreign,omitzero"`
}

func (c Coverage) String() string {
	said := fmt.Sprintf("%d lines read, %d matched to calls", c.Lines, c.Matched)
	if c.Unread > 0 {
		said += fmt.Sprintf(", %d older records not in the log", c.Unread)
	}
	if c.Torn {
		said += ", a torn last line left out"
	}
	return said
}

// Warning returns "" if the log lacks no answered call.
func (c Coverage) Warning() string {
	if c.Lacking == 0 {
		return ""
	}
	count := fmt.Sprint(c.Lacking)
	if c.Unread > 0 {
		count = "at least " + count
	}
	return fmt.Sprintf("the log lacks %s answered calls, so they were not checked. The first is %s, answered at %s. Unless the log was copied before then, it is not whole",
		count, c.FirstLacking, c.FirstLackingAt.Format(time.RFC3339Nano))
}

// Err fails for a log that checked none of the calls that there were to check, or that has acts of other callers.
func (c Coverage) Err() error {
	if c.Matched == 0 && c.Lacking > 0 {
		return errors.New("the log has none of the calls that were answered, so none was checked: fetch it again, with its rotated files")
	}
	return c.Foreign.Err()
}

// Coverage is for a survey that has run.
func (s *Survey) Coverage(torn bool) Coverage {
	c := Coverage{Lines: s.Log.lines, Matched: s.Log.Matched(), Torn: torn, Lacking: s.lacking, Unread: s.unread}
	for _, cell := range s.Cells {
		if c.Lacking == 0 || cell.FirstLacking == nil {
			continue
		}
		if at := time.UnixMicro(cell.FirstLacking.AnsweredUS).UTC(); c.FirstLacking == "" || at.Before(c.FirstLackingAt) {
			c.FirstLacking, c.FirstLackingAt = cell.FirstLacking.Call, at
		}
	}
	return c
}
