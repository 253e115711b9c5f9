package bench

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/proxy"
	"larchfield.example/unidose/internal/lab/waits"
	"larchfield.example/unidose/internal/setup/config"
)

// An ailment is what befalls one cabinet, through the proxy in front of it.
type ailment func(*proxy.Network)

func dies(n *proxy.Network)  { n.Close() }
func hangs(n *proxy.Network) { n.Cut([]proxy.Route{toSystem, toSystem.Back()}) }
func crawls(n *proxy.Network) {
	n.Delay([]proxy.Route{toSystem.Back()}, slowLatency)
}

// ailments says what befalls the cabinet with that rank, where 0 is the busiest. Most get nil.
type ailments func(rank int) ailment

func theBusiestThree(rank int) ailment {
	if all := []ailment{dies, hangs, crawls}; rank < len(all) {
		return all[rank]
	}
	return nil
}

// oneInAHundred begins with the tenth busiest.
func oneInAHundred(rank int) ailment {
	if rank%100 == 9 {
		return dies
	}
	return nil
}

type sickCabinet struct {
	system   *config.System
	ailment  ailment
	proxy    *proxy.Network
	address  string
	hospital string
}

// frontSickCabinets puts a proxy in front of each cabinet that will fall sick.
func (r *run) frontSickCabinets() error {
	rank, addresses := 0, map[string]string{}
	for i := range r.deployment.Systems {
		system := &r.deployment.Systems[i]
		if system.Name != "cabinet" {
			continue
		}
		if sick := (sickCabinet{system: system, hospital: load.HospitalName(rank + 1), ailment: r.ailments(rank)}); sick.ailment != nil {
			address, err := r.openProxy(system.Address, nil)
			if err != nil {
				return err
			}
			sick.proxy, sick.address, addresses[system.Address] = r.proxy, address, address
			r.sick = append(r.sick, sick)
		}
		rank++
	}
	return r.putBehindFronts(addresses)
}

// sicken ends by giving each cabinet its own address back, as if it had moved.
func (r *run) sicken(ctx context.Context, _ []config.Node) error {
	addresses := map[string]string{}
	for _, sick := range r.sick {
		sick.ailment(sick.proxy)
		addresses[sick.address] = sick.system.Address
	}
	<-ctx.Done()
	return r.readdress(addresses)
}

// dieAndReturn ends with each cabinet at the address that it had, since no void from another is believed.
func (r *run) dieAndReturn(ctx context.Context, _ []config.Node) (err error) {
	for _, sick := range r.sick {
		sick.ailment(sick.proxy)
	}
	<-ctx.Done()
	again := proxy.New()
	r.closers = append(r.closers, again.Close)
	for _, sick := range r.sick {
		_, failure := again.OpenAt(sick.address, toSystem, sick.system.Address, nil)
		err = errors.Join(err, failure)
	}
	return err
}

// judgeAllFinish counts the sick cabinets' own orders too.
func judgeAllFinish(_ *run, result *Result) error {
	result.add(atMost("orders unfinished", result.Waits.States[waits.Unfinished], 0))
	return nil
}

// judgeOthers compares the hospitals whose cabinets are well with their own calm.
func judgeOthers(timesCalm float64) judge {
	return func(r *run, result *Result) error {
		hospitals := map[string]bool{}
		for _, sick := range r.sick {
			hospitals[sick.hospital] = true
		}
		isSick := func(o history.Request) bool { return hospitals[o.Hospital] }
		s := r.strike
		calm, err := r.dueBetweenBut(result, "the others, before the fault", s.began, s.struck.Add(-orderTime), isSick)
		if err != nil {
			return err
		}
		during, err := r.dueBetweenBut(result, "the others, during it", s.struck.Add(-orderTime), s.healed.Add(-orderTime), isSick)
		if err != nil {
			return err
		}
		after, err := r.dueBetweenBut(result, "the others, as the backlog clears", s.healed.Add(-orderTime), s.ended, isSick)
		if err != nil {
			return err
		}
		unserved := during.Orders + after.Orders - acknowledged(during) - acknowledged(after)
		result.add(figure("sick cabinets", len(r.sick)), figure("calm p99 ms", calm.Added.P99), figure("the others' p99 ms", during.Added.P99),
			atMost("times calm", during.Added.P99/calm.Added.P99, timesCalm), figure("p99 ms as the backlog clears", after.Added.P99),
			atMost("the others' orders not served", unserved, 0))
		return nil
	}
}

var (
	sickness = fault{aim: named("standin-cabinet"), inflict: (*run).sicken, calm: 15 * time.Second, after: 5 * time.Second}
	outage   = fault{aim: sickness.aim, inflict: (*run).dieAndReturn, calm: sickness.calm, after: sickness.after}
)
