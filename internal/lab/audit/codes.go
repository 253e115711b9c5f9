package audit

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var nationalDrugCode = regexp.MustCompile(`^(\d{0,5})-(\d{0,4})-(\d{0,2})$`)

// spelled pads a National Drug Code to its eleven digits, and leaves any other code as it is.
func spelled(code string) string {
	if len(code) < len("4444-4444-22") {
		return code
	}
	if parts := nationalDrugCode.FindStringSubmatch(code); parts != nil {
		return fmt.Sprintf("%05s%04s%02s", parts[1], parts[2], parts[3])
	}
	return code
}

func sameDrug(a, b string) bool { return a == b || spelled(a) == spelled(b) }

// interactsWith reports whether a formulary's reply has the drug as any word of an entry, or of an entry's alternate code.
func (r *reply) interactsWith(drug string) bool {
	hasDrug := func(entry string) bool {
		return slices.ContainsFunc(strings.FieldsFunc(entry, isInNoCode), func(word string) bool { return sameDrug(word, drug) })
	}
	return slices.ContainsFunc(r.Interacts, hasDrug) || slices.ContainsFunc(r.Alternates, hasDrug)
}

func isInNoCode(r rune) bool {
	return !strings.ContainsRune("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ._-", r)
}
