package resend_test

import (
	"errors"
	"fmt"
	"testing"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/resend"
)

// A numbered message has its id first.
type numbered struct {
	door, patient, drug string
	numbers             []string
	cancels             bool
}

func (w *ward) sendNumbered(m numbered) error {
	naming := max(1, w.service.Terms().Agreed.Mark)
	if m.cancels {
		withdrawal := mention{id: m.numbers[0], patient: m.patient}.withdrawal()
		withdrawal.Door, withdrawal.Numbers, withdrawal.Naming = m.door, m.numbers, naming
		_, err := resend.Withdraw(w.t.Context(), w.service, w.grant, withdrawal, nil, 0)
		return err
	}
	order := w.Order(m.numbers[0], m.patient, m.drug)
	order.Door, order.Names, order.Naming = m.door, pharmacy.Names("").WithNumbers(m.numbers), naming
	_, err := w.service.Place(w.t.Context(), w.grant, order, 0)
	return err
}

func TestOneOrderIsNotTakenUnderTwoIDsWhicheverDoorHasBothNumbers(t *testing.T) {
	inHL7 := numbered{"hl7", "ann", "d0001", []string{"1001", "RX77"}, false}
	for _, c := range []struct {
		other  numbered
		isTwin bool
	}{
		{numbered{"fhir", "ann", "d0001", []string{"RX77", "1001"}, false}, true},
		{numbered{"fhir", "ann", "d0001", []string{"RX77"}, false}, true},
		{numbered{"fhir", "ann", "", []string{"RX77"}, true}, true},
		{numbered{"fhir", "ann", "", []string{"9", "1001"}, true}, true},
		{numbered{"fhir", "bob", "d0001", []string{"RX77", "1001"}, false}, false},
		{numbered{"fhir", "ann", "d0002", []string{"RX77", "1001"}, false}, false},
		{numbered{"fhir", "ann", "d0001", []string{"1002", "RX77"}, false}, false},
		{numbered{"hl7", "ann", "d0001", []string{"RX77", "1001"}, false}, false},
	} {
		for _, pair := range [][2]numbered{{inHL7, c.other}, {c.other, inHL7}} {
			w := newWard(t)
			w.must(w.sendNumbered(pair[0]))
			w.want(fmt.Sprint("whether the second is refused of ", pair), errors.Is(w.sendNumbered(pair[1]), once.ErrRenamed), c.isTwin)
			w.must(w.sendNumbered(pair[0]))
		}
	}
}
