package record

import (
	"math/rand/v2"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/wiretest"
)

func TestADecoderKeepsNothingOfTheRecordBefore(t *testing.T) {
	var decoder Decoder
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		task := wiretest.Absurd(random, &wire.Task{}, "a", "word")
		for range random.IntN(7) {
			task.Calls = append(task.Calls, wiretest.Absurd(random, &wire.Call{}, "a", "word"))
		}
		task.Id, task.CallNames = "o1", strings.TrimSpace(strings.Repeat("call ", len(task.Calls)))
		encoded := wire.Marshal(task)
		if got, err := decoder.Decode(nil, encoded); err != nil || string(wire.Marshal(&got.Task)) != string(encoded) {
			t.Fatalf("%v became %v, %v", task, got, err)
		}
	}
}
