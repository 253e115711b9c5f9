package record

import (
	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
)

// OverrideFields are as Fields, in an application that has overrides.
var OverrideFields = []string{"overrides", "override"}

func (r *Record) appendOverride(to []byte) ([]byte, error) {
	shown := struct {
		*Signature
		Waives []string `json:"waives"`
	}{SignatureOf(r.Overriding.Signature), r.Overriding.Waived}
	first, _ := engine.FirstOf(r.Id)
	return json.Append(appendName(appendText(append(to, ','), "overrides", first), "override"), shown, json.EscapeHTML)
}
