package engine

import "strings"

// Attention counts what waits for a tenant's people: its tasks in doubt, and its open incidents.
type Attention struct{ InDoubt, Incidents int }

// Attention is by tenant, and leaves out those that have neither.
func (e *Engine) Attention() map[string]Attention {
	all := map[string]Attention{}
	for _, task := range e.tasksInDoubt() {
		own := all[task.tenantName()]
		own.InDoubt++
		all[strings.Clone(task.tenantName())] = own
	}
	for _, incident := range e.state.Incidents {
		if e.isOpen(incident) {
			tenant, _, _ := ParseCall(incident.Call)
			own := all[tenant]
			own.Incidents++
			all[tenant] = own
		}
	}
	return all
}
