package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A system's instances are controllers in front of the same goods. They share one model and one log, so the
// audit holds across a reassignment. Each has its own connections and outages, and checks whose calls it gets.

// drawInstances has its own source of chance, so other runs are not changed by it. With this
// source none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawInstances(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2121229))
	if random.IntN(5) != 0 || s.total { // Total ordering keeps each instance's log in order, and not the shared one.
		return
	}
	for i := range s.systems {
		if s.systems[i].name == callid.System(s.load.Decisive) || random.IntN(2) == 0 {
			s.systems[i].instances = []string{"east", "west"}
		}
	}
	// Cells that disagree refuse a move, and a restored one has forgotten what it was told.
	s.reassigning = s.cells == 1 && !s.restore && random.IntN(4) != 0
}

// An instance is one of a system's controllers.
type instance struct {
	name, label string
	// replies counts those that it has sent, good or bad.
	replies              int
	awayUntil, hungUntil time.Duration
	// servesJobs has, for each tenant, how many of the run's first jobs it may be called for.
	servesJobs map[string]int
	// perhaps has the tenants that it was given by an act that got no answer, and so may take effect at any time.
	perhaps map[string]bool
}

func (in *instance) id() uint64 { return wire.InstanceID(in.name) }

func newInstances(described systemSetup) (instances []*instance) {
	for _, name := range append([]string{""}, described.instances...) {
		instances = append(instances, &instance{name: name, label: wire.Label(described.name, name), servesJobs: map[string]int{}, perhaps: map[string]bool{}})
	}
	return instances
}

func (s *system) instance(id uint64) *instance {
	return s.instances[slices.IndexFunc(s.instances, func(in *instance) bool { return in.id() == id })]
}

// drawDirectory deals the tenants to the instances. One that gets none is retired, but for the unnamed, which has the rest.
func (w *world) drawDirectory() *wire.Instances {
	all := &wire.Instances{}
	for _, s := range w.systems {
		if len(s.instances) == 1 {
			continue
		}
		var listings []*wire.Instance
		for _, in := range s.instances {
			listing := &wire.Instance{System: s.name, Name: in.name, Rest: in.name == ""}
			if w.chance(0.3) && !w.setup.minority {
				listing.Shims = []string{oneOf(w.random, s.shims...).name}
			}
			listings = append(listings, listing)
		}
		for i := range w.setup.traffic.tenants {
			listing := oneOf(w.random, listings...)
			listing.Tenants = append(listing.Tenants, w.tenant(i))
		}
		all.List = append(all.List, listings...)
	}
	return all
}

// eachAssignment visits every instance with every tenant that the directory lists.
func (w *world) eachAssignment(all *wire.Instances, visit func(in *instance, tenant string, serves bool)) {
	for _, listing := range all.List {
		for _, tenant := range listing.Tenants {
			for _, in := range w.system(listing.System).instances {
				visit(in, tenant, in.name == listing.Name)
			}
		}
	}
}

// takeDirectory follows the news that a cell goes by it. No later job may then go to an earlier instance.
func (w *world) takeDirectory(all *wire.Instances) {
	w.eachAssignment(all, func(in *instance, tenant string, serves bool) {
		if in.servesJobs[tenant] = min(in.servesJobs[tenant], len(w.jobs)); serves {
			in.servesJobs[tenant] = math.MaxInt
		}
	})
}

// troubleInstances keeps up the outages of single instances, and the reassignments.
func (w *world) troubleInstances() {
	if w.setup.reassigning {
		w.reassign(w.drawDirectory(), 0)
	}
	for _, s := range w.systems {
		if len(s.instances) > 1 && !w.setup.minority && w.chance(0.5) {
			s.troubleAnInstance()
		}
	}
}

func (s *system) troubleAnInstance() {
	w := s.w
	w.later(w.between(0, 4*time.Second), func() {
		s.putOut(oneOf(w.random, s.instances...), w.spread(10*ms, 2*time.Second), w.chance(0.5))
		s.troubleAnInstance()
	})
}

