package standin

import (
	"fmt"
	"strconv"

	"github.com/segmentio/encoding/json"
)

// system is what one kind of outside system does with a request.
type system interface {
	perform(r request, ref string) (reply any)
	// restore repeats the effect of a logged action.
	restore(r request, reply []byte) error
}

func newSystem(name string, stock int) (system, error) {
	switch name {
	case "formulary":
		return formulary{}, nil
	case "cabinet":
		return cabinet{stock: stock, remaining: map[bin]int{}}, nil
	case "billing":
		return billing{}, nil
	case "register":
		return register{entries: map[bin]int{}}, nil
	}
	return nil, fmt.Errorf("there is no stand-in for system %q", name)
}

type bin struct{ hospital, cabinet, drug string }

func (r request) bin() bin { return bin{r.Hospital, r.Cabinet, r.Drug} }

type formulary struct{}

type formularyReply struct {
	Ref        string   `json:"ref"`
	Listed     bool     `json:"listed"`
	MaxDaily   int      `json:"max_daily"`
	Interacts  []string `json:"interacts"`
	Controlled bool     `json:"controlled"`
	PriceCents int      `json:"price_cents"`
}

func (formulary) perform(r request, ref string) any {
	reply := formularyReply{Ref: ref, Interacts: []string{}}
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

func (formulary) restore(request, []byte) error { return nil }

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
	Ref       string `json:"ref"`
	Released  bool   `json:"released"`
	Remaining int    `json:"remaining"`
}

func (c cabinet) perform(r request, ref string) any {
	remaining, used := c.remaining[r.bin()]
	if !used {
		remaining = c.stock
	}
	released := 0 < r.Quantity && r.Quantity <= remaining
	if released {
		remaining -= r.Quantity
	}
	c.remaining[r.bin()] = remaining
	return cabinetReply{Ref: ref, Released: released, Remaining: remaining}
}

func (c cabinet) restore(r request, text []byte) error {
	var reply cabinetReply
	err := json.Unmarshal(text, &reply)
	c.remaining[r.bin()] = reply.Remaining
	return err
}

type billing struct{}

type billingReply struct {
	Ref string `json:"ref"`
}

func (billing) perform(_ request, ref string) any { return billingReply{Ref: ref} }

func (billing) restore(request, []byte) error { return nil }

type register struct{ entries map[bin]int }

type registerReply struct {
	Ref   string `json:"ref"`
	Entry int    `json:"entry"`
}

func (g register) perform(r request, ref string) any {
	g.entries[r.bin()]++
	return registerReply{Ref: ref, Entry: g.entries[r.bin()]}
}

func (g register) restore(r request, _ []byte) error {
	g.entries[r.bin()]++
	return nil
}
