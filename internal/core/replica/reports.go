package replica

import (
	"cmp"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// relayInterval is how often a shim is asked to relay a reply. Nothing says when it
// has, so it is asked again for as long as the reply matters.
const relayInterval = time.Second

// RefusedReport is a command that a shim had no right to give. An honest shim gives
// none, so its key may have been stolen.
type RefusedReport struct {
	Shim string
	// Kind is the name of the command.
	Kind string
	// Position is the number in the id of the call that a reply was about. A call's id would name the task.
	Position uint64
}

// vet returns the report without the commands that the shim may not give, as far as its
// certificate can tell. The rest is committed and acknowledged, even if that is nothing: a
// shim sends a report again until it is, and all its later ones wait behind that.
//
// Whether it may speak of a given call depends on the log, so each reply is marked with
// the shim's name, for the engine to decide.
func (r *Replica) vet(link *shimLink, report *wire.Report) *wire.Report {
	vetted := &wire.Report{Id: report.Id, Commands: make([]*wire.Command, 0, len(report.Commands))}
	for _, command := range report.Commands {
		if !link.mayGive(command) {
			r.refuse(link.name, command)
			continue
		}
		if reply := command.GetReply(); reply != nil {
			reply.Shim = link.name
		} else if bad := command.GetBadReply(); bad != nil {
			bad.Shim = link.name
		}
		vetted.Commands = append(vetted.Commands, command)
	}
	return vetted
}

func (l *shimLink) mayGive(command *wire.Command) bool {
	switch kind := command.Kind.(type) {
	case *wire.Command_Reply:
		_, _, called := engine.ParseCall(kind.Reply.Call)
		return called == l.system
	case *wire.Command_BadReply:
		_, _, called := engine.ParseCall(kind.BadReply.Call)
		return called == l.system
	case *wire.Command_OpenEpoch:
		return kind.OpenEpoch.Shim == l.name && l.owns(kind.OpenEpoch)
	case *wire.Command_CloseEpoch:
		return l.owns(kind.CloseEpoch)
	case *wire.Command_Testimony:
		return kind.Testimony.Witness == l.name && kind.Testimony.System == l.system
	case *wire.Command_Forwarded:
		return l.owns(kind.Forwarded)
	case *wire.Command_Unsent:
		return l.owns(kind.Unsent)
	}
	return false
}

type aboutEpoch interface {
	GetSystem() string
	GetNonce() uint64
	GetSecret() uint64
}

// owns goes by the epoch's secret and not by the shim's name, which a second
// connection with an old key would have too.
func (l *shimLink) owns(command aboutEpoch) bool {
	return command.GetSystem() == l.system && command.GetNonce() == wire.NonceOf(command.GetSecret())
}

func (r *Replica) refuse(shim string, command *wire.Command) {
	r.refusedReports++
	_, position := engine.ParseOrigin(cmp.Or(command.GetReply().GetCall(), command.GetBadReply().GetCall()))
	r.effects.Refused = append(r.effects.Refused, RefusedReport{shim, wire.KindOfCommand(command), position})
}

// RefusedReports counts those that this replica has seen since it started.
func (r *Replica) RefusedReports() uint64 { return r.refusedReports }

// relays returns the shim's replies that proved an incident of a tenant which had
// already left. Only the shim that heard a reply is believed about it, and it talks to every cell.
func (r *Replica) relays(link *shimLink) []*wire.Relay {
	if r.now < link.relayAt {
		return nil
	}
	link.relayAt = r.now + relayInterval
	return r.engine.Relays(link.name)
}
