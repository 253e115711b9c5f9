package cli

import (
	"encoding/json"
	"io"
)

// printIndented prints JSON that a person may read too.
func printIndented(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
