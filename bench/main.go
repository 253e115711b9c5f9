// Command bench measures the same order on Restate, with the driver, stand-ins and
// trace of `unidose-lab bench`. Start it with ./run.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"larchfield.example/unidose/internal/lab/bench"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	var err error
	if len(os.Args) == 4 && os.Args[1] == serviceCommand {
		err = serve(os.Args[2], os.Args[3])
	} else {
		err = measure(ctx)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func measure(ctx context.Context) error {
	options := bench.Options{Log: os.Stderr}
	var setup setup
	flag.StringVar(&setup.server, "server", "", "the restate-server executable")
	flag.StringVar(&options.Self, "unidose", "", "the unidose executable, for the stand-ins")
	flag.IntVar(&setup.partitions, "partitions", 10, "Restate's partitions")
	// One share of the machine is left for the handlers, the stand-ins and the driver.
	flag.IntVar(&setup.cores, "cores", min(5, runtime.NumCPU()/(nodeCount+1)), "pin each node to this many cores of its own; 0 pins none")
	// --kill shows what a node's death costs Restate, which is no gain. It is zero because it is a fault.
	// Set it to compare with the row kill-leader, as journal/earlier-benchmarks.md did.
	flag.IntVar(&setup.kill, "kill", 0, "kill this `NODE`, 1 to 5, a third of the way in")
	flag.Float64Var(&options.Rate, "rate", 1000, "new orders a second")
	flag.DurationVar(&options.Duration, "duration", 30*time.Second, "how long to measure for")
	flag.DurationVar(&options.WarmUp, "warm-up", 10*time.Second, "how long to play before measuring")
	flag.Uint64Var(&options.Seed, "seed", 0, "play the trace that unidose-lab bench plays with this seed (default: a fresh one)")
	flag.StringVar(&options.Dir, "dir", os.TempDir(), "make the deployment in `DIR`, which should be on a real disk")
	// --keep leaves a good run's logs and data to be read. No gain was measured, and no journal entry
	// covers it or says why it is off. Turn it on to look into a figure.
	flag.BoolVar(&options.Keep, "keep", false, "keep the deployment, as is always done after an error")
	plot := flag.String("plot", "", "draw the added wait by the second in `FILE`.svg")
	asJSON := flag.Bool("json", false, "print the result as JSON")
	flag.Parse()
	if setup.kill < 0 || setup.kill > nodeCount {
		return fmt.Errorf("--kill must be from 1 to %d", nodeCount)
	}
	if most := runtime.NumCPU() / nodeCount; setup.cores < 0 || setup.cores > most {
		return fmt.Errorf("--cores must be from 0 to %d on this machine", most)
	}
	options.Binary = options.Self

	name := "restate"
	if setup.kill > 0 {
		name = "restate-kill"
	}
	result, err := bench.RunRival(ctx, name, setup.start, options)
	if err != nil {
		return err
	}
	result.Binary = setup.server
	if *asJSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		_, err = fmt.Printf("%v\n%s\n", result, result.Summary())
	}
	if err == nil && *plot != "" {
		err = os.WriteFile(*plot, bench.Plot([]*bench.Result{result}), 0o644)
	}
	return err
}
