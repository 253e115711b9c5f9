// Package systems models the pharmacy's four outside systems, as the contract describes
// them. It shares no code with the pharmacy's rules, so it can't repeat their mistakes.
package systems

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/outside"
)

// Models has what makes a fresh model of each system.
var Models = map[string]func(outside.Settings) outside.Model{
	"formulary": func(outside.Settings) outside.Model { return model(formulary{}) },
	"cabinet": func(s outside.Settings) outside.Model {
		return model(cabinet{stock: s["stock"], remaining: newBins()})
	},
	"billing":  func(outside.Settings) outside.Model { return model(billing{}) },
	"register": func(outside.Settings) outside.Model { return model(register{entries: newBins()}) },
}

// system is what one kind of outside system does with a request.
type system interface {
	perform(r *request) (reply []byte)
	// restore repeats the effect of a logged action.
	restore(r *request, reply []byte) error
}

// request holds the fields that some system acts on. The rest is only logged. Its strings
// point into the text that was read.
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
		if rest, err := json.Parse(text, r, json.ZeroCopy); err != nil || len(rest) > 0 {
			return outside.Request{}, cmp.Or(err, errors.New("it is not one JSON value"))
		}
		if r.Hospital == "" || r.OrderID == "" {
			return outside.Request{}, errors.New(`it lacks "hospital" or "order_id"`)
		}
		return outside.Request{
			Name:    r.Hospital + "/" + r.OrderID,
			Perform: func() []byte { return s.perform(r) },
			Restore: func(reply []byte) error { return s.restore(r, reply) },
		}, nil
	}
}

const drugs = 2000

type formulary struct{}

type formularyReply struct {
	Listed     bool     `json:"listed"`
	MaxDaily   int      `json:"max_daily"`
	Interacts  []string `json:"interacts"`
	Controlled bool     `json:"controlled"`
	PriceCents int      `json:"price_cents"`
}

// formularyReplies has the reply for each drug's number, and last the one for any other drug.
var formularyReplies = sync.OnceValue(func() (replies [][]byte) {
	for n := range drugs + 1 {
		reply, _ := json.Marshal(describe(n)) // It has only text, numbers and booleans.
		replies = append(replies, slices.Clip(reply))
	}
	return replies
})

func (formulary) perform(r *request) []byte { return formularyReplies()[drugNumber(r.Drug)] }

func describe(n int) formularyReply {
	reply := formularyReply{Interacts: []string{}}
	if n == drugs {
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

// drugNumber reads d0000 to d1999, and returns drugs for any other name.
func drugNumber(drug string) int {
	if len(drug) != 5 || drug[0] != 'd' {
		return drugs
	}
	number, err := strconv.ParseUint(drug[1:], 10, 16)
	if err != nil {
		return drugs
	}
	return min(int(number), drugs)
}

type cabinet struct {
	stock     int
	remaining bins
}

func (c cabinet) perform(r *request) []byte {
	bin := c.remaining.of(r)
	remaining, used := c.remaining.counts[bin]
	if !used {
		remaining = c.stock
	}
	released := 0 < r.Quantity && r.Quantity <= remaining
	if released {
		remaining -= r.Quantity
	}
	c.remaining.counts[bin] = remaining
	reply := strconv.AppendBool(append(make([]byte, 0, 48), `{"released":`...), released)
	return endWith(append(reply, `,"remaining":`...), remaining)
}

func (c cabinet) restore(r *request, text []byte) error {
	var reply struct {
		Remaining int `json:"remaining"`
	}
	err := json.Unmarshal(text, &reply)
	c.remaining.counts[c.remaining.of(r)] = reply.Remaining
	return err
}

type billing struct{}

func (billing) perform(*request) []byte { return []byte("{}") }

func (billing) restore(*request, []byte) error { return nil }

type register struct{ entries bins }

func (g register) perform(r *request) []byte {
	bin := g.entries.of(r)
	g.entries.counts[bin]++
	return endWith(append(make([]byte, 0, 24), `{"entry":`...), g.entries.counts[bin])
}

func (g register) restore(r *request, _ []byte) error {
	g.entries.counts[g.entries.of(r)]++
	return nil
}

// endWith appends the value of an object's last member.
func endWith(reply []byte, value int) []byte {
	return append(strconv.AppendInt(reply, int64(value), 10), '}')
}
