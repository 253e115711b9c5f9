package engine

// A task is exported by the cell in which it ended, and the copies that a move makes are not. But a
// restored cell may have forgotten a tenant's leaving, and so its tasks, which its replay passes over.
// Only copies are then left. The tenant's home says so, and every cell that knows exports those copies.

func (e *Engine) forgottenMoves() (byTenant map[string]uint64) {
	for _, tenant := range e.homes.All() {
		if home := tenant.Home; home.ForgottenMove > 0 {
			if byTenant == nil {
				byTenant = map[string]uint64{}
			}
			byTenant[home.Tenant] = home.ForgottenMove
		}
	}
	return byTenant
}
