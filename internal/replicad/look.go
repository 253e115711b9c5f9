package replicad

import "unidose/internal/replica"

// Look runs a function that reads the core and changes nothing, and waits for it.
// Every order waits too, so it must be brief. Look reports false if the node has stopped.
func (n *Node) Look(look func(*replica.Replica)) bool {
	return n.loop.Call(func() { look(n.core) })
}
