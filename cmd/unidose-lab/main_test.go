package main

import (
	"strings"
	"testing"
)

func TestEveryCommandHasAnExampleWithItsOwnFlags(t *testing.T) {
	for _, cmd := range newRootCommand().Commands() {
		if !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for word := range strings.FieldsSeq(cmd.Example) {
			flag, isFlag := strings.CutPrefix(word, "--")
			if flag, _, _ = strings.Cut(flag, "="); isFlag && cmd.Flag(flag) == nil {
				t.Errorf("an example of %s has the unknown flag %s", cmd.CommandPath(), word)
			}
		}
	}
}
