package engine

import (
	"cmp"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

// RefusedReport is a command that a shim had no right to give. An honest shim gives
// none, so its key may have been stolen.
type RefusedReport struct {
	Shim string
	// Kind is the name of the command.
	Kind string
	// Position is the number in the id of the call that a reply was about. A call's id would name the task.
	Position uint64
}

// applyReported applies a shim's command, if it may give it. Whether it may speak of a given call
// depends on the log, so each reply is marked with the shim's name.
func (e *Engine) applyReported(from *wire.Section, command *wire.Command) {
	if reply := command.GetReply(); reply != nil {
		reply.Shim = from.Shim
	} else if bad := command.GetBadReply(); bad != nil {
		bad.Shim = strings.Clone(from.Shim)
	}
	if e.forestallsAnother(from, command.GetCloseEpoch()) {
		return
	}
	if !mayGive(from, command) || e.Apply(command).Refusal == Unentitled {
		e.refuse(from, wire.KindOfCommand(command), cmp.Or(command.GetReply().GetCall(), command.GetBadReply().GetCall()))
	}
}

// forestallsAnother reports whether a shim that can't open an instance's next epoch would close it. An honest one
// does, if the instance was taken from it just as it tried.
func (e *Engine) forestallsAnother(from *wire.Section, close *wire.CloseEpoch) bool {
	in := e.pool.Find(close.GetSystem(), close.GetInstance())
	return in != nil && close.Number > in.Number && !in.Listing.MayFront(from.Shim)
}

// mayGive goes as far as the shim's certificate can tell.
func mayGive(from *wire.Section, command *wire.Command) bool {
	switch kind := command.Kind.(type) {
	case *wire.Command_Reply:
		_, _, called := callid.Parse(kind.Reply.Call)
		return called == from.System
	case *wire.Command_BadReply:
		_, _, called := callid.Parse(kind.BadReply.Call)
		return called == from.System
	case *wire.Command_OpenEpoch:
		return kind.OpenEpoch.Shim == from.Shim && owns(from, kind.OpenEpoch)
	case *wire.Command_CloseEpoch:
		return owns(from, kind.CloseEpoch)
	case *wire.Command_Testimony:
		return kind.Testimony.Witness == from.Shim && kind.Testimony.System == from.System
	case *wire.Command_Forwarded:
		return owns(from, kind.Forwarded)
	case *wire.Command_Unsent:
		return owns(from, kind.Unsent)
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
func owns(from *wire.Section, command aboutEpoch) bool {
	return command.GetSystem() == from.System && command.GetNonce() == wire.NonceOf(command.GetSecret())
}

// refuse is given the id of the call that the item was about, if there is one.
func (e *Engine) refuse(from *wire.Section, kind, call string) {
	left := &e.intake.leftovers
	if left.Refusals++; left.Refusals == 1 {
		_, position := callid.Origin(call)
		left.Refused = RefusedReport{strings.Clone(from.Shim), kind, position}
	}
}
