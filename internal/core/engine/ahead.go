package engine

import (
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/wire"
)

// Expect starts to bring into the processor's cache the tasks that the replies among
// these commands are for. It changes nothing. Each task has lain idle for a whole call,
// so following its pointers one by one would miss the cache at every step. Instead it
// fetches all the tasks, then all that they point to, and so on.
func (e *Engine) Expect(commands []*wire.Command) {
	tasks := e.fetching[:0]
	for _, command := range commands {
		if reply := command.GetReply(); reply != nil {
			if task := e.taskOfCall(reply.Call); task != nil {
				tasks = append(tasks, task)
			}
		}
	}
	fetchSaved(tasks)
	for _, task := range tasks {
		prefetch.Pointee(task.program)
		for i := range task.claims {
			task.claims[i].fetchAhead()
		}
		for i := range task.calls {
			task.calls[i].claim.fetchAhead()
		}
	}
	e.fetching = tasks
}

// fetchSaved fetches all that is encoded with the tasks.
func fetchSaved(tasks []*Task) {
	for _, task := range tasks {
		prefetch.Pointee(task)
	}
	for _, task := range tasks {
		prefetch.Slice(task.calls)
		prefetch.Slice(task.Calls)
		prefetch.Slice(task.Request)
		prefetch.Slice(task.replies[:cap(task.replies)])
		prefetch.String(task.key)
	}
}

func (c *claim) fetchAhead() {
	if c.lane != nil {
		prefetch.Pointee(c.lane)
		prefetch.Pointee(c.ahead)
		prefetch.Pointee(c.behind)
	}
}
