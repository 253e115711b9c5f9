package once

import (
	"slices"
	"strings"
)

const (
	maxNameLength = 32
	nameRule      = "use 1 to 32 of a-z, 0-9 and _"
)

// isName reports whether the text can name a system, a call, a state or a note.
func isName(text string) bool {
	allowed := func(r rune) bool { return 'a' <= r && r <= 'z' || '0' <= r && r <= '9' || r == '_' }
	return text != "" && len(text) <= maxNameLength && strings.TrimFunc(text, allowed) == ""
}

func mustBeName(text string) {
	if !isName(text) {
		panic("once: " + text + " is not a name: " + nameRule)
	}
}

func mustDiffer(words ...string) {
	for i, word := range words {
		if slices.Contains(words[:i], word) {
			panic("once: in Words, " + word + " has two meanings")
		}
	}
}
