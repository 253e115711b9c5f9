package engine

import (
	"strings"

	"larchfield.example/unidose/internal/core/callid"
)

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
	for _, incident := range e.incidents.All() {
		if e.incidents.IsOpen(incident) {
			tenant, _, _ := callid.Parse(incident.Call)
			own := all[tenant]
			own.Incidents++
			all[tenant] = own
		}
	}
	return all
}
