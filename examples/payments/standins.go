package main

import "larchfield.example/unidose/once"

// standins play the three outside systems, in the tests and in the demonstration.
var standins = []once.Standin{
	once.NewStandin("fraud", func() func(posting) verdict {
		return func(p posting) verdict { return verdict{OK: p.Cents%100 != 13} }
	}),
	once.NewStandin("card", func() func(posting) verdict {
		const creditLimit = 100_000
		charged := map[account]int64{}
		return func(p posting) verdict {
			if charged[accountOf(p)]+p.Cents > creditLimit {
				return verdict{OK: false}
			}
			charged[accountOf(p)] += p.Cents
			return verdict{OK: true}
		}
	}),
	once.NewStandin("ledger", func() func(posting) posted {
		balances := map[account]int64{}
		return func(p posting) posted {
			balances[accountOf(p)] += p.Cents
			return posted{Balance: balances[accountOf(p)]}
		}
	}),
}

// Each merchant has accounts of its own, because only one tenant's calls can be kept in order.
type account struct{ merchant, name string }

func accountOf(p posting) account { return account{p.Merchant, p.Account} }
