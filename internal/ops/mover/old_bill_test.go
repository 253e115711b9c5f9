package mover_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
)

// oweForLongerThanRetention releases a dose in cell a while billing is away from every cell.
func oweForLongerThanRetention(t *testing.T) *busyDeployment {
	d := deployBusy(t, deferBilling)
	d.serve("billed") // So the log of billing reaches back far enough.
	for _, name := range d.Names() {
		d.byName[name].Close("billing")
		d.tick(name)
	}
	a := d.byName["a"]
	a.Offer(a.Order("owed", "ann", "saline"))
	d.wait(time.Second)
	d.wait(et.Retention + time.Hour)
	return d
}

func (d *busyDeployment) wait(duration time.Duration) {
	for _, name := range d.Names() {
		d.byName[name].Tick(duration)
	}
	for range 5 {
		d.work(100)
	}
}

func (d *busyDeployment) restoreNow(backup *et.Cell) {
	lost := d.byName[backup.Cell()].Now.Sub(backup.Now)
	d.restore(backup)
	backup.Tick(lost)
}

var routesOfABill = map[string][]string{"away": {"b"}, "away and back": {"b", "a"}}

// follow returns a backup of the route's last cell, from just before the hospital came to it.
func (d *busyDeployment) follow(route []string) (backup *et.Cell) {
	for _, next := range route {
		backup = d.byName[next].Backup()
		d.move(next)
		d.wait(time.Second)
	}
	return backup
}

func (d *busyDeployment) wantBilledAfterUnfence(c *et.Cell) {
	d.t.Helper()
	d.wantUnfence(c.Cell(), nil)
	d.wait(time.Second)
	if c.Want("owed", "dispensed"); !d.performed("owed", "billing") {
		d.t.Error("it was never billed")
	}
}

func TestAnOldOwedBillThatMovedInTheLostTimeIsCopiedAgain(t *testing.T) {
	for name, route := range routesOfABill {
		t.Run(name, func(t *testing.T) {
			d := oweForLongerThanRetention(t)
			backup := d.follow(route)
			d.restoreNow(backup)
			d.wantBilledAfterUnfence(backup)
		})
	}
}

func TestAnOldOwedBillThatNoCellRemembersAfterAMoveIsMadeOnlyOnTheOperatorsWord(t *testing.T) {
	for name, route := range routesOfABill {
		t.Run(name, func(t *testing.T) {
			d := oweForLongerThanRetention(t)
			backup := d.follow(route)
			d.wait(et.Retention + time.Hour)
			d.restoreNow(backup)
			if err := d.tryUnfence(backup.Cell(), t.Logf); !errors.Is(err, operator.ErrNotWhole) || !strings.Contains(err.Error(), "billing:old") {
				t.Fatalf("unfence ended with %v", err)
			}
			d.wholeSince = d.backups["a"].Now
			d.wantBilledAfterUnfence(backup)
		})
	}
}

// Cell a comes back with an order that was billed long ago, and takes it for owed.
func TestAStaleCopyOfAnOwedBillDoesNotOutliveItsTrueRecord(t *testing.T) {
	for name, others := range map[string]int{"in a quiet cell": 0, "behind records that have yet to expire": 1000} {
		t.Run(name, func(t *testing.T) {
			d := deployBusy(t, deferBilling)
			a := d.byName["a"]
			for i := range others {
				a.Offer(a.Order(fmt.Sprint("other", i), fmt.Sprint("patient", i), "saline"))
				d.work(100)
			}
			d.wait(time.Second)
			a.Close("billing")
			d.tick("a")
			a.Offer(a.Order("owed", "ann", "saline"))
			d.wait(time.Second)
			stale := a.Backup()
			a.Open("billing", et.Ordered|et.Settle)
			d.wait(time.Second)
			if !d.performed("owed", "billing") {
				t.Fatal("it was not billed when billing returned")
			}
			rotated := len(d.logs["billing"])
			d.wait(time.Minute)
			d.serve("billed") // So the log of billing reaches back far enough without the first.
			d.wait(et.Retention / 2)
			backup := d.follow([]string{"b"})
			d.restoreNow(stale)
			d.wantUnfence("a", nil)
			d.wait(time.Second)
			d.wait(et.Retention/2 + time.Hour)
			d.serve("later")
			d.logs["billing"] = d.logs["billing"][rotated:] // Those lines are past retention.
			d.restoreNow(backup)
			d.wantUnfence("b", nil)
			d.wait(time.Second)
			if d.performed("owed", "billing") {
				t.Error("it was billed again")
			}
		})
	}
}
