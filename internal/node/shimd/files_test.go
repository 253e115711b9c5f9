package shimd

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

func TestAShimRefusesALimitOfFilesThatDeadSocketsCouldUseUp(t *testing.T) {
	for _, c := range []struct {
		sockets int
		limit   uint64
		need    string
	}{{0, 1024, ""}, {4, 1024, ""}, {512, 1024, "3198"}, {512, 4096, ""}, {1024, 4096, ""}} {
		err := checkFileLimit(&config.System{Name: "cabinet", Sockets: c.sockets}, nil, c.limit)
		if (err != nil) != (c.need != "") || err != nil && !strings.Contains(err.Error(), c.need) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
