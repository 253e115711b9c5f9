package pharmacysim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
	"larchfield.example/unidose/pharmacy/stored"
)

// Prescribing is Workload with most orders under prescriptions, which are changed, held and stopped meanwhile.
// It is apart from that, so that each seed which has been kept still plays the run that it failed in.
var Prescribing = func() *workload.Workload {
	load := *Workload
	load.Draw, load.Revise, load.ShowDocket, load.AfterReplay = drawPrescribed, drawChange, showPrescription, checkAfterReplay
	load.Shortens = earlyOf
	return &load
}()

func earlyOf(terms []byte) time.Duration {
	var p stored.Prescription
	_ = proto.Unmarshal(terms, &p) // The cell has shown them.
	return time.Duration(p.GetTerms().GetEarlyS()) * time.Second
}

// prescribed has the drug of each of a patient's prescriptions. The last two interact.
var prescribed = []string{ControlledDrug, "d0010", "d0011"}

// drawPrescription returns the names that its orders have.
func drawPrescription(at workload.Occasion) history.Request {
	patient, drug := fmt.Sprint("p", at.Random.IntN(2)), oneOf(at.Random, prescribed...)
	return history.Request{Hospital: oneOf(at.Random, at.Tenants...), Patient: patient, Drug: drug, Prescription: patient + "-" + drug}
}

func drawPrescribed(at workload.Occasion) workload.Request {
	request := drawOrder(at)
	if at.Random.Float64() >= 0.7 {
		return request
	}
	o, p := orderOf(request), drawPrescription(at)
	if o.Prescription, o.By = p.Prescription, "nurse"; at.Random.Float64() < 0.95 {
		o.Patient, o.Drug = p.Patient, p.Drug
	}
	return Order(o)
}

type change struct {
	of history.Request
	history.Change
}

// drawChange dates them by the second, so that some tie and some come after later ones.
func drawChange(at workload.Occasion) (workload.Request, *wire.Revise) {
	random, p := at.Random, drawPrescription(at)
	stamp := func(from time.Duration) string {
		return at.Now.Add(from).Truncate(time.Second).UTC().Format(time.RFC3339)
	}
	c := change{of: history.Request{Hospital: p.Hospital, Prescription: p.Prescription}}
	c.AsOf = stamp(oneOf(random, 0, 0, 0, 0, 0, -2*time.Second, 2*at.Ahead+time.Hour))
	if c.Status = oneOf(random, "", "", "", "", "", "", "", "", "active", "active", "active", "held", "held", "stopped"); c.Status != "" {
		c.Why = "it was drawn"
	} else {
		c.Patient, c.Drug, c.Quantity = p.Patient, p.Drug, oneOf(random, 1, 3, 3)
		c.Start, c.End = stamp(oneOf(random, -time.Hour, -time.Hour, time.Second)), stamp(300*24*time.Hour)
		if at.Window > time.Hour && random.IntN(5) == 0 { // With a short retention it would soon be forgotten, which ends the serial run.
			c.End = stamp(3 * time.Second)
		}
		c.EveryS, c.MaxDoses = oneOf(random, 0, 0, 1, 2, 3), oneOf(random, 0, 0, 2, 5)
		c.EarlyS = random.IntN(max(1, c.EveryS))
	}
	return workload.Request{Tenant: p.Hospital, ID: p.Prescription, Own: c}, c.command()
}

func (c change) command() *wire.Revise {
	sent := pharmacy.Change{Hospital: c.of.Hospital, ID: c.of.Prescription}
	if c.Status != "" {
		sent.Status = &pharmacy.Status{Status: c.Status, AsOf: c.AsOf, Why: c.Why}
	} else {
		sent.Terms = &pharmacy.Terms{
			Patient: c.Patient, Drug: c.Drug, Quantity: int64(c.Quantity), Start: c.Start, End: c.End, AsOf: c.AsOf,
			EveryS: pharmacy.Limit(c.EveryS), EarlyS: int64(c.EarlyS), MaxDoses: pharmacy.Limit(c.MaxDoses), Visit: c.Visit,
		}
	}
	command, err := pharmacytest.Revise(sent)
	if err != nil {
		panic(err)
	}
	return command
}

func showPrescription(of workload.Request, reading *wire.DocketReading) (any, bool, error) {
	shown, err := pharmacytest.ShowPrescription(of.Tenant, of.ID, reading)
	return shown, shown.Unsettled, err
}

// checkAfterReplay holds that the count is that of the cabinet's log, and that a restored cell serves no prescription.
// Wherever its hospital has been, none may be as if its stop had never come.
func checkAfterReplay(of workload.Request, reading *wire.DocketReading, run workload.Evidence, restored bool) error {
	var logged int64
	for _, action := range run.Actions["cabinet"] {
		if asked := gjson.ParseBytes(action.Request); asked.Get("hospital").Str == of.Tenant && asked.Get("prescription").Str == of.ID && released(action.Reply) {
			logged++
		}
	}
	wasStopped := slices.ContainsFunc(run.Attempts, func(a workload.Attempt) bool {
		told, _ := a.Answer.(*pharmacy.Prescription)
		return told != nil && told.Hospital == of.Tenant && told.ID == of.ID && told.Status == pharmacy.Stopped
	})
	shown, err := pharmacytest.ShowPrescription(of.Tenant, of.ID, reading)
	if mayBeForgotten(of, run) {
		logged, wasStopped = min(logged, shown.Doses), false
	}
	if err == nil && (shown.Doses != logged || shown.Status == pharmacy.Active && (restored || wasStopped && reading.RestoredMs == 0)) {
		err = fmt.Errorf("%s/%s is %s with %d doses, and the cabinet has released %d", of.Tenant, of.ID, shown.Status, shown.Doses, logged)
	}
	return err
}

// mayBeForgotten reports whether a retention has passed since an end of the prescription, in which no later one was acknowledged.
func mayBeForgotten(of workload.Request, run workload.Evidence) bool {
	goneAt := func(a workload.Attempt) (at time.Time, hasTerms bool) {
		c, _ := a.Request.Own.(change)
		end, hasTerms := pharmacy.ParseDate(c.End)
		return end.Add(run.Retention - audit.DefaultClockSlack - run.WrongBy - run.Shorter), hasTerms && a.Op == workload.Revise && c.of == of.Own.(change).of
	}
	return slices.ContainsFunc(run.Attempts, func(a workload.Attempt) bool {
		at, hasTerms := goneAt(a)
		return hasTerms && at.Before(run.End) && !slices.ContainsFunc(run.Attempts, func(other workload.Attempt) bool {
			later, hasTerms := goneAt(other)
			return hasTerms && other.Docket != nil && other.EndUS < at.UnixMicro() && later.After(at)
		})
	})
}
