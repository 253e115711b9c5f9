package oncetest

import (
	"cmp"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/serialchaos"
	"larchfield.example/unidose/once"
)

var faultsFlag = flag.Int("once.faults", 0, "how many faults oncetest.Chaos inflicts")

// ChaosOptions describes a run of [Chaos]. Every field has a default.
type ChaosOptions struct {
	// Main is the package of the application's executable. The default is the test's own.
	Main string
	// Seed fixes the requests and the faults that are drawn, but not how the processes are
	// scheduled, so a run does not replay exactly. The default is 1, and -once.seed overrules it.
	Seed uint64
	// Faults is 20 by default, and -once.faults overrules it. They begin about 600 ms apart.
	Faults int
	// Rate is new requests a second. The default is 100.
	Rate float64
	// Cells is 1 by default. With more, tenants are moved between them too.
	Cells int
	// Ordered and Settle are the abilities of the outside systems. Without Settle, Chaos
	// plays the operator, and reconciles the calls in doubt from the action logs. With it,
	// no doubt may outlive a healing by 5 s, which a busy machine can fail.
	//
	// In runs of 100 faults, 325 tasks failed and 559 calls were reconciled with neither, and none
	// with both, though that run had a second cell (journal/any-application.md). The journal does not
	// say why they are off. Turn on those that your real systems have.
	Ordered, Settle bool
}

// Chaos builds the application's executable, and runs a deployment of real processes on
// this machine, with the App's stand-ins. While requests flow it kills, pauses and stops
// nodes, cuts the network, damages disks and loses replies. It needs no root.
//
// The test fails unless the cells serve after every healing, every task ends and can be
// read back, and all that the clients and the stand-ins saw matches a serial run, as
// for [Run]. A run with the defaults takes about 20 seconds, so go test -short skips it.
func Chaos[R any](t testing.TB, app *once.App[R], generate func(Draw) R, o ChaosOptions) {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a whole deployment")
	}
	binary := filepath.Join(t.TempDir(), app.Name)
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, cmp.Or(o.Main, ".")).CombinedOutput(); err != nil {
		t.Fatalf("building the application: %v\n%s", err, output)
	}
	// This is not the test's own folder, because a run that fails must leave its evidence.
	dir, err := os.MkdirTemp("", app.Name+"-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	options := chaos.Options{
		Binary: binary, Dir: dir, Log: t.Output(),
		Seed: cmp.Or(*seedFlag, o.Seed, 1), Faults: cmp.Or(*faultsFlag, o.Faults, 20), Round: 25, Gap: 600 * time.Millisecond,
		Rate: cmp.Or(o.Rate, 100), Cells: cmp.Or(o.Cells, 1), Ordered: o.Ordered, Settle: o.Settle,
	}
	draw := func(random *rand.Rand, now time.Time, tenant, id string) (json.RawMessage, error) {
		return json.Marshal(new(generate(Draw{Rand: random, Now: now, Tenant: tenant, ID: id})))
	}
	report, err := serialchaos.Run(t.Context(), app.Definition(), draw, options)
	if t.Logf("\n%v", report); err != nil {
		t.Fatalf("%v\nThat was seed %d. The nodes' logs and the action logs are in %s", err, options.Seed, dir)
	}
	if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}
