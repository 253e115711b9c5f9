package engine

import (
	"errors"
	"iter"

	"larchfield.example/unidose/internal/core/engine/acts"
	"larchfield.example/unidose/internal/core/wire"
)

// An act is a command that a person gives to the cell. It passes through the log
// like any other, and works while the cell is halted, since it is how a halt is ended.

// act carries an act out and records it. One that is declined changes nothing, though it may begin a switchover.
func (e *Engine) act(act *wire.Act) Receipt {
	if e.acts.Has(act.Id) {
		return Receipt{} // It is a resend.
	}
	isRenewal := e.renewsHold(act) || act.GetBackedUpMs() != 0
	if err := e.carryOut(act); err != nil {
		return Receipt{Refusal: Declined, Why: err.Error()}
	}
	if isRenewal {
		return Receipt{}
	}
	e.acts.FileOnce(act)
	return Receipt{}
}

func (e *Engine) carryOut(act *wire.Act) error {
	switch kind := act.Kind.(type) {
	case *wire.Act_MergeTokens:
		return e.tokens.Merge(e.table, kind.MergeTokens)
	case *wire.Act_ChangeSettings:
		return e.changeSettings(kind.ChangeSettings)
	case *wire.Act_Assign:
		return e.assign(kind.Assign)
	case *wire.Act_HoldCalls:
		return e.pool.HoldCalls(kind.HoldCalls)
	case *wire.Act_Raise:
		return e.raiseVersion(kind.Raise)
	case *wire.Act_ConfirmTime:
		return e.confirmTime(kind.ConfirmTime)
	case *wire.Act_RevokeKeys:
		return nil // Its record is all the state that it needs. Each replica's shell reads that.
	case *wire.Act_Vouch:
		return nil // It took effect when it was given.
	case *wire.Act_BackedUpMs:
		return e.noteBackup(kind.BackedUpMs)
	case *wire.Act_Found:
		return e.acceptAsNew()
	case *wire.Act_Unfence:
		return e.liftFence(act.Id, kind.Unfence)
	}
	return errors.New("this build knows no such act")
}

// ActCount returns how many acts have taken effect.
func (e *Engine) ActCount() uint64 { return e.acts.Count() }

// ActsAfter yields all acts but the first so many, oldest first, each an encoded wire.Act. They
// are kept for good and may not fit in memory, so it reads one at a time.
func (e *Engine) ActsAfter(after uint64) iter.Seq[[]byte] {
	return acts.After(e.table.Get, after, e.acts.Count())
}

// DecodeActs decodes what ActsAfter yields, until that has taken up so many bytes. It returns how many it took.
func DecodeActs(encoded iter.Seq[[]byte], maxBytes int) (acts []*wire.Act, bytes int, err error) {
	for one := range encoded {
		act := &wire.Act{}
		if err := act.UnmarshalVT(one); err != nil {
			return nil, 0, err
		}
		if acts, bytes = append(acts, act), bytes+len(one); bytes >= maxBytes {
			break
		}
	}
	return acts, bytes, nil
}

// renewsHold is true of an act that needs no record of its own.
func (e *Engine) renewsHold(act *wire.Act) bool {
	hold := act.GetHoldCalls()
	return hold != nil && !hold.Release && e.pool.IsHeld(hold.System)
}
