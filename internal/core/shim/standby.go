package shim

// headStartHeartbeats is longer than it takes to open an epoch across distant zones.
const headStartHeartbeats = 5

// defersToFirst is true of a standby until it has known the cell to serve for a moment. So where the
// shims and the cell start together, the work goes to the first shim, which was put where it is quickest.
func (c *cell) defersToFirst() bool {
	s := c.shim
	if !s.Standby {
		return false
	}
	if c.standsByUntil == 0 && c.quorumOf(func(id uint64) bool { return c.replicas[id].takesReports }) {
		c.standsByUntil = s.now + headStartHeartbeats*s.heartbeatInterval()
	}
	return c.standsByUntil == 0 || s.now < c.standsByUntil
}
