package migrate

import "cmp"

// lendToProbes makes a debt of each instance's probe, dated from when it took its turn. It forgets
// who was refused, which only decides whose call comes first. Tasks that are held back need no change.
func lendToProbes(d *disk) error {
	const stateEpochs, stateTasks, epochHealth = 8, 9, 70
	const taskTenant, taskResumed, taskAdmission = 3, 31, 110
	const healthProbation, healthProbe, healthTurnTick, healthDebts = 4, 5, 13, 100
	const debtTenant, debtTask, debtTick = 1, 2, 3
	ofTheTurn := []number{healthProbe, 14, 15, 840, 841, 842, 1100, 1101}

	tenants := map[uint64]string{}
	for _, task := range d.state.children(stateTasks) {
		tenants[cmp.Or(task.uint(taskResumed), task.uint(taskAdmission))] = task.text(taskTenant)
	}
	for _, epoch := range d.state.children(stateEpochs) {
		health := epoch.child(epochHealth)
		probe := health.uint(healthProbe)
		if tenant, inFlight := tenants[probe]; inFlight && health.uint(healthProbation) != 0 {
			debt := health.addChild(healthDebts)
			debt.setBytes(debtTenant, []byte(tenant))
			debt.setUint(debtTask, probe)
			debt.setUint(debtTick, health.uint(healthTurnTick))
		}
		health.remove(ofTheTurn...)
	}
	return nil
}
