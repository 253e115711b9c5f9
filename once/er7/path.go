package er7

import (
	"fmt"
	"regexp"
	"strconv"
)

var pathPattern = regexp.MustCompile(`^([A-Z][A-Z0-9]{2})-([1-9]\d?)(?:\(([1-9]\d?)\))?(?:\.([1-9]\d?))?(?:\.([1-9]\d?))?$`)

// Path names one value in a message. Each number counts from 1.
type Path struct {
	Segment                                    string
	Field, Repetition, Component, Subcomponent int
}

// ParsePath reads SEGMENT-FIELD(REPETITION).COMPONENT.SUBCOMPONENT, such as
// PID-3 or PID-3(2).4.1. A number that is left out is 1.
func ParsePath(text string) (Path, error) {
	parts := pathPattern.FindStringSubmatch(text)
	if parts == nil {
		return Path{}, fmt.Errorf("%q is not a path such as PID-3, PV1-3.2 or PID-3(2).1", text)
	}
	number := func(i int) int {
		n, _ := strconv.Atoi(parts[i])
		return max(n, 1)
	}
	return Path{parts[1], number(2), number(3), number(4), number(5)}, nil
}

// String returns a text that ParsePath reads as p.
func (p Path) String() string {
	text := fmt.Sprintf("%s-%d", p.Segment, p.Field)
	if max(p.Repetition, p.Component, p.Subcomponent) > 1 {
		text += fmt.Sprintf("(%d).%d.%d", p.Repetition, p.Component, p.Subcomponent)
	}
	return text
}
