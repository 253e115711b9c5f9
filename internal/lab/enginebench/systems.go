package enginebench

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/workload"
)

const (
	// The stand-ins take this long by default.
	leastLatencyMS, mostLatencyMS = 20, 200
	// supply is enough that no system runs dry.
	supply = 9_000_000
)

// systems are the outside systems and their shims. Each performs its calls in the order of their votes.
type systems struct {
	rules engine.Rules
	all   []*system
	// hash covers each call's id and request, in the order performed.
	hash *xxhash.Digest
}

type system struct {
	name  string
	model outside.Model
	// These are numbers of votes. The cell has been told of those up to reported.
	forwarded, reported uint64
	// due has the replies, by the time of the entry that will carry them.
	due map[int64][]reply
}

// performed is a call that a system has had.
type performed struct {
	request []byte
	// reply is the model's, and sent is that with its reference.
	reply, sent []byte
}

func newSystems(load *workload.Workload, voted map[string]uint64) *systems {
	s := &systems{rules: load.App.Rules, hash: xxhash.New()}
	for _, name := range load.App.Systems() {
		s.all = append(s.all, &system{name, load.Model(name, supply), voted[name], voted[name], map[int64][]reply{}})
	}
	return s
}

func (s *systems) voted() map[string]uint64 {
	voted := map[string]uint64{}
	for _, system := range s.all {
		voted[system.name] = system.forwarded
	}
	return voted
}

func (s *systems) forward(index int, votes []vote, nowMS int64, live map[name]*task) error {
	system := s.all[index]
	for _, v := range votes {
		if v.number <= system.forwarded {
			continue // An engine that restarts votes again for all that it has not seen forwarded.
		}
		tenant, id, _ := callid.Parse(v.call)
		call, known := engine.FindCall(s.rules, callid.Name(v.call))
		t := live[name{tenant, id}]
		if t == nil || !known || t.calls[call].request != nil || v.number != system.forwarded+1 {
			return fmt.Errorf("the call %s is a second one, is out of turn, or is of no task in flight", v.call)
		}
		answer, err := ask(system.model, v.request)
		if err != nil {
			return fmt.Errorf("the call %s: %w", v.call, err)
		}
		drawn := xxhash.Sum64String(v.call)
		sent := outside.WithRef(answer, fmt.Sprintf("%016x", drawn))
		t.calls[call], system.forwarded = performed{v.request, answer, sent}, v.number
		atMS := nowMS + int64(leastLatencyMS+drawn%(mostLatencyMS-leastLatencyMS+1))/entryMS*entryMS
		system.due[atMS] = append(system.due[atMS], reply{v, sent})
		_, _ = s.hash.WriteString(v.call)
		_, _ = s.hash.Write(v.request)
	}
	return nil
}

func ask(model outside.Model, request []byte) (reply []byte, err error) {
	understood, err := model(request)
	if err != nil {
		return nil, err
	}
	return understood.Perform(), nil
}

func (s *systems) reports(nowMS int64) (reports []report) {
	for _, system := range s.all {
		r := report{system: system.name, replies: system.due[nowMS]}
		delete(system.due, nowMS)
		if system.reported < system.forwarded {
			r.forwarded, system.reported = system.forwarded, system.forwarded
		}
		reports = append(reports, r)
	}
	return reports
}
