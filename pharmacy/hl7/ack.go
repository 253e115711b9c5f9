package hl7

import (
	"slices"
	"strconv"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy"
)

// codes are the values of MSA-1 for one kind of ACK.
type codes struct{ success, final, wrongHeader string }

// HL7 keeps CR for a wrong type, version or processing id, and gives CE for all else. So neither tells every sender to
// send a message again, and in both kinds AR does: see journal/bugs/B131-commit-codes-are-swapped.md.
var (
	outcomeCodes = codes{er7.AA, er7.AE, er7.AE}
	acceptCodes  = codes{er7.CA, er7.CE, er7.CR}
)

const stopsAreMade = "each hold, stop or discharge that has no ERR of its own is made all the same"

// acknowledge returns one ACK for the whole message, with an ERR for each order
// that has not dispensed. While any order is unsettled the code is "send it
// again", because a sender that gave up then could drop a dose.
func (x *exchange) acknowledge(codes codes) []byte {
	troubled := x.troubled()
	if len(troubled) == 0 {
		return er7.Acknowledge(x.header, codes.success, x.remark())
	}
	code, foremost := codes.final, troubled[0].problem
	for _, o := range troubled {
		if o.problem.again && (code == codes.final || foremost.admitted) {
			code, foremost = er7.AR, o.problem
		} else if foremost == errBeside {
			foremost = o.problem
		}
	}
	if code == codes.final && slices.Contains([]condition{unknownType, wrongProcessing, unknownVersion}, foremost.condition) {
		code = codes.wrongHeader
	}
	ack := er7.Acknowledge(x.header, code, foremost.reason)
	mixed := slices.ContainsFunc(x.orders, func(o *order) bool { return o.Hospital != x.orders[0].Hospital })
	isMade := func(o *order) bool { return o.isStop() && o.problem == nil }
	for _, o := range troubled {
		isBeside := func(stop *order) bool { return isMade(stop) && (o.sequence == 0 || o.sequence == stop.sequence) }
		if !o.isStop() && slices.ContainsFunc(x.orders, isBeside) {
			o = &order{Order: o.Order, sequence: o.sequence, idInUse: o.idInUse, problem: o.problem.despite(stopsAreMade)}
		}
		ack = appendError(ack, o, x.header.Field(12), mixed)
	}
	return ack
}

// remark goes in MSA-3 of a success, since many senders take any ERR for a failure.
func (x *exchange) remark() string {
	for _, o := range x.orders {
		if o.remark != "" {
			return o.remark
		}
	}
	return ""
}

// appendError is told whether the message has orders of several hospitals.
func appendError(ack []byte, o *order, version string, mixed bool) []byte {
	p, severity := *o.problem, er7.Field("E")
	if o.idInUse {
		p.text += "; and the id " + pharmacy.IDInUse
	}
	if mixed && p.reason == wrongCell {
		p.text += ", with each hospital's orders in a message of their own"
	}
	if p.again {
		severity = "W"
	}
	place := er7.Text("MSH", "1")
	if o.sequence > 0 {
		place = er7.Text("ORC", strconv.Itoa(o.sequence))
	}
	var old er7.Field
	if version != "" && version < "2.5" { // Until then ERR had only its first field.
		old = place + "^^" + er7.Text(p.condition.code) + "&" + er7.Text(p.text) + "&HL70357"
	}
	return er7.Append(ack, "ERR", old, place, er7.Text(p.condition.code, p.condition.name, "HL70357"), severity,
		er7.Text(p.reason), er7.Text(o.OrderID), "", er7.Text(p.text))
}
