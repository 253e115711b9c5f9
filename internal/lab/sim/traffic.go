package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"

	"larchfield.example/unidose/internal/lab/workload"
)

// traffic is what the clients of one run send.
type traffic struct {
	jobs, tenants int
	// burst is the most jobs that are placed at once.
	burst int
	workload.Crowding
}

func drawTraffic(random *rand.Rand) (t traffic) {
	t.jobs, t.tenants = oneOf(random, 20, 50, 100), oneOf(random, 1, 2, maxTenants)
	t.Subjects, t.Lanes = oneOf(random, 2, 6, 40), oneOf(random, 1, 2)
	t.burst, t.Hot = oneOf(random, 1, 4, 12), oneOf(random, 0, 0.3, 0.9)
	return t
}

// tenant names one by the initial of the application's word for it, as nextID does a task.
func (w *world) tenant(number int) string { return fmt.Sprint(w.load.App.Words.Tenant[:1], number) }

func (w *world) nextID() string { return fmt.Sprint(w.load.App.Words.Task[:1], len(w.jobs)) }

// firstHome deals the tenants out to the cells in turn.
func (w *world) firstHome(tenant string) *cell {
	number, _ := strconv.Atoi(tenant[1:])
	return w.cells[number%len(w.cells)]
}

func (w *world) newJob(request workload.Request) *job {
	program, err := w.load.App.Rules.Start(request.Stored)
	if err != nil {
		panic(fmt.Sprintf("the application refuses the request %s that its workload drew: %v", request.ID, err))
	}
	j := &job{Request: request, program: program, cell: w.firstHome(request.Tenant)}
	w.jobs, w.drawn = append(w.jobs, j), append(w.drawn, request)
	if w.trace != nil {
		shown, _ := w.load.App.Show(nil, request.Stored)
		w.logf("a client means to submit %s/%s {%s}", j.Tenant, j.ID, bytes.TrimSuffix(shown, []byte(",")))
	}
	return j
}

// occasion is for the next job of the traffic.
func (w *world) occasion() workload.Occasion {
	s := &w.setup
	at := workload.Occasion{Random: w.random, Now: w.clock(), ID: w.nextID(), Window: s.window, Ahead: s.ahead, Crowding: s.traffic.Crowding, Earlier: w.drawn}
	for i := range s.traffic.tenants {
		at.Tenants = append(at.Tenants, w.tenant(i))
	}
	return at
}

// isFact says that the job can neither fail nor be cancelled, and that no replay brings it back.
func (j *job) isFact() bool { return j.program.Plan().Fact }

func (w *world) drawJob() *job { return w.newJob(w.load.Draw(w.occasion())) }

// playTraffic spreads the jobs over the storm.
func (w *world) playTraffic() {
	t := w.setup.traffic
	for left := t.jobs; left > 0; {
		at := w.between(0, w.setup.storm)
		for range 1 + w.random.IntN(t.burst) {
			w.after(min(w.setup.storm, at+w.between(0, 30*ms)), w.playJob)
			left--
		}
	}
}

// playJob places a job, and plans what else its tenant does about it.
func (w *world) playJob() {
	occasion := w.occasion()
	j := w.newJob(w.load.Draw(occasion))
	if w.setup.cancelling && !j.isFact() && w.chance(0.4) {
		w.placeAndCancel(j, j)
	} else {
		w.place(j)
	}
	sometimes := func(share float64, act func(*replicaNode)) {
		if w.chance(share) {
			w.later(w.spread(ms, w.setup.storm), func() { act(oneOf(w.random, j.cell.replicas...)) })
		}
	}
	sometimes(0.3, func(r *replicaNode) { w.put(j, r, w.patience(), func() {}) })
	sometimes(0.3, func(r *replicaNode) { w.get(j, r) })
	sometimes(0.3, func(r *replicaNode) { w.read(j, r) })
	sometimes(0.05, func(*replicaNode) {
		if request, ok := w.load.Rival(j.Request, occasion); ok {
			rival := w.newJob(request)
			rival.cell = j.cell
			w.place(rival)
		}
	})
}
