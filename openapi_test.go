package unidose_test

import (
	"regexp"
	"strings"
	"testing"
)

// A generated Java client holds any other in 32 bits, and throws when it meets a larger one.
func TestEachIntegerOfTheAPISaysHowLargeItMayBe(t *testing.T) {
	integer := regexp.MustCompile(`type: integer(, format: int(32|64)|, minimum: \d+, maximum: \d{1,9}\b|, enum:)?`)
	for line := range strings.Lines(textOf(t, "pharmacy/doors/openapi.yaml")) {
		for _, match := range integer.FindAllStringSubmatch(line, -1) {
			if match[1] == "" {
				t.Errorf("in openapi.yaml, write `type: integer, format: int64` in: %s", strings.TrimSpace(line))
			}
		}
	}
}
