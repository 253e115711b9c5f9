package app

import (
	"bytes"
	"encoding/json"
)

// wordedFields are the JSON names that Marshal and Unmarshal translate.
var wordedFields = [...]string{`"{tenant}":`, `"{subject}":`, `"{task}_id":`}

// Marshal is json.Marshal for a value whose fields are tagged with names such as
// `json:"{tenant}"`. The value must hold no JSON from outside.
func (d *Definition) Marshal(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	for _, field := range wordedFields {
		encoded = bytes.ReplaceAll(encoded, []byte(field), []byte(d.Say(field)))
	}
	return encoded, err
}

// Unmarshal reads what Marshal wrote.
func (d *Definition) Unmarshal(encoded []byte, value any) error {
	for _, field := range wordedFields {
		encoded = bytes.ReplaceAll(encoded, []byte(d.Say(field)), []byte(field))
	}
	return json.Unmarshal(encoded, value)
}
