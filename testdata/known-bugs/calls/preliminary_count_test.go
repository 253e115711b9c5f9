// Copy to: internal/node/zcall

package zcall

import (
	"testing"

	"larchfield.example/unidose/once/er7"
)

// The final ACK may give another count, and two replies that differ are taken for two performances.
func TestAPreliminaryCountIsNotTheAnswer(t *testing.T) {
	ack, _ := er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|1\rZCL|c|PERFORMED\rOBX|1|NM|remaining||100||||||P"))
	if reply, err := (Question{Call: "c"}).DecodeAnswer(ack); err == nil {
		t.Errorf("it was taken for the answer %s", reply)
	}
}
