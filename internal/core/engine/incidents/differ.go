package incidents

import "github.com/tidwall/gjson"

// Differ reports whether a logged JSON object contradicts the one that it should be. A member that either lacks
// says nothing, and 2, 2.0 and "2" are alike, since a log may have been converted from a vendor's own.
func Differ(expected string, logged []byte) (differ bool) {
	members := gjson.ParseBytes(logged)
	gjson.Parse(expected).ForEach(func(name, value gjson.Result) bool {
		other := members.Get(gjson.Escape(name.Str))
		isKnown := value.Type != gjson.Null && other.Type != gjson.Null
		differ = isKnown && value.String() != other.String()
		return !differ
	})
	return differ
}
