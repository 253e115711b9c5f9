package migrate

import (
	"reflect"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestAConvertedEpochKeepsItsVotes(t *testing.T) {
	want := []*batch.Vote{
		{Call: "plain", Request: make([]byte, 300)},
		{Call: "question", Apart: true},
		{Call: "staked", Request: []byte("{}"), DeadlineMs: 1_800_000_000_000},
		{Call: "beside", Request: []byte("{}"), StaleMs: 1_800_000_030_000},
	}
	d := &disk{state: &message{}}
	epoch := d.state.addChild(8)
	epoch.setUint(8, 41)
	for _, vote := range want {
		old := epoch.addChild(9)
		old.setBytes(1, []byte(vote.Call))
		old.setBytes(2, vote.Request)
		if vote.Apart {
			old.setUint(3, 1)
		}
		old.setUint(4, uint64(vote.DeadlineMs))
		old.setUint(5, uint64(vote.StaleMs))
	}
	if err := packVotes(d); err != nil {
		t.Fatal(err)
	}
	encoded, err := d.state.encode()
	var state wire.EngineState
	if err != nil || state.UnmarshalVT(encoded) != nil {
		t.Fatalf("the state can't be read: %v", err)
	}
	if got := state.Epochs[0]; got.Forwarded != 41 || !reflect.DeepEqual(got.Stream(), want) || len(got.ProtoReflect().GetUnknown()) > 0 {
		t.Errorf("the epoch is %v", got)
	}
}
