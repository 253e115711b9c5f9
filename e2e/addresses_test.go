package e2e

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// above returns the address with a higher port.
func above(address string, by int) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+by))
}

// ownCabinets gives h001 and h002 a cabinet each. The first has a stand-in to itself.
func ownCabinets(d *config.Deployment) {
	usual, _ := d.System("cabinet")
	first, second := *usual, *usual
	first.Instance, first.Tenants, first.Address, first.Standin = "first", []string{"h001"}, above(usual.Address, 10), new(*usual.Standin)
	first.Standin.Name, first.Standin.Data = "standin-first", usual.Standin.Data+"-first"
	second.Instance, second.Tenants, second.Address = "second", []string{"h002"}, above(usual.Address, 11)
	d.Systems = append(d.Systems, first, second)
}

// hospitalsCalling has the hospital of each call in an instance's log.
func hospitalsCalling(t *testing.T, instance *config.System) (hospitals []string) {
	must(t, history.Each(instance.ActionLog(), func(action *outside.Action) {
		hospitals = append(hospitals, strings.Split(action.Call, ":")[2])
	}))
	return hospitals
}

func TestACabinetMovesWhileAnotherHangsAndEachGetsOnlyItsOwnCalls(t *testing.T) {
	c := startCell(t, ownCabinets)
	cabinets := c.deployment.Fronted("shim-cabinet")
	second := cabinets[2]
	awaitCalls := func(instance *config.System) {
		t.Helper()
		before := len(hospitalsCalling(t, instance))
		eventually(t, func() error {
			if len(hospitalsCalling(t, instance)) < before+5 {
				return fmt.Errorf("%s gets no calls", instance.Label())
			}
			return nil
		})
	}
	traffic := c.play()
	must(t, c.Pause("standin-first"))
	awaitCalls(second)

	second.Address = above(second.Address, 1)
	must(t, c.deployment.Save())
	eventually(t, func() error {
		if !strings.Contains(c.log("standin-cabinet"), second.Address) {
			return fmt.Errorf("nothing listens at %s", second.Address)
		}
		return nil
	})
	awaitCalls(second)

	c.kill("standin-first")
	c.restart("standin-first")
	traffic.finish()
	c.audit()
	for i, instance := range cabinets {
		hospitals := hospitalsCalling(t, instance)
		if len(hospitals) == 0 {
			t.Errorf("%s got no call", instance.Label())
		}
		for _, hospital := range hospitals {
			if map[string]int{"h001": 1, "h002": 2}[hospital] != i {
				t.Fatalf("%s got a call of %s", instance.Label(), hospital)
			}
		}
	}
}
