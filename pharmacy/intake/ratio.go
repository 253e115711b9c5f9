package intake

import (
	"cmp"
	"math/big"
	"strings"
)

// A ratio is an exact number that is not negative. The zero ratio is one that is not known.
// It is in its lowest terms, and those are in large unless both are below maxTerm.
type ratio struct {
	over, under int64
	large       *big.Rat
}

// maxTerm keeps the product of two terms within an int64.
const maxTerm = 1 << 31

func whole(n int64) ratio { return ratioOf(n, 1) }

func ratioOf(over, under int64) ratio {
	divisor := under
	for rest := over % divisor; rest != 0; {
		divisor, rest = rest, divisor%rest
	}
	if over, under = over/divisor, under/divisor; max(over, under) >= maxTerm {
		return ratio{large: big.NewRat(over, under)}
	}
	return ratio{over: over, under: under}
}

func fromBig(r *big.Rat) ratio {
	if r.Num().IsInt64() && r.Denom().IsInt64() {
		return ratioOf(r.Num().Int64(), r.Denom().Int64())
	}
	return ratio{large: r}
}

// decimalOf reads up to 12 digits and 24 decimal places, with a plus sign or none. Any other text is not known.
func decimalOf(text string) ratio {
	units, places, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	digits := units + places
	if digits == "" || len(units) > 12 || len(places) > 24 || strings.TrimLeftFunc(digits, isDigit) != "" {
		return ratio{}
	}
	if len(digits) > 18 { // That may not fit an int64.
		exact, _ := new(big.Rat).SetString(text)
		return fromBig(exact)
	}
	over, under := int64(0), int64(1)
	for _, digit := range digits {
		over = over*10 + int64(digit-'0')
	}
	for range places {
		under *= 10
	}
	return ratioOf(over, under)
}

func isDigit(r rune) bool { return '0' <= r && r <= '9' }

func (r ratio) known() bool { return r != ratio{} }

func (r ratio) big() *big.Rat {
	if r.large != nil {
		return r.large
	}
	return big.NewRat(r.over, r.under)
}

func (r ratio) times(other ratio) ratio {
	if r.large != nil || other.large != nil {
		return fromBig(new(big.Rat).Mul(r.big(), other.big()))
	}
	return ratioOf(r.over*other.over, r.under*other.under)
}

// per divides by a ratio that is above 0.
func (r ratio) per(other ratio) ratio {
	if other.large != nil {
		return r.times(ratio{large: new(big.Rat).Inv(other.large)})
	}
	return r.times(ratio{over: other.under, under: other.over})
}

// roundedUp is for one that is above 0, or is not known.
func (r ratio) roundedUp() ratio {
	if !r.known() || r.big().IsInt() {
		return r
	}
	below := new(big.Int).Quo(r.big().Num(), r.big().Denom())
	return fromBig(new(big.Rat).SetInt(below.Add(below, big.NewInt(1))))
}

func (r ratio) compare(other ratio) int {
	if r.large != nil || other.large != nil {
		return r.big().Cmp(other.big())
	}
	return cmp.Compare(r.over*other.under, other.over*r.under)
}

// equals is false if either is not known.
func (r ratio) equals(other ratio) bool { return r.known() && other.known() && r.compare(other) == 0 }

func (r ratio) isPositive() bool { return r.large != nil || r.over > 0 }

func (r ratio) String() string { return r.big().String() }

// plainNumber writes a decimal with no needless zero or sign, so that 6.0 is 6.
func plainNumber(text string) string {
	value := decimalOf(text)
	if !value.known() {
		return text
	}
	places, _ := value.big().FloatPrec()
	return value.big().FloatString(places)
}
