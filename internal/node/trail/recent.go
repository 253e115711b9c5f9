package trail

import (
	"cmp"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/tidwall/btree"
)

const (
	// maxRecent is for each audience, so that one's flood hides nothing of another's.
	maxRecent = 20
	// maxLists bounds the pairs of a sender and an audience.
	maxLists = 2048
)

// An audience is a tenant. What was sent in its name under a token that is not for it is kept apart.
type audience struct {
	tenant  string
	foreign bool
}

// recentRefusals keeps each sender's apart, so that one who names very many tenants loses only its own.
// A cell that is behind may refuse every task, so no step of add goes through all the lists.
type recentRefusals struct {
	bySender map[string]*sender
	// ranked has the sender with most lists last.
	ranked *btree.BTreeG[*sender]
	lists  int
}

type sender struct {
	name string
	// Each of these is oldest first.
	lists *simplelru.LRU[audience, []RefusedTask]
}

func newRecentRefusals() recentRefusals {
	return recentRefusals{bySender: map[string]*sender{}, ranked: btree.NewBTreeG(func(a, b *sender) bool {
		return cmp.Or(cmp.Compare(a.lists.Len(), b.lists.Len()), cmp.Compare(a.name, b.name)) < 0
	})}
}

func (r *recentRefusals) add(task RefusedTask, foreign bool) {
	to := audience{task.Tenant, foreign}
	if task.By == "" {
		to.tenant = ""
	}
	from := r.bySender[task.By]
	if from == nil {
		from = &sender{name: task.By}
		from.lists, _ = simplelru.NewLRU[audience, []RefusedTask](maxLists+1, nil) // It fails only for a size of none.
	}
	list, _ := from.lists.Peek(to)
	r.change(from, func() { from.lists.Add(to, append(slices.Delete(list, 0, len(list)/maxRecent), task)) })
	if r.lists > maxLists {
		most, _ := r.ranked.Max()
		r.change(most, func() { most.lists.RemoveOldest() })
	}
}

// change keeps the ranks and the count in step with a sender's lists.
func (r *recentRefusals) change(s *sender, edit func()) {
	r.ranked.Delete(s)
	r.lists -= s.lists.Len()
	edit()
	if r.lists += s.lists.Len(); s.lists.Len() == 0 {
		delete(r.bySender, s.name)
		return
	}
	r.bySender[s.name] = s
	r.ranked.Set(s)
}

func (r *recentRefusals) list(wanted func(tenant string) bool) []RefusedTask {
	merged := map[audience][]RefusedTask{}
	for _, from := range r.bySender {
		for _, to := range from.lists.Keys() {
			if list, _ := from.lists.Peek(to); wanted(to.tenant) {
				merged[to] = append(merged[to], list...)
			}
		}
	}
	tasks := []RefusedTask{}
	for _, list := range merged {
		slices.SortFunc(list, LatestFirst)
		tasks = append(tasks, list[:min(len(list), maxRecent)]...)
	}
	slices.SortFunc(tasks, LatestFirst)
	return tasks
}
