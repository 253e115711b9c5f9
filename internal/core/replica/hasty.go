package replica

import "slices"

// answerHasty follows a job that had a tick. It ends the wait of each Hasty request whose task is stranded.
func (r *Replica) answerHasty() {
	for _, t := range r.clients.hasty {
		if t.stage == watching && r.engine.IsStranded(t.admission) {
			r.hurryTask(t)
		}
	}
	r.clients.hasty = slices.DeleteFunc(r.clients.hasty, func(t *task) bool { return t.stage == answered })
}
