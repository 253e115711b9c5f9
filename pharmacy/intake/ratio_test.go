package intake

import (
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
)

func textOf(random *rand.Rand, letters []rune, most int) string {
	text := make([]rune, random.IntN(most))
	for i := range text {
		text[i] = letters[random.IntN(len(letters))]
	}
	return string(text)
}

func TestARatioIsExactAtAnySize(t *testing.T) {
	decimal := regexp.MustCompile(`^\+?(\d{1,12}(\.\d{0,24})?|\.\d{1,24})$`)
	random, last, lastWanted := rand.New(rand.NewPCG(1, 0)), whole(1), big.NewRat(1, 1)
	for range 20_000 {
		digits := []rune("0001259")
		text := textOf(random, []rune("++-e"), 2) + textOf(random, digits, 14) + textOf(random, []rune("."), 3) + textOf(random, digits, 1+random.IntN(27))
		got := decimalOf(text)
		if got.known() != decimal.MatchString(text) {
			t.Fatalf("%q was read as %#v", text, got)
		}
		if !got.known() {
			continue
		}
		want, _ := new(big.Rat).SetString(text)
		product, quotient := new(big.Rat).Mul(want, lastWanted), new(big.Rat).Quo(want, lastWanted)
		if got.String() != want.String() || got.times(last).String() != product.String() || got.per(last).String() != quotient.String() || got.compare(last) != want.Cmp(lastWanted) {
			t.Fatalf("%q was read as %v, or is wrong beside %v", text, got, last)
		}
		if got.isPositive() {
			last, lastWanted = got, want
		}
	}
}

func TestWordsFollowTheirGrammar(t *testing.T) {
	word, random := regexp.MustCompile(`\d*(?:[.,]\s*)?\d+|\pL+\d*|[^\s.,;:-]`), rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		text := textOf(random, []rune("015..,,  \t\v\n;:-(s)aZ/\u00e9\u00a0\u0662\ufffd"), 12)
		if got, want := words(text), word.FindAllString(singular(text), -1); !slices.Equal(got, want) {
			t.Fatalf("%q has the words %q, want %q", text, got, want)
		}
	}
}
