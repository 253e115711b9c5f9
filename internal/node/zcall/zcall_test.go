package zcall

import (
	"encoding/json"
	"testing"

	"larchfield.example/unidose/once/er7"
)

func TestAReplyComesBackByteForByte(t *testing.T) {
	for _, reply := range []string{`{}`, `{"ref":"a|b","listed":true,"max":-4,"interacts":[],"with":["d1","d2"],"controlled":false}`} {
		text, err := EncodeAnswer(er7.Segment{}, "c", []byte(reply))
		if err != nil {
			t.Fatal(err)
		}
		ack, _ := er7.Parse(text)
		if got, err := (Question{Call: "c"}).DecodeAnswer(ack); string(got) != reply {
			t.Errorf("%s came back as %s, %v", reply, got, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("MSH|^~\\&|||||||ZCL^Z01\rMSA|AA|1\rZCL|c|PERFORMED\rOBX|1|NM|a||1\rOBX|2|CWE|b||x~y"))
	f.Add([]byte("MSH|^~\\&|||||||ZCL^Z02\rMSA|AA|1\rZCL|c|VOID"))
	f.Fuzz(func(t *testing.T, text []byte) {
		message, _ := er7.Parse(text)
		if q, err := DecodeQuestion(message); err == nil && q.Request != nil && !json.Valid(q.Request) {
			t.Fatalf("the request is %q", q.Request)
		}
		// A call that was not a settle can't be void.
		if reply, err := (Question{"c", []byte("{}")}).DecodeAnswer(message); err == nil && !json.Valid(reply) {
			t.Fatalf("the reply is %q", reply)
		}
	})
}
