package replica

// Checkpoints counts those that the job has taken, and those of them that hold a saved engine.
func (j *Job) Checkpoints() (taken, whole int) {
	for _, entry := range j.applied {
		if entry.checkpoint != nil {
			taken++
			whole += min(len(entry.checkpoint.Engine), 1)
		}
	}
	return taken, whole
}
