package zcall

import (
	"encoding/json"
	"errors"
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

func TestEveryJSONValueIsCarriedInARequestAndInAReply(t *testing.T) {
	for _, value := range []string{`null`, `-1.50`, `1e-7`, `[1,2]`, `[""]`, `["a",null]`, `{}`, `{"a":{"b":["x|^~\\&\"\r"]}}`} {
		object := `{"v":` + value + `}`
		call, callErr := Question{"c", []byte(object)}.Encode("shop", "card", "1")
		answer, answerErr := EncodeAnswer(er7.Segment{}, "c", []byte(object))
		if callErr != nil || answerErr != nil {
			t.Errorf("%s can't be sent: %v, %v", object, callErr, answerErr)
			continue
		}
		message, _ := er7.Parse(call)
		if got, err := DecodeQuestion(message); string(got.Request) != object {
			t.Errorf("the request %s arrived as %s, %v", object, got.Request, err)
		}
		ack, _ := er7.Parse(answer)
		if got, err := (Question{Call: "c"}).DecodeAnswer(ack); string(got) != object {
			t.Errorf("the reply %s arrived as %s, %v", object, got, err)
		}
	}
}

func TestDataThatIsNotOneJSONValueIsUnreadable(t *testing.T) {
	for _, data := range []string{`^AP^PDF^Base64^1234`, `^AP^JSON^A^1,"released":true`, `^AP^JSON^A^`, `^AP^JSON^A^1~^AP^JSON^A^2`} {
		ack, _ := er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|1\rZCL|c|PERFORMED\rOBX|1|ED|v||" + data))
		if got, err := (Question{Call: "c"}).DecodeAnswer(ack); !errors.Is(err, ErrUnreadable) {
			t.Errorf("%s was read as %s, %v", data, got, err)
		}
	}
}

func TestAnObservationIsReadWholeOrNotAtAll(t *testing.T) {
	for obx, want := range map[string]string{ // One with no value is unreadable.
		`ST|v||CAB7^1001`: `"CAB7^1001"`, `ST|v||CAB7\S\1001`: `"CAB7^1001"`, `ST|v||CAB7&1`: `"CAB7\u00261"`, `ST|v||CAB7^&`: `"CAB7"`,
		"ST|v||CAB7^\xff": "", `NM|v||92^tabs`: "92", `ID|v||Y^Yes`: "true", `CWE|v||d1^Aspirin`: `["d1"]`,
		`ID|v||Y||||||F`: "true", `ID|v||Y||||||C`: "true", `ID|v||N||||||X`: "", `ID|v||N||||||W`: "", `ID|v||N||||||D`: "",
		`ID|v||Y||||||P`: "", `ST|v||R2||||||R`: "",
		`ID|v||N`: "false", `ID|v||N||||||F`: "false", `ID|v||N||||||P`: "", `ID|v||N||||||I`: "", `ID|v||N&Y`: "",
	} {
		ack, _ := er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|1\rZCL|c|PERFORMED\rOBX|1|" + obx))
		got, err := Question{Call: "c"}.DecodeAnswer(ack)
		if errors.Is(err, ErrUnreadable) != (want == "") || want != "" && string(got) != `{"v":`+want+`}` {
			t.Errorf("%q was read as %s, %v", obx, got, err)
		}
	}
}

func TestAValueThatIsNotFinalIsProofAndNotTheAnswer(t *testing.T) {
	ack, _ := er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|1\rZCL|c|PERFORMED\rOBX|1|ID|released||Y\rOBX|2|NM|remaining||100||||||P"))
	const want = `{"released":true,"remaining":100,"marked_not_final":true}`
	if reply, err := (Question{Call: "c"}).DecodeAnswer(ack); !errors.Is(err, ErrUnreadable) || string(reply) != want {
		t.Errorf("it was read as %s, %v", reply, err)
	}
	if call, proof := ProofIn(ack); call != "c" || string(proof) != want {
		t.Errorf("it proves %s of %q", proof, call)
	}
}

func TestAnACKMeansTheSameHoweverHL7SpellsIt(t *testing.T) {
	const head = "MSA|AA|1\rZCL|c|PERFORMED\rOBX|1|"
	for segments, want := range map[string]string{
		"MSA|AA |1\rZCL|c  |PERFORMED \rOBX|1|ST |ref ||r1  ||||||F ": `{"ref":"r1"}`,

		head + "ST|note||a ":                   `{"note":"a "}`,
		head + "ID|a||Y \rOBX|2|ID|b||N ":      `{"a":true,"b":false}`,
		head + "NM|a|| +0096\rOBX|2|NM|b||000": `{"a":96,"b":0}`,
		head + "NM|a||-00.50":                  `{"a":-0.50}`,
		head + "CWE|v||d1~d0\rADD|011~d2":      `{"v":["d1","d0011","d2"]}`,
		head + "CWE|v||11289^A^RXNORM^d1~d2":   `{"v":["11289","d2"],"v_alternates":["d1"]}`,
		head + "CWE|v||d1\rADD\rDSC|7":         "",
		head + "CWE|v||d1\rDSC|7":              "",
	} {
		ack, _ := Parse([]byte("MSH|^~\\&|\r" + segments))
		got, err := Question{Call: "c"}.DecodeAnswer(ack)
		if errors.Is(err, ErrUnreadable) != (want == "") || want != "" && string(got) != want {
			t.Errorf("%q was read as %s, %v", segments, got, err)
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

func TestACallNamesItsCharacterSetOnlyIfItNeedsOne(t *testing.T) {
	for by, want := range map[string]string{"Zoe": "", "Zoë": "UNICODE UTF-8"} {
		sent := Question{Call: "c", Request: []byte(`{"by":"` + by + `"}`)}
		text, err := sent.Encode("unidose", "cabinet", "1")
		if err != nil {
			t.Fatal(err)
		}
		message, _ := er7.Parse(text)
		if got, err := DecodeQuestion(message); message.Header().Field(18) != want || string(got.Request) != string(sent.Request) {
			t.Errorf("%q was read as %s (%v)", text, got.Request, err)
		}
	}
}

func TestAnERRIsPartOfTheReplyAndSpoilsAVoid(t *testing.T) {
	for err, want := range map[string]string{
		"ERR|||207^internal|E||||not charged": `,"errors":["207^internal E not charged"]`, "ERR||||F": `,"errors":["F"]`, "ERR|^^^207": `,"errors":["^^^207"]`,
		"ERR|||207|W": "", "ERR|||0|I": "", "ERR|||0^accepted": "", "ERR|^^^0": "", "ERR|": "",
	} {
		ack, _ := er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|1\r" + err + "\rZCL|c|PERFORMED\rOBX|1|ST|ref||r"))
		if got, _ := (Question{Call: "c"}).DecodeAnswer(ack); string(got) != `{"ref":"r"`+want+"}" {
			t.Errorf("with %s the reply is %s", err, got)
		}
		ack, _ = er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|1\r" + err + "\rZCL|c|VOID"))
		if _, flaw := (Question{Call: "c"}).DecodeAnswer(ack); (flaw == nil) != (want == "") {
			t.Errorf("with %s a void meets %v", err, flaw)
		}
	}
}
