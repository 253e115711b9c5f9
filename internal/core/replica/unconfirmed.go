package replica

import "time"

// unconfirmed counts the tasks that this replica has let in and applied, until three replicas have applied them.
// A commit needs only three disks, but a call or an answer needs three engines. Where the third is
// slower than this one, that is where tasks queue, and nothing else would show it.
type unconfirmed struct {
	// proposals has the oldest first.
	proposals []appliedProposal
	tasks     int
	// took is how long the latest to be confirmed had waited.
	took time.Duration
}

type appliedProposal struct {
	index uint64
	at    time.Duration
	tasks int
}

func (u *unconfirmed) add(index uint64, now time.Duration, tasks int) {
	u.proposals, u.tasks = append(u.proposals, appliedProposal{index, now, tasks}), u.tasks+tasks
}

func (r *Replica) dropConfirmed() {
	u, index := &r.controller.unconfirmed, r.confirmation.Confirmed().Index
	if r.view.halt != "" { // It may confirm nothing, and its tasks only go in to be refused.
		index = r.applier.index
	}
	for ; len(u.proposals) > 0 && u.proposals[0].index <= index; u.proposals = u.proposals[1:] {
		u.tasks, u.took = u.tasks-u.proposals[0].tasks, u.waited(r.now)
	}
}

// waited is how long the oldest has.
func (u *unconfirmed) waited(now time.Duration) time.Duration {
	if len(u.proposals) == 0 {
		return 0
	}
	return now - u.proposals[0].at
}
