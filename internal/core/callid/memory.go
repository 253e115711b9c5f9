package callid

import (
	"strconv"
	"strings"
)

const memoryPrefix = StorePrefix + "since:"

// MemoryQuiz returns an id that a system settles with a reply only if it has forgotten no call of the tenant that
// was sent since that time. A system that is restored, or that lets its records expire, keeps its name and fails this.
func MemoryQuiz(tenant string, sinceMS int64) string {
	return memoryPrefix + tenant + ":" + strconv.FormatInt(sinceMS, 10)
}

// ParseMemoryQuiz reports false for any other id.
func ParseMemoryQuiz(id string) (tenant string, sinceMS int64, is bool) {
	rest, is := strings.CutPrefix(id, memoryPrefix)
	if !is {
		return "", 0, false
	}
	tenant, digits, _ := strings.Cut(rest, ":")
	sinceMS, err := strconv.ParseInt(digits, 10, 64)
	return tenant, sinceMS, err == nil
}
