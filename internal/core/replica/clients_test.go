package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestEveryRequestIsDequeuedOnceWhetherItIsAppliedOrAbandoned(t *testing.T) {
	c := newCell(t)
	submit := func() {
		c.replicas[1].Submit(&replica.Request{Read: func(*engine.Engine, uint64) bool { return true }})
	}
	submit()
	c.run(100 * time.Millisecond)
	for id := 2; id <= replica.Size; id++ {
		c.stopped[id] = errors.New("cut off")
	}
	submit()
	c.run(20 * time.Second)
	submit() // It no longer serves.
	if c.step(1); c.dequeued != 3 {
		t.Errorf("%d of 3 were dequeued", c.dequeued)
	}
}

func TestAFullCellRefusesANewOrderAloneButTakesAResendAndAnotherHospitals(t *testing.T) {
	c := newCell(t)
	r, orderedAt := c.replicas[1], time.Unix(1_800_000_000, 0).Add(c.now/2).Format(time.RFC3339Nano)
	place := func(hospital string, number int) *replica.Request {
		id := fmt.Sprint("o", number)
		admit, err := pharmacytest.Admit(pharmacy.Order{Hospital: hospital, OrderID: id, Patient: id, Cabinet: id, Drug: "d", Quantity: 1, OrderedAt: orderedAt})
		if err != nil {
			t.Fatal(err)
		}
		request := replica.TaskRequest(admit)
		r.Submit(request)
		return request
	}
	const share = 50 // There are no shims, so these stay in flight.
	for number := range share {
		place("h1", number)
	}
	c.run(100 * time.Millisecond)
	if got := r.Engine().InFlight(); got != share {
		t.Fatalf("%d orders are in flight", got)
	}

	place("h1", 0)
	place("h2", 0)
	excess := place("h1", share)
	if answers := r.Flush().Answers; len(answers) != 1 || answers[0].Request != excess || answers[0].Refusal != engine.Overloaded || answers[0].Why != engine.CauseCell {
		t.Errorf("without asking its peers, it answered %+v", answers)
	}
}

func TestOneReaderCannotTakeEveryPlaceAmongTheReadsThatWait(t *testing.T) {
	c := newCell(t)
	tries := map[string]int{}
	wait := func(reader string) {
		c.replicas[1].Submit(&replica.Request{Reader: reader, Tenant: reader, Read: func(*engine.Engine, uint64) bool {
			tries[reader]++
			return false
		}})
	}
	for range 2048 {
		wait("loud")
	}
	c.run(100 * time.Millisecond)
	wait("quiet")
	c.run(500 * time.Millisecond)
	if tries["quiet"] < 2 {
		t.Errorf("the other reader's read was tried %d times, and not kept waiting", tries["quiet"])
	}
}

// Its position is from before the replay, so it would leave out the doses that were brought back.
func TestAReadThatAFenceIsLiftedBehindIsNotAnsweredAtItsOldPosition(t *testing.T) {
	for name, readAt := range map[string]int{"before the fence": 0, "in the replay": 1, "after the fence": 2} {
		c := newCell(t)
		run := &wire.Replay{Run: 7}
		read := &replica.Request{Read: func(e *engine.Engine, position uint64) bool {
			if position != e.LastPosition() {
				t.Errorf("a read %s stood at %d of %d", name, position, e.LastPosition())
			}
			return true
		}}
		for _, request := range slices.Insert([]*replica.Request{
			{Command: &wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run}}}},
			{Command: &wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 8, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{LostAtMs: 1, Replay: run}}}}}},
		}, readAt, read) {
			c.replicas[1].Submit(request)
		}
		var answers []replica.Answer
		for range 10 {
			answers = append(answers, c.step(1)...)
			for id := uint64(2); id <= replica.Size; id++ {
				c.step(id)
			}
		}
		i := slices.IndexFunc(answers, func(answer replica.Answer) bool { return answer.Request == read })
		if i < 0 || answers[i].Unavailable != (readAt < 2) || c.replicas[1].Engine().LastPosition() == 0 {
			t.Errorf("with a read %s, the answers were %+v", name, answers)
		}
	}
}

