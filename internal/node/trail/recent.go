package trail

import (
	"cmp"
	"maps"
	"slices"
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
type recentRefusals struct {
	// Each of these lists is oldest first.
	bySender map[string]map[audience][]RefusedTask
	lists    int
}

func (r *recentRefusals) add(task RefusedTask, foreign bool) {
	to := audience{task.Tenant, foreign}
	if task.By == "" {
		to.tenant = ""
	}
	if r.bySender[task.By] == nil {
		r.bySender[task.By] = map[audience][]RefusedTask{}
	}
	list := r.bySender[task.By][to]
	r.bySender[task.By][to] = append(slices.Delete(list, 0, len(list)/maxRecent), task)
	if len(list) == 0 {
		r.lists++
	}
	if r.lists > maxLists {
		r.forgetOne()
	}
}

// forgetOne drops the stalest list of the sender who has most.
func (r *recentRefusals) forgetOne() {
	sender := slices.MaxFunc(slices.Collect(maps.Keys(r.bySender)), func(a, b string) int { return cmp.Compare(len(r.bySender[a]), len(r.bySender[b])) })
	lists := r.bySender[sender]
	latest := func(to audience) RefusedTask { return lists[to][len(lists[to])-1] }
	delete(lists, slices.MaxFunc(slices.Collect(maps.Keys(lists)), func(a, b audience) int { return LatestFirst(latest(a), latest(b)) }))
	if r.lists--; len(lists) == 0 {
		delete(r.bySender, sender)
	}
}

func (r *recentRefusals) list(wanted func(tenant string) bool) []RefusedTask {
	merged := map[audience][]RefusedTask{}
	for _, lists := range r.bySender {
		for to, list := range lists {
			if wanted(to.tenant) {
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
