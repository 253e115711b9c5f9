package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/tenants"
	"larchfield.example/unidose/internal/core/engine/text"
	"larchfield.example/unidose/internal/core/wire"
)

func TestATaskHasNoPointersAndFillsWholeCacheLines(t *testing.T) {
	var visit func(path string, of reflect.Type)
	visit = func(path string, of reflect.Type) {
		switch kind := of.Kind(); {
		case kind == reflect.Struct:
			for field := range of.Fields() {
				visit(path+"."+field.Name, field.Type)
			}
		case kind == reflect.Array:
			visit(path, of.Elem())
		case kind > reflect.Uint64:
			t.Errorf("%s is a %s, which the garbage collector would follow: put it in a rareTask", path, kind)
		}
	}
	visit("taskState", reflect.TypeFor[taskState]())
	if size := reflect.TypeFor[taskState]().Size(); size%64 != 0 {
		t.Errorf("a task takes %d bytes: change text.BoxBytes", size)
	}
}

// fillAtRandom sets about that share of a message's fields, whatever they are.
func fillAtRandom(random *rand.Rand, message protoreflect.Message, share float64) {
	value := func(field protoreflect.FieldDescriptor, blank protoreflect.Value) protoreflect.Value {
		number := random.Uint64() >> random.IntN(64)
		text := strings.Repeat(fmt.Sprint(number), random.IntN(3)*random.IntN(12))
		switch field.Kind() {
		case protoreflect.MessageKind:
			fillAtRandom(random, blank.Message(), share)
			return blank
		case protoreflect.StringKind:
			return protoreflect.ValueOf(text)
		case protoreflect.BytesKind:
			return protoreflect.ValueOf([]byte(text))
		case protoreflect.BoolKind:
			return protoreflect.ValueOf(true)
		}
		if random.IntN(2) == 0 {
			number = -number
		}
		return protoreflect.ValueOf(reflect.ValueOf(number).Convert(reflect.TypeOf(blank.Interface())).Interface())
	}
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case random.Float64() > share:
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() < 2; {
				list.Append(value(field, list.NewElement()))
			}
		default:
			message.Set(field, value(field, message.NewField(field)))
		}
	}
}

// randomTask has any values, but for the few that always go together.
func randomTask(random *rand.Rand, calls int) *wire.Task {
	task, share := &wire.Task{}, random.Float64()*random.Float64()*1.2
	fillAtRandom(random, task.ProtoReflect(), share)
	task.Calls, task.ReadMarks = nil, nil
	for range task.Reads {
		task.ReadMarks = append(task.ReadMarks, random.Uint32())
	}
	for _, round := range []*wire.Round{task.PlacedRound, task.UnplacedRound} {
		if round != nil {
			round.Number |= 1
		}
	}
	for range calls {
		call := &wire.Call{}
		fillAtRandom(random, call.ProtoReflect(), share)
		if call.Stage = wire.Call_ANSWERED; call.Binding != nil {
			call.Stage, call.Shim, call.Settlers = wire.Call_BOUND, "", nil
		}
		task.Calls = append(task.Calls, call)
	}
	return task
}

func TestATaskKeepsEveryFieldOfItsSavedForm(t *testing.T) {
	const calls = usualCalls + 2
	e := &Engine{
		table: &table.Table{}, pool: instances.New(&wire.EngineState{}, nil, nil, nil), tasks: newFlight(calls), names: text.NewNames(),
		calls: make([]declaredCall, calls), callNames: "a b c d e f",
	}
	e.tenants = tenants.New(&e.pool, e.isNative)
	for i := range e.calls {
		e.calls[i].index = i
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		want := randomTask(random, calls)
		want.CallNames = e.callNames
		task := e.layOut(proto.CloneOf(want))
		if !bytes.Equal(task.encoded(), wire.Marshal(want)) {
			t.Fatalf("the task\n%v\nis saved as\n%v", want, task.saved())
		}
		e.tasks.removed = append(e.tasks.removed, task.slot) // The next gets its memory.
		e.tasks.freeRemoved()
	}
}
