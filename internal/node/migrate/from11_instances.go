package migrate

// dateEpochs takes each system to have been called just now, since format 11 does not say when it was.
// One that named instances replace must stay listed for a retention after that.
func dateEpochs(d *disk) error {
	const stateNow, stateEpochs, epochCalled = 2, 8, 13
	for _, epoch := range d.state.children(stateEpochs) {
		epoch.setUint(epochCalled, d.state.uint(stateNow))
	}
	return nil
}
