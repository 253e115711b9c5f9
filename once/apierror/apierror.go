// Package apierror finds an error in a JSON body that came as a success.
package apierror

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// IsIn reports whether a body tells of an error in one of the ways that APIs commonly do.
func IsIn(body []byte) bool {
	for key, member := range gjson.ParseBytes(body).ForEach {
		if tellsOfError(strings.ToLower(key.Str), member) {
			return true
		}
	}
	return false
}

func tellsOfError(name string, member gjson.Result) bool {
	switch name {
	case "error", "errors", "fault":
		return !meansNone(member)
	case "success", "ok":
		return member.Type == gjson.False
	case "status":
		return isAnyOf(member, "error", "fail", "failed", "failure")
	}
	return false
}

// meansNone is for a member that some APIs send with every success, as {"code": 0, "message": "done"}.
func meansNone(member gjson.Result) bool {
	if isWarning(member) && !hasFailingStatus(member) {
		return true
	}
	if code := member.Get("code"); member.IsObject() && code.String() != "" {
		saysOK := code.String() == "200" && isBlank(member.Get("message"))
		return isBlank(code) || saysOK
	}
	for _, part := range member.ForEach { // A value with no parts is its own.
		if !isBlank(part) && !isWarning(part) {
			return false
		}
	}
	return true
}

func isWarning(item gjson.Result) bool {
	return slices.ContainsFunc([]string{"severity", "level"}, func(name string) bool {
		return isAnyOf(item.Get(name), "warning", "warn", "info", "information")
	})
}

// hasFailingStatus is for a refusal that has only the level at which its server logged it.
func hasFailingStatus(member gjson.Result) bool {
	return slices.ContainsFunc([]string{"code", "status"}, func(name string) bool {
		status := member.Get(name).Int()
		return status >= 400 && status < 600
	})
}

func isBlank(value gjson.Result) bool {
	isZero := strings.Trim(value.String(), "0.[]{} ") == ""
	return isZero || isAnyOf(value, "false", "none", "ok", "success", "no_error", "no error", "noerror")
}

func isAnyOf(value gjson.Result, words ...string) bool {
	return slices.Contains(words, strings.ToLower(value.String()))
}
