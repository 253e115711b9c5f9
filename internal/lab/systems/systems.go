// Package systems models the pharmacy's four outside systems, as the contract describes
// them. It shares no code with the pharmacy's rules, so it can't repeat their mistakes.
package systems

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/outside"
)

// Models has what makes a fresh model of each system.
var Models = map[string]func(outside.Settings) outside.Model{
	"formulary": func(outside.Settings) outside.Model { return model(formulary{}) },
	"cabinet": func(s outside.Settings) outside.Model {
		return model(cabinet{stock: s["stock"], remaining: map[bin]int{}})
	},
	"billing":  func(outside.Settings) outside.Model { return model(billing{}) },
	"register": func(outside.Settings) outside.Model { return model(register{entries: map[bin]int{}}) },
}

// system is what one kind of outside system does with a request.
type system interface {
	perform(r *request) (reply any)
	// restore repeats the effect of a logged action.
	restore(r *request, reply []byte) error
}

// request holds the fields that some system acts on. The rest is only logged.
type request struct {
	Hospital string `json:"hospital"`
	OrderID  string `json:"order_id"`
	Cabinet  string `json:"cabinet"`
	Drug     string `json:"drug"`
	Quantity int    `json:"quantity"`
}

func model(s system) outside.Model {
	return func(text []byte) (outside.Request, error) {
		r := new(request)
		if err := json.Unmarshal(text, r); err != nil {
			return outside.Request{}, err
		}
		if r.Hospital == "" || r.OrderID == "" {
			return outside.Request{}, errors.New(`it lacks "hospital" or "order_id"`)
		}
		return outside.Request{
			Name: r.Hospital + "/" + r.OrderID,
			Perform: func() []byte {
				reply, _ := json.Marshal(s.perform(r)) // A reply has only text, numbers and booleans.
				return reply
			},
			Restore: func(reply []byte) error { return s.restore(r, reply) },
		}, nil
	}
}

type bin struct{ hospital, cabinet, drug string }

func (r *request) bin() bin { return bin{r.Hospital, r.Cabinet, r.Drug} }

type formulary struct{}

type formularyReply struct {
	Listed     bool     `json:"listed"`
	MaxDaily   int      `json:"max_daily"`
	Interacts  []string `json:"interacts"`
	Controlled bool     `json:"controlled"`
	PriceCents int      `json:"price_cents"`
}

func (formulary) perform(r *request) any {
	reply := formularyReply{Interacts: []string{}}
	n, known := drugNumber(r.Drug)
	if !known {
		return reply
	}
	reply.Listed = n%100 != 99
	reply.Controlled = n%10 == 3
	reply.MaxDaily = 4 + 4*(n%5)
	if n%7 != 0 {
		reply.PriceCents = 100 + n
	}
	if n%20 == 10 || n%20 == 11 {
		reply.Interacts = []string{fmt.Sprintf("d%04d", n^1)}
	}
	return reply
}

func (formulary) restore(*request, []byte) error { return nil }

// drugNumber reads d0000 to d1999.
func drugNumber(drug string) (n int, known bool) {
	if len(drug) != 5 || drug[0] != 'd' {
		return 0, false
	}
	number, err := strconv.ParseUint(drug[1:], 10, 16)
	return int(number), err == nil && number < 2000
}

type cabinet struct {
	stock     int
	remaining map[bin]int
}

type cabinetReply struct {
	Released  bool `json:"released"`
	Remaining int  `json:"remaining"`
}

func (c cabinet) perform(r *request) any {
	remaining, used := c.remaining[r.bin()]
	if !used {
		remaining = c.stock
	}
	released := 0 < r.Quantity && r.Quantity <= remaining
	if released {
		remaining -= r.Quantity
	}
	c.remaining[r.bin()] = remaining
	return cabinetReply{Released: released, Remaining: remaining}
}

func (c cabinet) restore(r *request, text []byte) error {
	var reply cabinetReply
	err := json.Unmarshal(text, &reply)
	c.remaining[r.bin()] = reply.Remaining
	return err
}

type billing struct{}

func (billing) perform(*request) any { return struct{}{} }

func (billing) restore(*request, []byte) error { return nil }

type register struct{ entries map[bin]int }

type registerReply struct {
	Entry int `json:"entry"`
}

func (g register) perform(r *request) any {
	g.entries[r.bin()]++
	return registerReply{Entry: g.entries[r.bin()]}
}

func (g register) restore(r *request, _ []byte) error {
	g.entries[r.bin()]++
	return nil
}
