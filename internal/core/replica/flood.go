package replica

import "larchfield.example/unidose/internal/core/latency"

// A flood slows the replica whose ports it strikes, but moving the lead or the clients is no cure. Anyone can ask
// who leads, so the flood would follow. A stranger could then keep a cell holding elections, and take its replicas
// out of a load balancer one by one. So some of a flooded replica's delay is not held against it, and its peers
// wait the whole of Config.Election for it. If it is slower than that, it gives way like any other.

// floodMemory is how long a replica counts as flooded after the last sign. Until then the flood's stalls still
// count in its cost.
const floodMemory = stallMemory

// NoteFlood says that a port has just had to hold back or cut off a flood.
func (r *Replica) NoteFlood() {
	if !r.flooded() {
		r.heartbeatAt = r.now // The peers must hear of it before the first stall.
	}
	r.floodedUntil = r.now + floodMemory
}

func (r *Replica) flooded() bool { return r.now < r.floodedUntil }

// floodBurden is the delay that a flooded replica adds to each rival's cost, since the flood would follow the lead
// there.
func (r *Replica) floodBurden() latency.Range {
	if !r.flooded() {
		return latency.Range{}
	}
	return latency.Range{Best: r.heartbeatInterval(), Worst: r.Election / 2}
}
