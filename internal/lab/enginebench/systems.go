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
	// forwarded has the number of each instance's last vote.
	forwarded map[streamName]uint64
	// hash covers each call's id and request, in the order performed.
	hash *xxhash.Digest
}

type system struct {
	name  string
	model outside.Model
	// The cell has been told of the unnamed instance's votes up to reported. Any other's are so few that their replies tell it.
	reported uint64
	// due has the replies, by the time of the entry that will carry them.
	due map[int64][]reply
}

// performed is a call that a system has had.
type performed struct {
	request []byte
	// reply is the model's, and sent is that with its reference.
	reply, sent []byte
}

func newSystems(load *workload.Workload, voted map[streamName]uint64) *systems {
	s := &systems{rules: load.App.Rules, forwarded: voted, hash: xxhash.New()}
	for _, name := range load.App.Systems() {
		s.all = append(s.all, &system{name, load.Model(name, supply), voted[streamName{System: name}], map[int64][]reply{}})
	}
	return s
}

func (s *systems) forward(system *system, votes []vote, nowMS int64, live map[name]*task) error {
	for _, v := range votes {
		stream := streamName{system.name, v.instance}
		if v.number <= s.forwarded[stream] {
			continue // An engine that restarts votes again for all that it has not seen forwarded.
		}
		tenant, id, _ := callid.Parse(v.call)
		call, known := engine.FindCall(s.rules, callid.Name(v.call))
		t := live[name{tenant, id}]
		if t == nil || !known || t.calls[call].request != nil || v.number != s.forwarded[stream]+1 {
			return fmt.Errorf("the call %s is a second one, is out of turn, or is of no task in flight", v.call)
		}
		answer, err := ask(system.model, v.request)
		if err != nil {
			return fmt.Errorf("the call %s: %w", v.call, err)
		}
		drawn := xxhash.Sum64String(v.call)
		sent := outside.WithRef(answer, fmt.Sprintf("%016x", drawn))
		t.calls[call], s.forwarded[stream] = performed{v.request, answer, sent}, v.number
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
		if forwarded := s.forwarded[streamName{System: system.name}]; system.reported < forwarded {
			r.forwarded, system.reported = forwarded, forwarded
		}
		reports = append(reports, r)
	}
	return reports
}
