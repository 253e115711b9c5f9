package load

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/history"
)

func TestAnACKIsReplacedByItsRecordOnlyIfTheyAgree(t *testing.T) {
	told := attemptOf("AE", "MSH|^~\\&\rMSA|AE|7\rERR||ORC^1|207|E|dose_limit|o1||rejected (dose_limit): no dose was or will be released\r")
	line := history.Attempt{Op: "order", Request: history.Request{Hospital: "h1", OrderID: "o1"}, HTTP: told.HTTP, Body: told.Body}
	for record, agrees := range map[string]bool{
		`{"position":3,"state":"rejected","reason":"dose_limit"}`:  true,
		`{"position":3,"state":"rejected","reason":"interaction"}`: false,
		`{"position":3,"state":"dispensed"}`:                       false,
		``:                                                         false,
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		if err := os.WriteFile(path, line.AppendLine(nil), 0o600); err != nil {
			t.Fatal(err)
		}
		err := replaceVerdicts(path, map[[2]string][]byte{{"h1", "o1"}: []byte(record)})
		if text, _ := os.ReadFile(path); (err == nil) != agrees || strings.Contains(string(text), "position") != agrees {
			t.Errorf("%s gave %v and %s", record, err, text)
		}
	}
}
