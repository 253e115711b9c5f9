package engine

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// Amendments returns the entries that an incident proves its task's histories to lack.
// No entry is ever taken away: to count something that did not happen is the safer mistake.
func Amendments(rules Rules, incident *wire.Incident) (Program, []Change) {
	program, err := rules.Start(incident.Request)
	call, known := FindCall(rules, callid.Name(incident.Call))
	if err != nil || !known || len(incident.Request) == 0 {
		return nil, nil
	}
	switch {
	case incident.Taken || len(incident.Truth) == 0:
		return program, nil
	case incident.Kind == incidents.PerformedTwice, incident.Kind == incidents.DifferentRequest:
		return program, program.Amend(call, nil, incident.Truth)
	}
	return program, program.Amend(call, incident.Believed, incident.Truth)
}

// amend makes the histories hold, and the events tell, once, what the incident proves. Tasks that have
// already read the histories, but can still stop, then read them again.
func (e *Engine) amend(incident *wire.Incident) {
	e.events.Review(incident)
	program, changes := Amendments(e.rules, incident)
	if program == nil {
		return
	}
	tenant, id, _ := callid.Parse(incident.Call)
	claims := program.Plan().Claims
	for _, claim := range claims {
		if claim.History {
			whole := shelf.Selection{Key: ondisk.HistoryKey(tenant, claim), SinceMS: ondisk.AnyTime}
			e.histories.Retract(whole, func(entry ondisk.Entry) bool { return entry.Incident == incident.Id })
		} else if docket.IsTable(claim.State) {
			e.dockets.Retract(e.stateKey(tenant, claim), incident.Id)
		}
	}
	for _, change := range changes {
		claim := claims[change.Claim]
		entry := ondisk.Entry{ID: id, AdmittedMS: incident.AdmittedMs, Tag: claim.Tag, Value: change.Value, Incident: incident.Id}
		entry.Rank = uint64(e.state.NowMs) // After those that a move has brought.
		if claim.History {
			e.addEntry(tenant, claim, entry)
		} else {
			e.dockets.Amend(e.stateKey(tenant, claim), incident)
		}
		for _, reader := range e.readersOf(tenant, claim) {
			if reader.Position != 0 {
				reader.StaleReads = true
				e.wake(reader)
			}
		}
	}
}
