package connector

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy"
)

func TestAnACKIsCreditedOnlyToTheCallThatItAnswers(t *testing.T) {
	listener := listenAnywhere(t)
	connection := connect(t, config.System{Protocol: config.ProtocolMLLP, Address: listener.Addr().String()}, time.Minute)
	system, err := listener.Accept()
	must(t, err)
	defer system.Close()

	reader := mllp.NewReader(system, wire.MaxReplyBytes)
	var controlIDs []string
	for _, vote := range []*batch.Vote{callVote("slow"), callVote("next"), {Call: "settled"}} {
		connection.Send([]*batch.Vote{vote})
		frame, err := reader.Next()
		must(t, err)
		message, err := er7.Parse(frame)
		must(t, err)
		controlIDs = append(controlIDs, "<"+vote.Call+">", message.Header().Field(10))
	}
	for _, ack := range []string{
		"MSA|AA|<slow>\rZCL|slow|PERFORMED\rOBX|1|ST|ref||late",
		// These answer no question, but may prove that a call was performed twice.
		"MSA|AA|<slow>\rZCL|slow|PERFORMED\rOBX|1|ST|ref||again",
		"MSA|AA|<slow>\rZCL|next|PERFORMED",
		"MSA|AA|\rZCL|next|PERFORMED",
		// None of these is a reply or a void.
		"MSA|AA|<slow>\rZCL|slow|VOID",
		"MSA|AA|<slow>\rZCL|settled|VOID",
		"MSA|AE|<slow>\rZCL|slow|PERFORMED",
		"MSA|AA|<slow>",
		"MSA|AA|<next>\rZCL|slow|PERFORMED",
		"MSA|AA|<next>",
		"MSA|AE|<next>\rZCL|next|PERFORMED",
		"MSA|AR|<next>\rZCL|next|PERFORMED",
		"MSA|CA|<next>\rZCL|next|PERFORMED",
		"MSA|AA|<next>\rZCL|next|VOID",
		"MSA|AE|<settled>\rZCL|settled|VOID",
		"MSA|AA|<settled>",
		"ZCL|next|PERFORMED",

		"MSA|AA|<next>\rZCL|next|PERFORMED\rOBX|1|ST|ref||own",
		"MSA|AA|<settled>\rZCL|settled|VOID",
	} {
		_, err := system.Write(mllp.Append(nil, append(er7.Header{}.Start(), strings.NewReplacer(controlIDs...).Replace(ack)...)))
		must(t, err)
	}
	for _, want := range []*wire.Reply{
		{Call: "slow", Body: []byte(`{"ref":"late"}`)},
		{Call: "slow", Body: []byte(`{"ref":"again"}`), Unasked: true},
		{Call: "next", Body: []byte(`{}`), Unasked: true},
		{Call: "next", Body: []byte(`{}`), Unasked: true},
		{Call: "next", Body: []byte(`{"ref":"own"}`)},
		{Call: "settled"},
	} {
		if reply := nextGoodReply(t, connection); !proto.Equal(reply, want) {
			t.Fatalf("got %v, want %v", reply, want)
		}
	}
	connection.Close()
	if frame, err := reader.Next(); err == nil {
		t.Errorf("sent again: %q", frame)
	}
}

func TestABadACKIsBlamedOnItsCallAndDoesNotEndTheConnection(t *testing.T) {
	listener := listenAnywhere(t)
	connection := connect(t, config.System{Protocol: config.ProtocolMLLP, Address: listener.Addr().String()}, time.Minute)
	system, err := listener.Accept()
	must(t, err)
	defer system.Close()

	const performed = "MSH|^~\\&|\rMSA|AA|CONTROL\rZCL|c|PERFORMED\rOBX|1|ST|ref||"
	reader := mllp.NewReader(system, wire.MaxReplyBytes)
	for _, c := range []struct{ ack, want string }{
		{performed + tooLong, "performed [c]"},
		{performed + "\xff", "performed [c]"},
		{performed + "r\rOBX|2|ST|ref||twice", "performed [c]"},
		{performed + pastKeeping, "endless [c]"},
		{"no header\rMSA|AA|CONTROL", "garbled [c]"},
		{"garbage", "garbled []"},
		{"MSH|^~\\&|\rMSA|AA|CONTROL\rZCL|c|VOID", "garbled [c]"},
		{"MSH|^~\\&|\rMSA|AE|CONTROL", "no answer [c]"},
		{performed + "r", `c {"ref":"r"}`},
	} {
		connection.Send([]*batch.Vote{callVote("c")})
		frame, err := reader.Next()
		must(t, err)
		message, err := er7.Parse(frame)
		must(t, err)
		go system.Write(mllp.Append(nil, []byte(strings.Replace(c.ack, "CONTROL", message.Header().Field(10), 1))))
		wantReceived(t, connection, c.want)
	}
}

func TestAnACKThatIsNotAAAnswersNothingButIsProofIfItSaysPerformed(t *testing.T) {
	listener := listenAnywhere(t)
	connection := connect(t, config.System{Protocol: config.ProtocolMLLP, Address: listener.Addr().String()}, time.Minute)
	system, err := listener.Accept()
	must(t, err)
	defer system.Close()

	connection.Send([]*batch.Vote{callVote("c")})
	frame, err := mllp.NewReader(system, wire.MaxReplyBytes).Next()
	must(t, err)
	message, err := er7.Parse(frame)
	must(t, err)
	const performed = "\rZCL|c|PERFORMED\rOBX|1|ST|ref||r"
	proof := &wire.Reply{Call: "c", Body: []byte(`{"ref":"r"}`), Unasked: true}
	for ack, want := range map[string]*wire.Reply{
		"MSA|AE|CONTROL" + performed:  proof,
		"MSA|CA|CONTROL" + performed:  proof,
		"MSA|AE|answered" + performed: proof,
		"MSA|AE|CONTROL\rZCL|c|VOID":  nil,
		"MSA|AE|CONTROL":              nil,
		"MSA|CA|CONTROL" + performed + "\rOBX|2|NM|remaining||100||||||P": {
			Call: "c", Body: []byte(`{"ref":"r","remaining":100,"marked_not_final":true}`), Unasked: true,
		},
	} {
		text := append(er7.Header{}.Start(), strings.Replace(ack, "CONTROL", message.Header().Field(10), 1)...)
		_, err := system.Write(mllp.Append(nil, text))
		must(t, err)
		_, err = connection.Receive()
		bad, isBad := errors.AsType[*BadReply](err)
		if !isBad || bad.Reports(pharmacy.Definition) != nil {
			t.Fatalf("%q was taken for an answer: %v", ack, err)
		}
		if got := bad.Proof(pharmacy.Definition); !proto.Equal(got, want) {
			t.Errorf("%q: got %v, want %v", ack, got, want)
		}
	}
}
