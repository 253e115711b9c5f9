package app

import "fmt"

// Disproved is what to say of a failed or rejected task that has an incident, in place of "it changed nothing".
func (d *Definition) Disproved(state, reason string) string {
	return fmt.Sprintf("the %[1]s is recorded as %[2]s (%[3]s), but it has an incident, so it may have taken effect: "+
		"read its incidents before you place a new %[1]s", d.Words.Task, state, reason)
}
