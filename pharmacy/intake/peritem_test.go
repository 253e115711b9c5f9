package intake

import "testing"

func TestAnAmountPerItemHasOneReading(t *testing.T) {
	for _, c := range []struct{ unit, text, want string }{
		{"mg", "8", "8"}, {"mg", "0.125", "1/8"}, {"mg", "010", "10"}, {"UNT", "1000", "1000"}, {"mg", "1.50", "3/2"}, {"mg", "3.125", "25/8"},
		{"BOX", "1/10", "1/10"}, {"BOX", "0.1", "1/10"}, {"TAB", "10", "10"},
		{"mg", "8/2", ""}, {"mg", "1/20", ""}, {"mL", "250/5", ""}, {"mg", "5-325", ""}, {"TAB", "21/7", ""}, {"BOX", "1/010", ""}, {"BOX", "1/0", ""},
		{"mg", "0x10", ""}, {"mg", "1e3", ""}, {"mg", "1_0", ""}, {"UNT", "5.000", ""}, {"UNT", "2.500", ""}, {"UNT", "+5.000", ""}, {"UNT", "5,000", ""}, {"mg", "0", ""}, {"mg", "", ""},
	} {
		got := ""
		if held, err := amountPerItem(c.unit, c.text); err == nil {
			got = held.big().RatString()
		}
		if got != c.want {
			t.Errorf("%s = %q is read as %q, want %q", c.unit, c.text, got, c.want)
		}
	}
}
