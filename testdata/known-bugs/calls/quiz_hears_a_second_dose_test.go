// Copy to: internal/lab/sim

package sim

import (
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
)

func TestASecondDoseThatOnlyAQuizHearsOfIsAnIncident(t *testing.T) {
	if err := Run(pharmacysim.Workload, 236676978326316, nil).Err; err != nil {
		t.Error(err)
	}
}
