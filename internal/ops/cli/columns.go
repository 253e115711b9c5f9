package cli

import (
	"encoding/json"
	"strings"
)

// The application chooses which members of a doubt or an incident its table shows. These
// functions return those columns with a tab before each.

func headings(members []string) (row string) {
	for _, name := range members {
		row += "\t" + strings.ToUpper(strings.ReplaceAll(name, "_", " "))
	}
	return row
}

func columns(object json.RawMessage, members []string) (row string) {
	var values map[string]json.RawMessage
	_ = json.Unmarshal(object, &values) // The client has decoded it once already.
	for _, name := range members {
		text := string(values[name])
		switch {
		case text == "true":
			text = "yes"
		case text == "false":
			text = "no"
		case !strings.Contains(text, `\`): // An escape stays one, so that a request can't drive the terminal.
			text = strings.Trim(text, `"`)
		}
		row += "\t" + text
	}
	return row
}
