package audit

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/lab/history"
)

type system int

const (
	formulary system = iota
	cabinet
	billing
	register
	systems // how many there are
)

// Systems names the outside systems whose logs an audit needs.
var Systems = [systems]string{"formulary", "cabinet", "billing", "register"}

func (s system) String() string { return Systems[s] }

// action is a call that an outside system performed.
type action struct {
	call     string
	instance string
	atUS     int64 // 0 if the log does not say
	request  request
	reply    reply
	order    *order
}

// request has the fields of all four systems' requests.
type request struct {
	Hospital    string `json:"hospital"`
	OrderID     string `json:"order_id"`
	Patient     string `json:"patient"`
	Cabinet     string `json:"cabinet"`
	Drug        string `json:"drug"`
	Quantity    int    `json:"quantity"`
	DailyTotal  int    `json:"daily_total"`
	AmountCents int    `json:"amount_cents"`
	Remaining   int    `json:"remaining"`

	Prescription string `json:"prescription"`
	By           string `json:"by"`
	Kind         string `json:"kind"`
}

// reply has the fields of all four systems' replies.
type reply struct {
	text       []byte
	Ref        string   `json:"ref"`
	Listed     bool     `json:"listed"`
	Controlled bool     `json:"controlled"`
	Released   bool     `json:"released"`
	MaxDaily   int      `json:"max_daily"`
	Interacts  []string `json:"interacts"`
	Alternates []string `json:"interacts_alternates"`
	PriceCents int      `json:"price_cents"`
	Remaining  int      `json:"remaining"`
	Entry      int      `json:"entry"`
}

// manual reports whether a pharmacist gave this reply in the system's stead.
func (r *reply) manual() bool { return r != nil && strings.HasPrefix(r.Ref, "manual:") }

func parseLogs(lines map[string][]history.Action, found *findings) (logs [systems][]*action) {
	for s := range systems {
		log := lines[s.String()]
		actions := make([]action, len(log))
		flaws := make([]error, len(log))
		performed := func(i int) bool { return !log[i].Void && !log[i].Ignored && !callid.IsStore(log[i].Call) }
		inParallel(len(log), len(log), func(i int) {
			if a := &actions[i]; performed(i) {
				a.call, a.atUS, a.reply.text = log[i].Call, log[i].AtUS, log[i].Reply
				a.instance = log[i].Instance
				flaws[i] = errors.Join(decode(log[i].Request, &a.request), decode(log[i].Reply, &a.reply))
			}
		})
		logs[s] = make([]*action, 0, len(log))
		for i := range log {
			if flaws[i] != nil {
				found.add(NoRollback, "malformed_action", fmt.Sprintf("%s log, line %d: %v", s, i+1, flaws[i]))
			} else if performed(i) {
				logs[s] = append(logs[s], &actions[i])
			}
		}
	}
	return logs
}

// sameJSON compares two values, whatever their spacing and order of keys.
func sameJSON(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	var x, y any
	return decode(a, &x) == nil && decode(b, &y) == nil && reflect.DeepEqual(x, y)
}
