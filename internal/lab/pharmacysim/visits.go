package pharmacysim

import (
	"fmt"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// Visits is Ward with terms that name visits and start later, and with the ends of those visits. It is apart from that for the same reason.
var Visits = func() *workload.Workload {
	load := *Ward
	load.Revise = drawVisitChange
	return &load
}()

func drawVisitChange(at workload.Occasion) (workload.Request, *wire.Revise) {
	request, command := drawWardChange(at)
	random := at.Random
	switch c := request.Own.(type) {
	case change:
		if c.Status != "" {
			break
		}
		if c.Visit = "v-" + c.Drug; random.IntN(10) == 0 {
			c.Visit = oneOf(random, "", "v-clinic")
		}
		if c.Drug == ControlledDrug && c.End > at.Now.Add(time.Hour).UTC().Format(time.RFC3339) {
			c.Start = at.Now.Add(4 * time.Second).UTC().Format(time.RFC3339)
		}
		request.Own, command = c, c.command()
	case patientChange:
		if c.op != "discharge" {
			break
		}
		c.of.Visit = fmt.Sprint("v-", oneOf(random, "clinic", "clinic", oneOf(random, prescribed...)))
		c.of.Died, c.of.Outpatient = random.IntN(8) == 0, random.IntN(3) > 0
		made, err := pharmacy.Discharge{Hospital: c.of.Hospital, Patient: c.of.Patient, Visit: c.of.Visit, At: c.of.OrderedAt, Died: c.of.Died, Outpatient: c.of.Outpatient}.Change()
		if err != nil {
			panic(err)
		}
		request.Own, command = c, pharmacytest.ChangePatient(made)
	}
	return request, command
}
