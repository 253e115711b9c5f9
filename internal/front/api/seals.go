package api

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
)

// A page or a home is one cell's word, which a mover carries to another. No check of its contents
// could tell it from one that a stolen token has made up. So the replica that gives it out seals
// it, and the door that takes it in checks the seal. The engine can't, since replicas would
// differ about which keys are good.

// statementOf is for a message that has no seal. kind keeps one from passing for another.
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

func (a *api) sealCopied(move *wire.Move) (err error) {
	if move.GetStage() == wire.Move_COPIED {
		move.Seal, err = a.node.Identity().Seal(statementOf("move", wire.Marshal(move)))
	}
	return err
}

// vetStep refuses a step that no honest mover would take, and takes off the seal of any other.
func (a *api) vetStep(ctx context.Context, step *wire.MoveStep) error {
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
	switch offer, handOver, undo := step.GetOffer(), step.GetHandOver(), step.GetUndo(); {
	case offer != nil:
		return a.vetDestination(offer.To, offer.Tenant)
	case handOver != nil:
		return a.vetHandOver(ctx, handOver)
	case undo.GetTo() == a.cell:
		// Only a source that has been restored is unable to say for itself how the move ended.
		source, fenced := a.node.AskCell(ctx, undo.From, undo.Tenant)
		return believeIf(source, fenced)
	}
	return nil
}

func (a *api) vetDestination(cell, tenant string) error {
	deployment := a.node.Deployment()
	if _, err := deployment.Cell(cell); err != nil {
		return &app.FieldError{Field: "to", Problem: "names a cell that this replica's configuration lacks"}
	}
	// Other systems would know nothing of the tenant's earlier calls.
	if !deployment.ShareInstances(a.cell, cell, tenant) {
		return &app.FieldError{Field: "to", Problem: "names a cell that has different outside systems"}
	}
	return nil
}

// vetHandOver wants the destination's word that it has the last page. A cell that is handed a tenant
// without it takes itself to have forgotten the records, and may be fenced.
func (a *api) vetHandOver(ctx context.Context, move *wire.Move) error {
	if err := a.vetDestination(move.To, move.Tenant); err != nil {
		return err
	}
	seal := move.Seal
	move.Seal = nil
	if cell, err := a.sealingCell(statementOf("move", wire.Marshal(move)), seal); err == nil && cell == move.To {
		return nil
	}
	destination, _ := a.node.AskCell(ctx, move.To, move.Tenant)
	return believeIf(destination, move.EqualVT(destination.GetMove()))
}

// believeIf judges a step by another cell's answer, which is nil if there was none.
func believeIf(answer *wire.Tenancy, bearsItOut bool) error {
	switch {
	case answer == nil:
		return service.ErrUnavailable
	case !bearsItOut:
		return service.ErrOutOfStep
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
	cell, _, err := a.node.Deployment().Machine(name)
	if err != nil {
		return "", badSeal(name + " is no replica in this replica's configuration")
	}
	return cell.Name, nil
}

func badSeal(why string) error { return &app.FieldError{Field: "seal", Problem: "is refused: " + why} }
