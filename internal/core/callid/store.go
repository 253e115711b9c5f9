package callid

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// A system with the ability store answers a settle for any id that begins with StorePrefix with the name of its database.
const (
	StorePrefix = "store:"
	// AskStore is the id with which a new connection is asked.
	AskStore = StorePrefix + "name"
)

// IsStore reports whether the id is such a question's. No call's is, even in a cell that is named store.
func IsStore(id string) bool { return strings.HasPrefix(id, StorePrefix) && Name(id) == "" }

// QuizPassedBy returns the quiz that the author of that answer to a settle would pass, or "". A database's quiz has a hash of its name.
func QuizPassedBy(id string, reply []byte) string {
	if len(reply) == 0 {
		return ""
	}
	if _, _, ofMemory := ParseMemoryQuiz(id); ofMemory || !IsStore(id) {
		return id
	}
	name := gjson.GetBytes(reply, "ref").String()
	if name == "" {
		return ""
	}
	return StorePrefix + strconv.FormatUint(xxhash.Sum64String(name), 16)
}
