package apierror

import "testing"

func TestOnlyAnErrorIsFound(t *testing.T) {
	for body, want := range map[string]bool{
		`{"error":"busy"}`: true, `{"Errors":[{"code":7}]}`: true, `{"error":{"code":5,"message":""}}`: true, `{"error":true}`: true,
		`{"error":{"code":null,"message":"busy"}}`: true, `{"success":false}`: true, `{"status":"FAILED"}`: true, `{"error":100}`: true,

		`{"ref":"r"}`: false, `{"error":null}`: false, `{"error":0.0}`: false, `{"errors":[ ]}`: false, `{"error":"NO_ERROR"}`: false,
		`{"error":{"code":"000","message":"done"}}`: false, `{"error":{"message":"","details":[]}}`: false, `{"error":""}`: false,

		`{"error":{"code":200,"message":"OK"}}`: false, `{"error":{"code":200,"message":"jammed"}}`: true,
		`{"errors":[{"severity":"warning","text":"low"}]}`: false, `{"errors":[{"level":"INFO"},{"severity":"error"}]}`: true,
		`{"error":{"severity":"warning","message":"low"}}`: false, `{"error":{"level":"info","code":7}}`: false, `{"error":{"severity":"fatal"}}`: true,
		`{"error":{"level":"warn","code":429}}`: true, `{"error":{"level":"warn","status":"503"}}`: true,
	} {
		if IsIn([]byte(body)) != want {
			t.Errorf("an error is found in %s: %t", body, !want)
		}
	}
}
