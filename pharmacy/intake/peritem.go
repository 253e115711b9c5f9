package intake

import (
	"errors"
	"regexp"
)

var (
	shareOfAPack = regexp.MustCompile(`^1/[1-9]\d{0,5}$`)
	// grouped is thousands in some countries, as 2.500 is. As a decimal it would need no last zero.
	grouped = regexp.MustCompile(`^\+?[1-9]\d{0,2}\.\d\d0$`)
)

// amountPerItem reads how much of a unit one item is. It takes only what no label could mean otherwise:
// a label writes two strengths as 8/2 or 1/20, and a concentration as 250/5.
func amountPerItem(unit, text string) (ratio, error) {
	held := decimalOf(text)
	switch {
	case grouped.MatchString(text):
		return ratio{}, errors.New("may or may not be thousands: write thousands with no point, and a decimal with no last zero")
	case held.known():
	case isMeasure(unit):
		return ratio{}, errors.New("must be one decimal number, such as 0.5: for a label with two strengths, give the one that orders use")
	case !shareOfAPack.MatchString(text):
		return ratio{}, errors.New("must be a decimal number, or 1/N for a pack of N")
	default:
		held = whole(1).per(decimalOf(text[len("1/"):]))
	}
	if !held.isPositive() {
		return ratio{}, errors.New("must be above 0")
	}
	return held, nil
}
