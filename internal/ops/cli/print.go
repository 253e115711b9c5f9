package cli

import (
	"encoding/json"
	"io"
)

// PrintIndented prints JSON that a person may read too.
func PrintIndented(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
