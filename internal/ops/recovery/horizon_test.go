package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

const ahead = 5 * time.Minute

func lostAt(at time.Time) func(*recovery.Replay) { return func(r *recovery.Replay) { r.LostAt = at } }

var waiting = lostAt(time.Time{})

func TestNoOrderOfTheLostTimeLeavesAgainWhateverTheLogsLack(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.Offer(w.Order("pending", "cy", "saline"))
	backup, stale := w.Backup(), w.newReplay().Logs
	w.answer("formulary", et.Free)
	w.finish()
	released, cancelled := w.dated("released", ahead, 0), w.dated("cancelled", ahead, 0)
	w.Offer(released)
	w.answer("formulary", et.Free)
	w.finish()
	w.Want("released", "dispensed")
	w.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "cancelled", Why: "allergy"}}})
	w.restore(backup)
	w.unfence(waiting, func(r *recovery.Replay) { r.Logs = stale })
	for _, receipt := range []engine.Receipt{w.Offer(released), w.Offer(cancelled)} {
		if receipt.Why != engine.MayHaveEnded {
			t.Errorf("a resend got %+v", receipt)
		}
	}
	w.Want("pending", "failed fenced")
	if receipt := w.Offer(w.dated("new", 0, 0)); !receipt.Created {
		t.Errorf("a new order got %+v", receipt)
	}
}

func TestUnfenceWaitsOnlyForWhatIsLeftOfTheHorizonAndSaysHowLong(t *testing.T) {
	const length = ahead + 10*time.Second
	for name, c := range map[string]struct {
		fencedFor, lostFor, wait time.Duration
	}{
		"just fenced":             {wait: length},
		"fenced a while ago":      {fencedFor: 2 * time.Minute, wait: length - 2*time.Minute},
		"fenced long ago":         {fencedFor: 20 * time.Minute},
		"lost before the fence":   {lostFor: 3 * time.Minute, wait: length - 3*time.Minute},
		"lost long before":        {lostFor: time.Hour},
		"locked out only of late": {fencedFor: 20 * time.Minute, lostFor: time.Minute, wait: length - time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			backup := w.Backup()
			w.Tick(30 * time.Minute) // The time since the backup is no part of the wait.
			w.restore(backup)
			w.Tick(c.fencedFor)
			began, said, loss := w.Now, "", waiting
			if c.lostFor > 0 {
				loss = lostAt(w.Now.Add(-c.lostFor))
			}
			w.unfence(loss, func(r *recovery.Replay) {
				r.Say = func(format string, args ...any) { said += fmt.Sprintf(format, args...) }
			})
			if waited := w.Now.Sub(began); waited < c.wait || waited > c.wait+time.Second || strings.Contains(said, "waiting") != (c.wait > 0) {
				t.Errorf("it waited %v, want %v, and said %q", waited, c.wait, said)
			}
		})
	}
}

func TestAnOverrideOfAnEarlierOrderDoesNotLeaveAgainThoughTheLogsLackIt(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "bob", et.Free)
	w.reject(1, et.Free)
	backup, stale := w.Backup(), w.newReplay().Logs
	w.override("rejected0", et.Free)
	w.Want("rejected0~o", "dispensed")
	w.restore(backup)
	w.unfence(waiting, func(r *recovery.Replay) { r.Logs = stale })
	if receipt := w.override("rejected0", et.Free); receipt.Why != engine.MayHaveEnded || len(w.logs["cabinet"]) != 2 {
		t.Errorf("its resend got %+v, and the cabinet's log is %q", receipt, w.logs["cabinet"])
	}
}

func TestATimeOfLossThatTheLogsOrTheDisksContradictIsRefused(t *testing.T) {
	for _, sign := range []string{"an unmarked log", "a marked log", "the disks"} {
		w := newWard(t)
		w.dispense("kept", "bob", et.Free)
		w.Tick(time.Hour)
		if sign == "the disks" { // No log shows an order that was cancelled before it made a call.
			w.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "cancelled"}}})
		}
		backup := w.Backup()
		if sign != "the disks" {
			w.dispense("lost", "ann", et.Free)
		}
		loss := w.Now
		if sign == "the disks" { // They start with a roll call, which the witness answers.
			backup.CallRoll("shim")
			seen := &wire.Point{Cell: "a", Stretch: 99, Index: 150, AtMs: loss.UnixMilli()}
			backup.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: &wire.Testimony{Witness: "shim", Point: seen, RollCall: backup.Summons("shim")}}})
			w.Cell = backup
		} else {
			w.restore(backup)
		}
		inEarnest := func(r *recovery.Replay) {
			if r.Despite = nil; sign == "a marked log" {
				w.settling(r)
			}
		}
		r := w.newReplay()
		inEarnest(&r)
		r.Despite, r.LostAt = []string{"billing:empty", "register:empty"}, loss.Add(-6*time.Second)
		if err := r.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "too early") || w.Halt() != engine.Fenced {
			t.Fatalf("with %s the replay ended with %v, and the halt is %q", sign, err, w.Halt())
		}
		w.unfence(inEarnest, lostAt(loss))
	}
}
