package operator_test

import (
	"encoding/json"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

type (
	posting struct {
		Account string `json:"account"`
	}
	debited struct {
		Line int     `json:"line"`
		Memo *string `json:"memo"`
	}
	credited struct {
		Line    int `json:"line"`
		Balance int `json:"balance"`
	}
)

// bank makes two calls to its ledger, which numbers each account's lines.
var bank = &once.App[struct{}]{
	Name:  "bank",
	Calls: []once.AnyCall{once.NewCall[posting, debited]("ledger.debit"), once.NewCall[posting, credited]("ledger.credit")},
	Run:   func(*once.Task, struct{}) error { return nil },
	Recovery: once.Recovery{Counts: map[string]once.Count{"ledger": {
		Lane: func(request json.RawMessage) string { return decode[posting](request).Account },
		Follow: func() func(_, reply json.RawMessage) bool {
			last := 0
			return func(_, reply json.RawMessage) bool {
				before := last
				last = decode[debited](reply).Line
				return last > before+1
			}
		},
	}}},
}

// post has a reply whose field has no JSON tag, and a call that changes nothing.
var post = &once.App[struct{}]{
	Name:  "post",
	Calls: []once.AnyCall{once.NewCall[posting, struct{ Ref string }]("mail"), once.NewCall[posting, debited]("track", once.ReadOnly)},
	Run:   func(*once.Task, struct{}) error { return nil },
}

func decode[T any](encoded []byte) (value T) {
	_ = json.Unmarshal(encoded, &value)
	return value
}

func init() {
	operator.Pharmacy, operator.Bank, operator.Post = pharmacy.Definition, bank.Definition(), post.Definition()
}
