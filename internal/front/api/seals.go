package api

import (
	"cmp"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
)

// A page or a home is one cell's word, which a mover carries to another. No check of its contents
// could tell it from one that a stolen token has made up. So the replica that gives it out seals
// it, and the door that takes it in checks the seal. The engine can't, since replicas would
// differ about which keys are good.

// statementOf is for a page or a home that has no seal. kind keeps one from passing for the other.
func statementOf(kind string, encoded []byte) []byte {
	return append([]byte("unidose "+kind+"\x00"), encoded...)
}

func (a *api) sealPage(page *wire.Page) (err error) {
	page.Seal, err = a.node.Identity().Seal(statementOf("page", wire.Marshal(page)))
	return err
}

func (a *api) sealHome(home *wire.Home) (err error) {
	if home != nil {
		home.Seal, err = a.node.Identity().Seal(statementOf("home", wire.Marshal(home)))
	}
	return err
}

// vetStep refuses a step that no honest mover would take, and takes off the seal of any other.
func (a *api) vetStep(step *wire.MoveStep) error {
	var seal *wire.Seal
	if page := step.GetCopy(); page != nil {
		seal, page.Seal = page.Seal, nil
		cell, err := a.sealingCell(statementOf("page", wire.Marshal(page)), seal)
		if err == nil && cell != page.Move.GetFrom() {
			return badSeal("it is from cell " + cell + ", which is not the move's source")
		}
		return err
	}
	if home := step.GetLearn(); home != nil {
		seal, home.Seal = home.Seal, nil
		_, err := a.sealingCell(statementOf("home", wire.Marshal(home)), seal)
		return err
	}
	if move := cmp.Or(step.GetOffer(), step.GetHandOver()); move != nil {
		deployment := a.node.Deployment()
		if _, err := deployment.Cell(move.To); err != nil {
			return &app.FieldError{Field: "to", Problem: "names a cell that this replica's configuration lacks"}
		}
		// Other systems would know nothing of the tenant's earlier calls.
		if !deployment.ShareSystems(a.cell, move.To) {
			return &app.FieldError{Field: "to", Problem: "names a cell that has different outside systems"}
		}
	}
	return nil
}

// sealingCell goes by the cell's time, so that one wrong clock refuses nothing.
func (a *api) sealingCell(statement []byte, seal *wire.Seal) (string, error) {
	nowMS := a.node.NowMS()
	if nowMS == 0 {
		return "", service.ErrUnavailable // It may not have heard of a revocation either.
	}
	name, err := a.node.Identity().Sealer(statement, seal, time.UnixMilli(nowMS))
	if err != nil {
		return "", badSeal(err.Error())
	}
	cell, _, err := a.node.Deployment().Replica(name)
	if err != nil {
		return "", badSeal(name + " is no replica in this replica's configuration")
	}
	return cell.Name, nil
}

func badSeal(why string) error { return &app.FieldError{Field: "seal", Problem: "is refused: " + why} }
