package engine

import (
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/wire"
)

// Expect starts to bring the tasks that replies are for into the processor's cache,
// and changes nothing. Each has lain idle for a whole call, and to follow its pointers
// one by one is slow. So each pass asks, for all the tasks at once, for what the pass
// before has made known.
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
