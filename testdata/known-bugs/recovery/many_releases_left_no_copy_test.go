// Copy to: internal/ops/mover

package mover_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAnUnbilledDoseDoesNotEndEarlyThoughAThousandLaterReleasesLeftNoCopy(t *testing.T) {
	d := resumeAfterAMove(t, []string{et.Hospital, "h2"}, "formulary", "cabinet")
	for _, system := range []string{"formulary", "cabinet"} {
		lines := slices.Collect(strings.Lines(d.logs[system]))
		for i := range 1024 {
			d.logs[system] += strings.NewReplacer("behind", fmt.Sprint("later", i), "bob", fmt.Sprint("cy", i)).Replace(lines[len(lines)-1])
		}
	}
	d.wantBobsDoseNotToEndEarly()
}
