package connector

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
)

func TestAQuestionAskedApartEndsWhateverComesOfIt(t *testing.T) {
	const answer = `{"call":"c","reply":{}}` + "\n"
	for _, c := range []struct {
		sent, want string
		callTime   time.Duration
	}{
		{"<html>\n" + `{"call":"d","void":true}` + "\n" + answer, "reply", time.Minute},
		{`{"call":"c","reply":{"note":"` + tooLong + `"}}` + "\n", "performed", time.Minute},
		{strings.Repeat("x", 2*maxMessageBytes), "endless", time.Minute},
		{`{"reply":{"note":"a line that trickles`, "nothing", 10 * time.Millisecond},
	} {
		listener := listenAnywhere(t)
		go func() {
			if socket, err := listener.Accept(); err == nil {
				defer socket.Close()
				_, _ = bufio.NewReader(socket).ReadString('\n')
				_, _ = io.WriteString(socket, c.sent)
				_, _ = io.Copy(io.Discard, socket)
			}
		}()
		connector := &Connector{System: &config.System{Address: listener.Addr().String()}, CallTime: c.callTime}
		got := "nothing"
		switch reply, bad, _ := connector.Ask(t.Context(), "c", nil); {
		case reply != nil && reply.Call == "c":
			got = "reply"
		case bad != nil && bad.Performed:
			got = "performed"
		case bad != nil && bad.Endless && bad.Calls[0] == "c":
			got = "endless"
		}
		if got != c.want {
			t.Errorf("%.40q gave %s, want %s", c.sent, got, c.want)
		}
	}
}

func TestAQuestionAskedApartTellsSilenceFromHalfAnAnswer(t *testing.T) {
	for _, sent := range []string{"", `{"reply":`} {
		listener := listenAnywhere(t)
		go func() {
			if socket, err := listener.Accept(); err == nil {
				defer socket.Close()
				_, _ = bufio.NewReader(socket).ReadString('\n')
				_, _ = io.WriteString(socket, sent)
			}
		}()
		connector := &Connector{System: &config.System{Address: listener.Addr().String()}, CallTime: time.Minute}
		if reply, bad, heard := connector.Ask(t.Context(), "c", nil); reply != nil || bad != nil || heard != (sent != "") {
			t.Errorf("%q gave %v and %v, and heard is %v", sent, reply, bad, heard)
		}
	}
}

func TestAQuestionAskedApartOverHTTPOpensOneSocket(t *testing.T) {
	system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"call":"c","void":true}`) })
	connector := &Connector{System: &config.System{Protocol: config.ProtocolHTTP, Address: system.Listener.Addr().String(), Sockets: 64}, CallTime: time.Minute}
	reply, bad, heard := connector.Ask(t.Context(), "c", nil)
	if reply.GetCall() != "c" || len(reply.Body) > 0 || !heard || system.sockets.Load() != 1 {
		t.Errorf("it got %v and %v on %d sockets", reply, bad, system.sockets.Load())
	}
}

func TestAQuestionAskedApartOverHTTPMayOutlastACallsTime(t *testing.T) {
	const callTime = 500 * time.Millisecond
	var arrived atomic.Bool
	system := startWebSystem(t, func(w http.ResponseWriter, _ *http.Request) {
		arrived.Store(true)
		time.Sleep(2 * callTime)
		_, _ = io.WriteString(w, `{"call":"c","void":true}`)
	})
	connector := &Connector{System: &config.System{Protocol: config.ProtocolHTTP, Address: system.Listener.Addr().String(), Sockets: 64}, CallTime: callTime}
	for !arrived.Load() { // A starved machine may hand the question back.
		if reply, bad, _ := connector.AskUntilDone(t.Context(), &batch.Vote{Call: "c"}, nil, nil); arrived.Load() && reply.GetCall() != "c" {
			t.Errorf("it got %v and %v", reply, bad)
		}
	}
}

func TestAnACKThatSaysPerformedToAQuestionAskedApartIsProofBeforeItsVoid(t *testing.T) {
	listener := listenAnywhere(t)
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			frame, _ := mllp.NewReader(socket, maxMessageBytes).Next()
			question, _ := er7.Parse(frame)
			for _, ack := range []string{"MSA|AE|CONTROL\rZCL|c|PERFORMED\rOBX|1|ST|ref||r", "MSA|AA|CONTROL\rZCL|c|VOID"} {
				ack = strings.Replace(ack, "CONTROL", question.Header().Field(10), 1)
				_, _ = socket.Write(mllp.Append(nil, append(er7.Header{}.Start(), ack...)))
			}
			_, _ = io.Copy(io.Discard, socket)
		}
	}()
	connector := &Connector{System: &config.System{Protocol: config.ProtocolMLLP, Address: listener.Addr().String()}, CallTime: time.Minute}
	var proof string
	if reply, _, _ := connector.Ask(t.Context(), "c", func(bad *BadReply) { proof = string(bad.Body) }); reply == nil || proof != `{"ref":"r"}` {
		t.Errorf("the answer was %v, and the proof %q", reply, proof)
	}
}
