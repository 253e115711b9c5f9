// Package drugcode spells the codes of drugs, for the doors and the rules alike.
package drugcode

import "strings"

// Canonical gives a drug's code its one spelling. A US National Drug Code is printed
// as 4-4-2, 5-3-2 or 5-4-1 digits, and is the same code when a leading zero pads it to
// 5-4-2, with or without the hyphens. Any other code is returned as it is.
func Canonical(code string) string {
	if len(code) < len("4444-4444-22") || strings.Trim(code, "0123456789-") != "" {
		return code
	}
	parts, widths := strings.Split(code, "-"), []int{5, 4, 2}
	if len(parts) != len(widths) {
		return code
	}
	for i, digits := range parts {
		if len(digits) > widths[i] {
			return code
		}
		parts[i] = strings.Repeat("0", widths[i]-len(digits)) + digits
	}
	return strings.Join(parts, "")
}

// Within returns the codes in those texts that are more than a code: one that is padded, has
// its name beside it, or is listed with others. Any word of such a text may be a code.
func Within(texts []string) (codes []string) {
	for _, text := range texts {
		for word := range strings.FieldsFuncSeq(text, isInNoCode) {
			if word != text {
				codes = append(codes, Canonical(word))
			}
		}
	}
	return codes
}

func isInNoCode(r rune) bool {
	const alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ._-"
	return !strings.ContainsRune(alphabet, r)
}
