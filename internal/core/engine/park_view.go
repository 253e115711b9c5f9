package engine

// ResumedTasks returns those in flight that have been parked, each an encoded wire.Task.
func (e *Engine) ResumedTasks() (tasks [][]byte) {
	e.visit(&e.tasks.resumed, func(task liveTask) bool {
		tasks = append(tasks, task.encoded())
		return true
	})
	return tasks
}
