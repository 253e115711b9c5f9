package shimd

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
)

func TestAShimRefusesALimitOfFilesThatDeadSocketsCouldUseUp(t *testing.T) {
	for _, c := range []struct {
		sockets int
		limit   uint64
		need    string
	}{{0, 1024, ""}, {4, 1024, ""}, {512, 1024, "3216"}, {512, 4096, ""}, {1024, 4096, ""}} {
		err := duty{instances: []*instance{{Instance: shim.Instance{Sockets: c.sockets}}}}.checkFileLimit("shim-cabinet", c.limit)
		if (err != nil) != (c.need != "") || err != nil && !strings.Contains(err.Error(), c.need) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
