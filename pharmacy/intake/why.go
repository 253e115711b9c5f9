package intake

import "strings"

// maxWhyBytes is as much as a cell keeps.
const maxWhyBytes = 1000

// Why returns the reason for a cancellation: how the message asked for it, and any reason of its own.
// That is cut to fit, since no flaw in it should keep a dose from being stopped.
func Why(how, given string) string {
	if given == "" {
		return how
	}
	why := how + ": " + given
	return strings.ToValidUTF8(why[:min(len(why), maxWhyBytes)], "?")
}
