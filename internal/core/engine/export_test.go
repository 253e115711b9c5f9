package engine

// TasksWithRareParts counts those in flight that have an entry in the side table.
func (e *Engine) TasksWithRareParts() (tasks int) {
	for task := range e.allTasks() {
		if task.hasRare {
			tasks++
		}
	}
	return tasks
}

// DueTasks counts those that the next tick would look at.
func (e *Engine) DueTasks(lagging bool) int {
	return len(e.due(e.state.NowMs, e.forecast.NextRota(lagging)))
}
