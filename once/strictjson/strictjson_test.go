package strictjson

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
)

func readA(text []byte) ([]byte, error) {
	var values [1][]byte
	if err := Members(text, []string{"a"}, values[:]); err != nil {
		return nil, err
	}
	return values[0], Check(text)
}

func TestWhatParsersCouldDisagreeOnIsRefused(t *testing.T) {
	for _, text := range []string{
		`{"a":1,"a":2}`, `{"a":1,"A":2}`, `{"A":1}`, `{"a":1,"\u0061":2}`, "{\"a\":\"\xff\"}",
		`{"a":1} {"a":2}`, `{"a":1`, `{"a":1,}`, `{"a":"`, `{a:1}`, `{"a":tru}`, `[]`, `null`, ``,
		`{"b":` + strings.Repeat("[", 1<<20) + strings.Repeat("]", 1<<20) + `}`,
	} {
		if value, err := readA([]byte(text)); err == nil {
			t.Errorf("%.40q is read, with a = %s", text, value)
		}
	}
}

func FuzzAnotherParserReadsTheSameMember(f *testing.F) {
	f.Add([]byte(` { "b" : {"a":"}\","}, "a" : [1, {"c":2}] } `))
	f.Add([]byte(`{"\u0061":null}`))
	f.Add([]byte(`{}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		got, err := readA(text)
		var want struct{ A json.RawMessage }
		if err == nil && (json.Unmarshal(text, &want) != nil || !bytes.Equal(got, want.A)) {
			t.Fatalf("in %q, a is read as %q, and by encoding/json as %q", text, got, want.A)
		}
	})
}

func FuzzWhatPassesIsJSONToTheStandardLibraryToo(f *testing.F) {
	for _, text := range []string{`{"a":[1,-0.5e+3,true,null,"\u00e9\n"]}`, `{"a":01}`, `{"a":1,}`, `"\x"`, "\"\t\"", `{} {}`, `-`, `1.`, `[nul]`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if Check(text) == nil && !json.Valid(text) {
			t.Errorf("%q passes", text)
		}
	})
}
