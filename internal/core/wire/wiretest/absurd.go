// Package wiretest makes messages for tests.
package wiretest

import (
	"math"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// extremes are where arithmetic goes wrong.
var extremes = []uint64{0, 1, 2, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64 - 1, math.MaxUint64}

// Absurd fills a message with values that decode and make no sense. Its strings
// are mostly the given words, so that it can get past a check of a name.
func Absurd[M proto.Message](random *rand.Rand, message M, words ...string) M {
	filler{random, append([]string{"", ":::::"}, append(words, words...)...)}.fill(message.ProtoReflect(), 0)
	return message
}

type filler struct {
	*rand.Rand
	words []string
}

func (f filler) fill(message protoreflect.Message, depth int) {
	const maxDepth = 5
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case depth == maxDepth || f.IntN(3) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range f.IntN(3) {
				list.Append(f.value(field, list.NewElement(), depth))
			}
		default:
			message.Set(field, f.value(field, message.NewField(field), depth))
		}
	}
	if section, is := message.Interface().(*wire.Section); is && f.IntN(4) > 0 {
		f.pack(section)
	}
	if stream, is := message.Interface().(*wire.Stream); is && f.IntN(4) > 0 {
		votes := make([]*batch.Vote, f.items())
		for i := range votes {
			votes[i] = &batch.Vote{Call: f.word(), Request: []byte(f.word()), DeadlineMs: int64(f.extreme()), StaleMs: int64(f.extreme())}
		}
		stream.Votes = batch.PackVotes(votes...)
	}
}

// pack gives a section items that can be read, since random bytes would seldom get any further.
func (f filler) pack(section *wire.Section) {
	var b wire.Batch
	ofCommands := f.IntN(8) > 0
	for range f.items() {
		if command := new(wire.Command); ofCommands {
			f.fill(command.ProtoReflect(), 1)
			b.Add(command)
		} else {
			b.AddReply(batch.Reply{Call: batch.NameCall(f.extreme(), f.extreme(), f.extreme(), f.word()), Body: []byte(f.word())})
		}
	}
	packed := b.Take()[0]
	section.Kind, section.Items = packed.Kind, packed.Items
}

func (f filler) items() int { return 1 + f.IntN(3) }

func (f filler) extreme() uint64 { return extremes[f.IntN(len(extremes))] }

func (f filler) word() string { return f.words[f.IntN(len(f.words))] }

func (f filler) value(field protoreflect.FieldDescriptor, blank protoreflect.Value, depth int) protoreflect.Value {
	number, word := f.extreme(), f.word()
	switch blank.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(f.IntN(2) == 0)
	case int64:
		return protoreflect.ValueOf(int64(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case string:
		return protoreflect.ValueOf(word)
	case []byte:
		return protoreflect.ValueOf([]byte(word))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(f.IntN(field.Enum().Values().Len() + 1)))
	case protoreflect.Message:
		f.fill(blank.Message(), depth+1)
	}
	return blank
}
