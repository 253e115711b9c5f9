package parking_test

import (
	"slices"
	"strconv"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/wire"
)

func parked(tasks map[string]int) *parking.Queues {
	queues := parking.New(&wire.Parking{}, tabletest.New())
	for tenant, count := range tasks {
		for n := range count {
			queues.Push(queues.Open(tenant), &wire.Task{Tenant: tenant, Id: strconv.Itoa(n)}, &planning.Plan{})
		}
	}
	queues.Review(nil)
	return &queues
}

func TestTenantsTakeTurnsAndEachQueueKeepsItsOrder(t *testing.T) {
	queues := parked(map[string]int{"h1": 3, "h2": 1})
	var resumed []string
	queues.TakeTurns(0, 0, func() bool { return true }, func(queue *wire.ParkedQueue) bool {
		if parking.Owed(queue) == 0 {
			return false
		}
		task, _ := ondisk.Decode(queues.Pop(queue))
		queues.Resume(task.Tenant, task.Id)
		resumed = append(resumed, task.Tenant+"/"+task.Id)
		return true
	})
	if !slices.Equal(resumed, []string{"h2/0", "h1/0", "h1/1", "h1/2"}) || queues.IsParked("h1", "0") {
		t.Errorf("they came as %v, or one still has its id", resumed)
	}
	if queues.Review(nil); len(queues.All()) > 0 || queues.Open("h1").Head < 3 {
		t.Error("an empty queue is kept, or a new one uses a place again")
	}
}

func TestATenantOwesNoMoreThanIsStillFree(t *testing.T) {
	queues, settings := parked(map[string]int{"h1": 5}), &wire.Settings{MaxDeferred: 10, MaxInFlight: 10}
	if !queues.OwesTooMuch("h1", settings) || queues.OwesTooMuch("h2", settings) {
		t.Error("h1 alone should be refused")
	}
}

func TestArrivingTasksAreOwedOnlyOnceTheirOwnMoveIsDone(t *testing.T) {
	queues := parked(map[string]int{"done": 1, "undone": 2})
	queues.Of("done").Arriving, queues.Of("undone").Arriving = 4, 4
	if queues.Inherit(&wire.Home{Tenant: "done", Version: 3}); queues.Owed() != 0 {
		t.Fatalf("%d are owed before the receipt", queues.Owed())
	}
	queues.Inherit(&wire.Home{Tenant: "done", Version: 4})
	if queues.Review(func(string) uint64 { return 0 }); queues.Owed() != 1 || queues.Of("undone").Arriving != 0 {
		t.Errorf("%d are owed, or the undone move still arrives", queues.Owed())
	}
}
