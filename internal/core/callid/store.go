package callid

import "strings"

// A system with the ability store answers a settle for any id that begins with StorePrefix with the name of its database.
const (
	StorePrefix = "store:"
	// AskStore is the id with which a new connection is asked.
	AskStore = StorePrefix + "name"
)

// IsStore reports whether the id is such a question's. No call's is, even in a cell that is named store.
func IsStore(id string) bool { return strings.HasPrefix(id, StorePrefix) && Name(id) == "" }