func (s *system) putOut(in *instance, length time.Duration, hangs bool) {
	w := s.w
	w.logf("FAULT %s is out for %v, hung %v", in.label, length, hangs)
	w.reached["fault: one instance is out"]++
	if hangs {
		in.hungUntil = w.now + length
	} else {
		in.awayUntil = w.now + length
	}
	for _, c := range s.connections {
		if c.instance == in && hangs {
			c.stall(length)
		} else if c.instance == in {
			c.reset()
		}
	}
}

// reassign gives one act at a time. Like the operator's command, it tries again while calls are under way.
func (w *world) reassign(all *wire.Instances, tries int) {
	wait := 150 * ms
	if tries == 0 {
		wait = w.between(0, 2*time.Second)
	}
	w.later(wait, func() {
		w.logf("an admin assigns %v", all)
		w.proposed = all
		act := &wire.Act{Id: w.random.Uint64(), By: "admin", Why: "new controllers", Kind: &wire.Act_Assign{Assign: all}}
		request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}
		w.ask(oneOf(w.random, w.anyCell().replicas...), request, time.Second, func(answer *replica.Answer) {
			switch w.proposed = nil; {
			case answer == nil || answer.Unavailable:
				w.eachAssignment(all, func(in *instance, tenant string, serves bool) { in.perhaps[tenant] = in.perhaps[tenant] || serves })
			case answer.Refusal == engine.Accepted:
				w.reached["tenants reassigned"]++
				w.reached["tenants reassigned after a switchover"] += min(tries, 1)
				w.takeDirectory(all)
			case strings.HasSuffix(answer.Why, engine.AssignAgain) && tries < 10:
				w.reassign(all, tries+1)
				return
			default:
				w.reached["reassignment declined"]++
			}
			w.reassign(w.drawDirectory(), 0)
		})
	})
}

// checkInstance fails if a call or a question goes to an instance that does not serve its tenant, or
// to another than its attempt first did.
func (s *system) checkInstance(in *instance, call string) {
	if len(s.instances) == 1 || callid.IsStore(call) {
		return
	}
	w := s.w
	if first := s.calledAt[call]; first != nil && first != in {
		w.fail("%s goes to %s, and first went to %s", call, in.label, first.label)
	}
	s.calledAt[strings.Clone(call)] = in
	if callid.IsMark(call) {
		return // It is of no tenant.
	}
	s.checkEarlierAttempts(in, call)
	if tenant, id, _ := callid.Parse(call); !w.mayServe(in, tenant, id) {
		w.fail("%s goes to %s, which does not serve %s", call, in.label, tenant)
	}
}

// checkEarlierAttempts fails if a call changes its instance after an attempt that was not void. Only a wrong guess can excuse that.
func (s *system) checkEarlierAttempts(in *instance, call string) {
	if s.w.setup.guessing || s.w.calls()[s.w.callOf(call)].Harmless {
		return
	}
	cut := strings.LastIndexByte(call, ':') + 1
	number, _ := strconv.Atoi(call[cut:])
	for n := number - 1; n > max(0, number-maxAttemptsChecked); n-- {
		earlier := call[:cut] + strconv.Itoa(n)
		if at := s.calledAt[earlier]; at != nil && at != in && s.loggedReply(earlier) != nil {
			s.w.fail("%s goes to %s, though %s has performed %s", call, in.label, at.label, earlier)
		}
	}
}

// maxAttemptsChecked matters only after a restore, which skips very many.
const maxAttemptsChecked = 1000

// instanceCalled returns the one that got that attempt.
func (s *system) instanceCalled(call string) *instance {
	return cmp.Or(s.calledAt[call], s.instances[0])
}

func (w *world) mayServe(in *instance, tenant, id string) bool {
	jobs, listed := in.servesJobs[tenant]
	if !listed {
		return in.name == ""
	}
	isProposed := func(listing *wire.Instance) bool {
		return listing.Label() == in.label && slices.Contains(listing.Tenants, tenant)
	}
	if in.perhaps[tenant] || slices.ContainsFunc(w.proposed.GetList(), isProposed) {
		return true
	}
	return slices.ContainsFunc(w.jobs[:min(jobs, len(w.jobs))], func(j *job) bool { return j.covers(tenant, id) })
}
