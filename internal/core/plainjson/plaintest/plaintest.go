// Package plaintest makes texts on either side of the edge of plain JSON.
package plaintest

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
)

var oddities = append(strings.Fields(`{ } [ ] " : , \ - 0 9 . e null true false 128 99999999999999999999 \u0061 é K ſ < "x":1, "x":[1,"a"], "x":{},`), " ", "\n", "\x00", "\xff", "")

// Near yields a good text with up to three slips each, the same on every run.
func Near(good string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		random, members := rand.New(rand.NewPCG(1, 2)), strings.SplitAfter(good[1:], ",")
		for range 50_000 {
			text := []byte(good)
			for range random.IntN(4) {
				at := random.IntN(len(text) + 1)
				end := min(len(text), at+random.IntN(2)*random.IntN(1+random.IntN(16)))
				slip := [...]string{oddities[random.IntN(len(oddities))], members[random.IntN(len(members))], strings.ToUpper(string(text[at:end])), ""}
				text = slices.Concat(text[:at], []byte(slip[random.IntN(len(slip))]), text[end:])
			}
			if !yield(text) {
				return
			}
		}
	}
}
