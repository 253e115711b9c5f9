package app

import "fmt"

// Disproved is what to say of a failed task that has an incident, in place of "it changed nothing".
func (d *Definition) Disproved(reason string) string {
	return fmt.Sprintf("the %[1]s is recorded as failed (%[2]s), but it has an incident, so it may have taken effect: "+
		"read its incidents before you place a new %[1]s", d.Words.Task, reason)
}
