package hl7

import (
	"cmp"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"larchfield.example/unidose/once"
)

// A feed is a program, and nobody may be reading its ACKs. This file tells the operator that one is failing.

// isRefusal is false for what a resend will mend, for an outcome, and for a bad token, which is counted elsewhere.
func (p *problem) isRefusal() bool {
	if p.again {
		return p.reason == wrongCell || p.reason == cannotTell
	}
	return !p.admitted && p != errNoToken && p.reason != serviceProblems[once.ErrTooLate].reason
}

func (x *exchange) noteRefused() {
	for _, o := range x.troubled() {
		p := o.problem
		if !p.isRefusal() {
			continue
		}
		if o.sequence == 0 && o.notice == nil && len(x.orders) > 0 { // It stands for the whole message.
			o = x.orders[0]
		}
		x.service.NoteRefusedTask(x.grant, once.About{Tenant: cmp.Or(o.Hospital, x.facility), Subject: o.subject, ID: o.OrderID}, p.reason, p.text)
	}
}

// frameWarnings keeps anyone who can reach the port from filling the log.
var frameWarnings = rate.NewLimiter(rate.Every(time.Minute), 10)

func warnOfFrame(socket net.Conn, mistake string) {
	if frameWarnings.Allow() {
		slog.Warn("an HL7 message was not read: MLLP's frame begins with the byte 0B, and ends with 1C and 0D", "because", mistake, "from", socket.RemoteAddr())
	}
}
