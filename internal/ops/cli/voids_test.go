package cli

import (
	"context"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

type threeDoubts struct{ operator.Service }

func (threeDoubts) Doubts(context.Context, string) ([]onceclient.Doubt, error) {
	return []onceclient.Doubt{{Call: "late", IfVoid: engine.TaskFails}, {Call: "logged", IfVoid: engine.TaskFails}, {Call: "bill", IfVoid: engine.SentAgain}}, nil
}

func (threeDoubts) Resolve(context.Context, string, string, onceclient.Resolution) error { return nil }

func TestReconcileNamesTheOrdersThatItsVoidsFail(t *testing.T) {
	var out strings.Builder
	service := (&Program{App: pharmacy.Definition}).reportingVoids(threeDoubts{}, &out)
	doubts, _ := service.Doubts(t.Context(), "")
	for _, doubt := range doubts {
		if err := service.Resolve(t.Context(), "", "", onceclient.Resolution{Call: doubt.Call, Void: doubt.Call != "logged"}); err != nil {
			t.Fatal(err)
		}
	}
	if want := "late was never performed, and nothing is sent: the order fails, and must be placed anew if it is still needed\n"; out.String() != want {
		t.Errorf("it says %q", out.String())
	}
}
