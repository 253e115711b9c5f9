package replica

import "slices"

// answerImpatient follows a job that had a tick. It ends the wait of each Impatient request whose task is stranded.
func (r *Replica) answerImpatient() {
	for _, t := range r.clients.impatient {
		if t.stage == watching && r.engine.IsStranded(t.admission) {
			r.hurryTask(t)
		}
	}
	r.clients.impatient = slices.DeleteFunc(r.clients.impatient, func(t *task) bool { return t.stage == answered })
}
