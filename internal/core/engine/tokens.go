package engine

import (
	"cmp"

	"larchfield.example/unidose/internal/core/wire"
)

// A front door checks a token against what its replica has applied, which may be
// behind. So every command and read also names its sender, and is checked again at
// its place in the log. Nothing that follows a revocation there is done for that token.

// Tokens returns a list that is never changed. A change makes a new one.
func (e *Engine) Tokens() *wire.Tokens { return e.tokens.All() }

// Bars reports whether the named token is revoked or has expired. A name that the cell
// does not know, such as the subject of a JWT, is left to the front door.
func (e *Engine) Bars(sender string) bool { return e.tokens.Ended(sender, e.EarliestMS()) }

// MayBar is Bars, and is true too of a token whose expiry depends on whether the recent steps of the wall clocks were right.
func (e *Engine) MayBar(sender string) bool {
	_, latestMS := e.ages.Clock().Range(e.state.NowMs)
	return e.tokens.Ended(sender, latestMS)
}

func (e *Engine) judgeSender(sender string) Refusal {
	switch {
	case !e.MayBar(sender):
		return Accepted
	case e.Bars(sender):
		return Barred
	}
	return TimeInDoubt
}

func senderOf(command *wire.Command) string {
	if command.GetAct().GetVouch() != "" {
		return "" // The replica records what a token did earlier, even if it has been revoked since.
	}
	return cmp.Or(command.GetAdmit().GetBy(), command.GetResolve().GetBy(), command.GetAct().GetBy(),
		command.GetMove().GetBy(), command.GetEvidence().GetBy(), command.GetClosure().GetBy(), command.GetReplay().GetBy(),
		command.GetCancel().GetBy(), command.GetOverride().GetBy(), command.GetRevise().GetBy())
}
