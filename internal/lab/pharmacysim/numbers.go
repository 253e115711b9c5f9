package pharmacysim

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/workload"
)

// Numbers is Ward with prescriptions that have the numbers of the first orders, whoever those are for. Most movements
// give one number for both, as a cabinet does that can't tell them apart. It is apart from Ward for the same reason as that.
var Numbers = func() *workload.Workload {
	load := *Ward
	load.Draw, load.Revise = drawNumbered, drawNumberedChange
	return &load
}()

// numberOf is given the id that drawPrescription makes, or "".
func numberOf(prescription string) string {
	for patient := range 2 {
		if drug := slices.IndexFunc(prescribed, func(drug string) bool { return prescription == fmt.Sprint("p", patient, "-", drug) }); drug >= 0 {
			return fmt.Sprint("o", 1+patient+2*drug)
		}
	}
	return prescription
}

func drawNumbered(at workload.Occasion) workload.Request {
	request := drawOrderOrMovement(at)
	o := orderOf(request)
	if o.Prescription = numberOf(o.Prescription); o.Kind == "" {
		return Order(o)
	}
	if at.Random.IntN(3) > 0 {
		p := drawPrescription(at)
		o.Prescription = numberOf(p.Prescription)
		o.Of, o.Quantity = oneOf(at.Random, o.Prescription, o.Prescription, ""), oneOf(at.Random, 1, 1, o.Quantity)
		if at.Random.IntN(5) > 0 {
			o.Patient, o.Drug = p.Patient, p.Drug
		}
	}
	return Movement(o)
}

func drawNumberedChange(at workload.Occasion) (workload.Request, *wire.Revise) {
	request, command := drawWardChange(at)
	if c, isOfPrescription := request.Own.(change); isOfPrescription {
		c.of = history.Request{Hospital: c.of.Hospital, Prescription: numberOf(c.of.Prescription)}
		request.ID, request.Own, command = c.of.Prescription, c, c.command()
	}
	return request, command
}
