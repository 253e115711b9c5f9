// Package apierror finds an error in a JSON body that came as a success.
package apierror

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// IsIn reports whether a body tells of an error in one of the ways that APIs commonly do.
func IsIn(body []byte) (has bool) {
	gjson.ParseBytes(body).ForEach(func(key, member gjson.Result) bool {
		is := func(values ...string) bool { return slices.Contains(values, strings.ToLower(member.Get("@ugly").Raw)) }
		switch strings.ToLower(key.Str) {
		case "error", "errors", "fault":
			has = !is(`null`, `false`, `0`, `""`, `[]`, `{}`, `"0"`, `"none"`, `"ok"`)
		case "success", "ok":
			has = is(`false`)
		case "status":
			has = is(`"error"`, `"fail"`, `"failed"`, `"failure"`)
		}
		return !has
	})
	return has
}
