package backup

import (
	"errors"
	"net"
	"net/http/httptest"
	"os"
	"testing"

	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestAHostDoesNotTakeACellForLostBecauseItsOtherHostsAreSilent(t *testing.T) {
	t.Parallel()
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{Cells: 2})
	if err != nil {
		t.Fatal(err)
	}
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	hangsUp := httptest.NewServer(nil) // It speaks no TLS.
	defer hangsUp.Close()
	for _, cell := range d.Cells {
		for i := range cell.Replicas {
			cell.Replicas[i].API = hangsUp.Listener.Addr().String()
		}
	}
	for i := range 3 {
		member := &d.Cells[0].Replicas[i]
		member.Host, member.API = "elsewhere", silent.Addr().String()
		if err := os.Remove(keys.NodeFile(d.Dir, member.Name)); err != nil {
			t.Fatal(err)
		}
	}
	restore := Restore{Deployment: d, Say: t.Logf}
	if lost, err := restore.lostCells(t.Context(), nil); !errors.Is(err, ErrOutOfReach) {
		t.Errorf("it would restore %d cells (%v)", len(lost), err)
	}
	restore.Cell = "a"
	if lost, err := restore.lostCells(t.Context(), nil); len(lost) != 1 {
		t.Errorf("with the cell named, it would restore %d (%v)", len(lost), err)
	}
}
