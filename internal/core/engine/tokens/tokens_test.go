package tokens_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/engine/tokens"
	"larchfield.example/unidose/internal/core/wire"
)

func TestARevocationIsStoredAndNoLaterListUndoesIt(t *testing.T) {
	tb, list := tabletest.New(), tokens.List{}
	for _, revoked := range []*wire.Signoff{nil, {AtMs: 5}, nil} {
		if err := list.Merge(tb, &wire.Tokens{Tokens: []*wire.Token{{Name: "ward", Sha256: []byte{1}, Revoked: revoked}}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := list.Merge(tb, &wire.Tokens{Tokens: []*wire.Token{{Name: "ward", Sha256: []byte{2}}}}); err == nil {
		t.Error("another token has taken its name")
	}
	var loaded tokens.List
	if err := loaded.Load(tb); err != nil || !loaded.Ended("ward", 10) || loaded.Ended("unknown", 10) {
		t.Errorf("the stored list is %v (%v)", loaded.All(), err)
	}
}
