package hl7

import "testing"

func TestAStopMeansAPrescriptionOnlyIfItsDrugAndNamespaceFit(t *testing.T) {
	w := newWard(t)
	stop := func(fieldsAndValues ...string) string {
		return with(append([]string{"ORC-1", "DC", "ORC-9", "202701040831"}, fieldsAndValues...)...)
	}
	w.send(course(), "AA", "active 2")
	w.send(stop("RXE-2", "d2"), "AE o1:conflict", "active 2")
	w.send(stop("ORC-2", "o1^onco"), "AE o1:conflict", "active 2")
	w.send(course("ORC-1", "XO", "ORC-2", "o1^onco", "ORC-9", "202701040831", "RXE-10", "1"), "AE o1:conflict", "active 2")
	w.send(stop("ORC-1", "HD", "RXE-2", "not a code"), "AA", "held 2")
	w.send(status("RL", "32", "ORC-2", "o1^onco"), "AE o1:conflict", "held 2")
	w.send(stop("RXE-2", "d2", "RXO-1", "d1"), "AA", "stopped 2")
}

func TestAStopMayNameOnlyTheDrugThatThePrescriberAskedFor(t *testing.T) {
	asking := func(drug string) string { return status("DC", "31") + "RXO|" + drug + "\r" }
	w := newWard(t)
	w.send(course("RXO-1", "brand"), "AA", "active 2")
	w.send(asking("other"), "AE o1:conflict", "active 2")
	w.send(asking("brand"), "AA", "stopped 2")

	w = newWard(t)
	w.send(course(), "AA", "active 2")
	w.send(asking("brand"), "AA", "stopped 2")
}
