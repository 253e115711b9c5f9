package oracle

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/lab/sim"
)

const aboutFailure = "failure"

// A witness writes down the facts of one log.
type witness struct {
	rules      engine.Rules
	disk       sim.Disk
	engine     *engine.Engine
	log, entry int
	facts      []Fact
	// noted has the latest value of each fact that is told only when it changes.
	noted map[string][]byte
	// voted is by the instance's label.
	voted map[string]voteName
	// lastSlot, lastAct and lastEvent are how far searches have got.
	lastSlot, lastAct, lastEvent uint64
	// named has every task that the engine has spoken of, in that order.
	named   []namedTask
	isNamed map[[2]string]bool
	tenants []string
}

type voteName struct{ nonce, number uint64 }

type namedTask struct {
	tenant, id, subject string
	claims              []engine.Claim
}

func newWitness(rules engine.Rules, disk sim.Disk, log int) witness {
	return witness{rules: rules, disk: disk, log: log, noted: map[string][]byte{}, voted: map[string]voteName{}, isNamed: map[[2]string]bool{}}
}

// A value is that of a Fact.
type value struct {
	kind  string
	bytes []byte
}

func textf(format string, args ...any) value { return value{"", fmt.Appendf(nil, format, args...)} }

type wireMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func message(m wireMessage) value { return value{string(proto.MessageName(m)), wire.Marshal(m)} }

// decoded is the same for all encodings of one message.
func decoded(into wireMessage, encoded []byte) value {
	must(into.UnmarshalVT(encoded))
	return message(into)
}

// record decodes a task, and remembers to ask after it.
func (w *witness) record(encoded []byte) value {
	task := &wire.Task{}
	shown := decoded(task, encoded)
	if name := [2]string{task.Tenant, task.Id}; task.Id != "" && !w.isNamed[name] {
		program, _ := w.rules.Start(task.Request)
		plan := program.Plan()
		w.isNamed[name], w.named = true, append(w.named, namedTask{task.Tenant, task.Id, plan.Subject, plan.Claims})
		if !slices.Contains(w.tenants, task.Tenant) {
			w.tenants = append(w.tenants, task.Tenant)
		}
	}
	return shown
}

func (w *witness) say(about string, v value) {
	w.facts = append(w.facts, Fact{w.log, w.entry, about, v.kind, v.bytes})
}

func (w *witness) note(about string, v value) {
	if !bytes.Equal(w.noted[about], v.bytes) {
		w.noted[about] = v.bytes
		w.say(about, v)
	}
}

func (w *witness) takeReceipt(receipt engine.Receipt) {
	record := receipt.Record
	receipt.Record = nil
	w.say("receipt", textf("%+v at position %d", receipt, w.engine.LastPosition()))
	if record != nil {
		w.say("its record", w.record(record))
	}
}

// glance tells what a replica takes from its engine after every job.
func (w *witness) glance() {
	e := w.engine
	w.note("time", textf("%d ms, %d ticks of %d", e.NowMS(), e.Ticks(), e.AllTicks()))
	w.note("numbers", textf("admission %d, position %d, slot %d, incarnation %d", e.LastAdmission(), e.LastPosition(), e.LastSlot(), e.Incarnation()))
	w.note("counts", textf("%d in flight, %d in doubt, %d parked, %d incidents", e.InFlight(), e.InDoubt(), e.Parked(), e.OpenIncidents()))
	w.note("halt", textf("%s", e.Halt()))
	w.note("fence", message(e.Fence()))
	var news []string
	for instance := range e.Instances().TakeNews {
		news = append(news, instance.Label())
	}
	if slices.Sort(news); len(news) > 0 {
		w.say("news", textf("%s", news))
	}
	for instance := range e.Instances().All() {
		w.takeVotes(instance)
	}
}

func (w *witness) takeVotes(instance engine.Instance) {
	label, nonce := instance.Label(), instance.Epoch().GetNonce()
	told := w.voted[label]
	if told.nonce != nonce {
		told.number = 0
		w.note("epoch of "+label, message(instance.Epoch()))
	}
	packed, last := instance.VotesAfter(told.number)
	w.voted[label] = voteName{nonce, last}
	votes := batch.UnpackVotes(packed)
	for i, vote := range votes {
		w.say("vote", textf("%s %d %q", label, last-uint64(len(votes)-1-i), batch.PackVotes(vote)))
	}
}
