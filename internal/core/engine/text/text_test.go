package text

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestWhatABoxHasGivenOutStaysAsItWas(t *testing.T) {
	type value struct {
		box   Box
		spans [4]Span
		model [4]string
		// given has pairs of a string of the box's, and a copy of it.
		given [][2]string
	}
	random, spills, values := rand.New(rand.NewPCG(1, 2)), &Spills{}, make([]value, 3)
	for step := range 20_000 {
		v, i := &values[random.IntN(len(values))], random.IntN(4)
		sizes := []int{0, 1, random.IntN(100), random.IntN(100), BoxBytes - int(v.box.used) + random.IntN(2)}
		more := strings.Repeat(string(rune('a'+step%26)), sizes[random.IntN(len(sizes))])
		switch choice := random.IntN(15); {
		case choice == 0:
			v.box.Empty(spills)
			*v = value{box: v.box}
		case choice < 7:
			v.box.SetString(spills, &v.spans[i], more)
			v.model[i] = more
		default:
			v.box.Append(spills, &v.spans[i], []byte(more))
			v.model[i] += more
		}
		for i, span := range v.spans {
			v.given = append(v.given, [2]string{v.box.String(spills, span), v.model[i]})
		}
		for _, pair := range v.given {
			if pair[0] != pair[1] {
				t.Fatalf("at step %d it has %q for %q", step, pair[0], pair[1])
			}
		}
	}
	for _, texts := range spills.byBox {
		if len(spills.byBox) > len(values) || len(texts) > 4 {
			t.Errorf("%d boxes have spilled, and one has spilled %d texts", len(spills.byBox), len(texts))
		}
	}
}
