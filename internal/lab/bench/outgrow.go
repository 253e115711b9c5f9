package bench

import (
	"bytes"
	"context"
	"os/exec"
	"time"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// The hospital with the number bigHospital sends bigRate orders a second.
	bigHospital, bigRate = 999_999, 90_000
	outgrown             = "big"
)

// outgrow sends that hospital's orders, from a client of its own.
func (r *run) outgrow(ctx context.Context, _ []config.Node) (err error) {
	traffic, player := load.FreshTraffic(), r.newPlayer()
	traffic.Seed, traffic.IDPrefix, traffic.Skew = r.Seed, outgrown, r.Skew
	traffic.FirstHospital, traffic.Hospitals, traffic.Rate, traffic.Duration = bigHospital, 1, bigRate, r.Duration
	if player.Client, err = load.Connect(r.deployment, r.Connections); err != nil {
		return err
	}
	defer player.Client.Close()
	player.OnRefusal = load.Drop
	named := make(chan int)
	go func() { named <- r.timesNamed(ctx) }()
	_, err = player.Play(context.WithoutCancel(ctx), traffic.Events()) // Its last orders end after the fault.
	r.figures = append(r.figures, atLeast("times that status named it", <-named, 1))
	return err
}

// timesNamed runs the command status each second, until ctx ends.
func (r *run) timesNamed(ctx context.Context) (times int) {
	for sleep.For(ctx, time.Second) {
		output, _ := exec.CommandContext(ctx, r.Binary, "status", r.deployment.Dir).Output() // It may find other trouble too.
		if bytes.Contains(output, []byte(load.HospitalName(bigHospital))) {
			times++
		}
	}
	return times
}

func judgeOutgrown(r *run, result *Result) error {
	if err := r.addGroup(result, "of the big hospital", r.histories[len(r.histories)-1], inPhase(outgrown)); err != nil {
		return err
	}
	served := acknowledged(result.Groups[len(result.Groups)-1].Waits)
	result.add(atMost("the others' orders that met a 429", result.Waits.Overloaded, 0))
	result.add(figure("its orders served a second", float64(served)/r.Duration.Seconds()), figure("the others' added max ms", result.Waits.Added.Max))
	return showSlowdown(r, result)
}
