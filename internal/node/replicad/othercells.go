package replicad

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/sleep"
)

// Other cells have no link to this one, so at a roll call each replica asks them, and testifies for
// them. See engine/homes/dispute.go. One that is silent is asked on, after the cell has begun to serve.

// The gap between two questions to a cell grows, as a roll call is short and an outage may be long.
const firstQuestionGap, maxQuestionGap = 100 * time.Millisecond, time.Second

// noteRollCall runs on the loop, with the engine.
func (n *Node) noteRollCall() {
	if id := n.core.Engine().Summons(engine.OtherCells); id != 0 && id != n.summons {
		select {
		case n.rollCalls <- id:
			n.summons = id
		default: // It is tried again after the next job.
		}
	}
}

func (n *Node) answerRollCalls() {
	ctx, stopAsking := context.WithCancel(n.ctx)
	go n.resumeAsking(ctx)
	for {
		select {
		case <-n.ctx.Done():
			stopAsking()
			return
		case id := <-n.rollCalls:
			stopAsking()
			ctx, cancel := context.WithCancel(n.ctx)
			stopAsking = cancel
			go n.answerRollCall(ctx, id)
		}
	}
}

// resumeAsking is for a process that starts. The one before it may still have been asking a silent
// cell, and a rolling restart calls no roll.
func (n *Node) resumeAsking(ctx context.Context) {
	var heeds bool
	repeat(ctx, func() bool {
		answer := n.Do(ctx, &replica.Request{Tenant: arrivalsShare, EvenHalted: true, Read: func(e *engine.Engine, _ uint64) bool {
			heeds = e.HeedsOtherCells()
			return true
		}}, arrivalsGap)
		return !answer.Unavailable && answer.Refusal == engine.Accepted
	})
	if ctx.Err() == nil && heeds {
		n.askOtherCells(ctx)
	}
}

func (n *Node) answerRollCall(ctx context.Context, id uint64) {
	n.askOtherCells(ctx)
	repeat(ctx, func() bool { return n.testify(ctx, &wire.Testimony{Witness: engine.OtherCells, RollCall: id}) })
}

func (n *Node) askOtherCells(ctx context.Context) {
	var asking sync.WaitGroup
	deployment := n.Deployment()
	for _, other := range deployment.CellNames() {
		if other != n.cell.Name && deployment.MayExchange(n.cell.Name, other) {
			asking.Go(func() { repeat(ctx, func() bool { return n.compareHomes(ctx, other) }) })
		}
	}
	asking.Wait()
}

func repeat(ctx context.Context, try func() (done bool)) {
	for gap := firstQuestionGap; ctx.Err() == nil && !try(); gap = min(gap+gap/4, maxQuestionGap) {
		sleep.For(ctx, gap)
	}
}

// compareHomes reports whether the two cells agree, or this one has been fenced because they don't.
// It is this one that stops, whichever has forgotten, since the other may have served meanwhile.
func (n *Node) compareHomes(ctx context.Context, other string) (done bool) {
	before, _ := n.readTenancies("")
	if before == nil {
		return false
	}
	theirs := n.askCell(ctx, other, "")
	if theirs == nil {
		_, err := n.Deployment().Cell(other)
		return err != nil // It is gone for good.
	}
	after, fenced := n.readTenancies("")
	if after == nil {
		return false
	}
	home := cmp.Or(homes.Forgotten(theirs, before), homes.Forgotten(after, theirs))
	switch {
	case home == nil:
		return true
	case fenced, theirs.Fenced, theirs.HearingShims:
		return false // A cell that was restored learns of the move as its fence is lifted.
	}
	return n.testify(ctx, &wire.Testimony{Witness: fmt.Sprintf("where cell %s has %s", other, home.Tenant), Disputed: true})
}

func (n *Node) testify(ctx context.Context, testimony *wire.Testimony) (taken bool) {
	testimony.Point = &wire.Point{Cell: n.cell.Name}
	answer := n.Do(ctx, &replica.Request{Tenant: arrivalsShare, Command: &wire.Command{Kind: &wire.Command_Testimony{Testimony: testimony}}}, arrivalsGap)
	return !answer.Unavailable && answer.Refusal == engine.Accepted
}
