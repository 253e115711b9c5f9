package replicad

// news tells whoever waits for events that there may be some.
type news struct {
	changed chan struct{}
	// mark belongs to the loop.
	mark uint64
}

func (n *news) note(mark uint64) {
	if mark != n.mark && len(n.changed) == 0 {
		n.changed <- struct{}{}
	}
	n.mark = mark
}

// News implements service.Herald.
func (n *Node) News() <-chan struct{} { return n.news.changed }