func TestAnOrderThatWaitsThroughAReplayIsNotToldOfAnotherOrderUnderItsID(t *testing.T) {
	c := newCell(t)
	r, now := c.replicas[1], time.Unix(1_800_000_000, 0).Add(c.now/2)
	admit, err := pharmacytest.Admit(pharmacy.Order{Hospital: "h", OrderID: "o", Patient: "bob", Cabinet: "c", Drug: "d", Quantity: 1, OrderedAt: now.Format(time.RFC3339Nano)})
	if err != nil {
		t.Fatal(err)
	}
	commit := func(command *wire.Command) {
		r.Submit(&replica.Request{Tenant: "h", Command: command})
		c.run(100 * time.Millisecond)
	}
	waiting := replica.TaskRequest(admit) // There are no shims, so it stays in flight.
	r.Submit(waiting)
	c.run(100 * time.Millisecond)
	commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Disputed: true, Point: &wire.Point{Cell: "a"}}}})
	annsDose := &wire.Trace{Attempts: []*wire.Evidence{
		{Call: "a:5:h:o:formulary:1", Request: []byte(`{"drug":"d"}`), Replies: [][]byte{[]byte(enginetest.Free)}, AtUs: now.UnixMicro()},
		{
			Call: "a:5:h:o:cabinet:1", Replies: [][]byte{[]byte(enginetest.Released)}, AtUs: now.UnixMicro(),
			Request: []byte(`{"hospital":"h","order_id":"o","patient":"ann","cabinet":"c","drug":"d","quantity":4}`),
		},
	}}
	run := &wire.Replay{Run: 7}
	commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run}}})
	commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: run, Traces: []*wire.Trace{annsDose}}}})
	commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 8, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{LostAtMs: 1, Replay: &wire.Replay{Run: 7, Pages: 1}}}}}})
	if record := r.Engine().Record("h", "o"); r.Engine().Halt() != "" || !bytes.Contains(record, []byte("ann")) {
		t.Fatalf("the halt is %q, and the record %q", r.Engine().Halt(), record)
	}
	r.Hurry(waiting)
	if answers := c.step(1); len(answers) != 1 || !answers[0].Unavailable {
		t.Errorf("it was answered with %+v", answers)
	}
}

func TestEachTaskOfABatchIsAnsweredAndDequeuedOnce(t *testing.T) {
	c := newCell(t)
	r, orderedAt := c.replicas[1], time.Unix(1_800_000_000, 0).Add(c.now/2).Format(time.RFC3339Nano)
	requestOf := func(idsAndPatients ...string) *replica.Request {
		var run batch.Run
		for pair := range slices.Chunk(idsAndPatients, 2) {
			admit, _ := pharmacytest.Admit(pharmacy.Order{Hospital: "h", OrderID: pair[0], Patient: pair[1], Cabinet: "c", Drug: "d", Quantity: 1, OrderedAt: orderedAt})
			run.Add(admit.Tenant, admit.Id, admit.Request)
		}
		return replica.TasksRequest(run)
	}
	first := requestOf("o1", "ann", "o2", "bob", "o1", "ann", "o3", "cat", "o1", "ann")
	second := requestOf("o3", "cat", "o1", "ann")
	first.Withdraw(1)
	r.Submit(first)
	r.Submit(second)
	c.run(100 * time.Millisecond) // There are no shims, so they stay in flight.
	hurry := func(request *replica.Request) (got string) {
		r.Hurry(request)
		r.Cancel(request)
		for _, answer := range c.step(1) {
			var task wire.Task
			if err := task.UnmarshalVT(answer.Record); err != nil || answer.Request != request {
				t.Fatalf("got %+v", answer)
			}
			got += fmt.Sprintf("%d:%s:%t ", answer.Index, task.Id, answer.Created)
		}
		return got
	}
	if got := hurry(first) + hurry(second); got != "0:o1:true 2:o1:false 3:o3:true 4:o1:false 0:o3:false 1:o1:false " {
		t.Errorf("the answers are %s", got)
	}
	if c.dequeued != 6 || r.Engine().InFlight() != 2 {
		t.Errorf("%d were dequeued, and %d are in flight", c.dequeued, r.Engine().InFlight())
	}
}

func TestOnlyTheRequestThatAdmitsATaskIsToldSoAndThenOfItsEnd(t *testing.T) {
	c := newCell(t)
	r, orderedAt := c.replicas[1], time.Unix(1_800_000_000, 0).Add(c.now/2).Format(time.RFC3339Nano)
	admit, err := pharmacytest.Admit(pharmacy.Order{Hospital: "h1", OrderID: "o1", Patient: "p", Cabinet: "c", Drug: "d", Quantity: 1, OrderedAt: orderedAt})
	if err != nil {
		t.Fatal(err)
	}
	first, resend := replica.TaskRequest(admit), replica.TaskRequest(admit)
	want := func(request *replica.Request, interim bool) {
		t.Helper()
		r.Hurry(request)
		var answers []replica.Answer
		for range 100 {
			c.now += time.Millisecond
			for id := uint64(1); id <= replica.Size; id++ {
				answers = append(answers, c.step(id)...)
			}
		}
		if len(answers) != 1 || answers[0].Request != request || answers[0].Interim != interim || answers[0].Unavailable || (answers[0].Record == nil) != interim {
			t.Fatalf("it answered %+v", answers)
		}
	}
	first.Sequel, resend.Sequel = &replica.Sequel{}, &replica.Sequel{}
	r.Submit(first)
	want(first, true)
	r.Submit(resend)
	want(resend, false)
	want(first, false)
}
