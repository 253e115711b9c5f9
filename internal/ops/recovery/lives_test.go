package recovery

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
)

func TestATaskWentByTheLastAttemptOfOneHistory(t *testing.T) {
	// Each line is a history's letter and an attempt's number, in the order of their times. The task acts at the bar.
	for name, test := range map[string]struct {
		harmless bool
		lines    string
		own      int64
	}{
		"a fast clock dates the last attempt after the act": {true, "a1 | a2", 2},
		"or every attempt":                           {true, "| a1 a2", 2},
		"a restored cell asked again before the act": {true, "a1 a2 b1 |", 2},
		"and its clock was fast":                     {true, "a1 b1 | b2", 3},
		"a restored cell asked again after the act":  {true, "a1 | b1 b2", 0},
		"the lost history's attempt came late":       {true, "a1 b1 | a2", 1},
		"one attempt was performed twice":            {true, "a1 a1 |", 0},
		"two histories changed something":            {false, "a1 b1 b2 |", 0},
		"a void attempt was performed after all":     {false, "| a1 b1 a2", 3},
		"and only after the next":                    {false, "| a2 a1", 1},
	} {
		var lines []outside.Action
		var acted outside.Action
		for at, word := range strings.Fields(test.lines) {
			if word == "|" {
				acted.AtUS = int64(at)
			} else {
				lines = append(lines, outside.Action{Call: word[:1] + ":7:h:o:system:" + word[1:], AtUS: int64(at)})
			}
		}
		if own := ownLine(lines, engine.CallSpec{Harmless: test.harmless}, acted); own.AtUS != test.own {
			t.Errorf("%s: of %s it took %s at %d", name, test.lines, own.Call, own.AtUS)
		}
	}
}
