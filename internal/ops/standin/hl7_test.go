package standin

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/node/zcall"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
)

func TestAStoreIsNamedOverHL7(t *testing.T) {
	spec := specOf("cabinet")
	spec.Protocol = config.ProtocolMLLP
	socket := serve(t, spec, logIn(t)).dial().socket
	question := zcall.Question{Call: "store:name"}
	message, _ := question.Encode("shop", "cabinet", "1")
	socket.Write(mllp.Append(nil, message))
	frame, _ := mllp.NewReader(socket, maxMessageBytes).Next()
	ack, _ := er7.Parse(frame)
	if reply, err := question.DecodeAnswer(ack); err != nil || !strings.HasPrefix(string(reply), `{"ref":"`) {
		t.Errorf("it was answered %q: %v", frame, err)
	}
}

func TestTheLongestRequestIsAnsweredHoweverItsEscapesSwellIt(t *testing.T) {
	spec := specOf("cabinet")
	spec.Protocol = config.ProtocolMLLP
	socket := serve(t, spec, logIn(t)).dial().socket
	rest := `"],` + requestText("o1", "d0001", 1)[1:]
	request := `{"tags":["","` + strings.Repeat(`","`, (32<<10-len(rest)-13)/3) + rest
	question := zcall.Question{Call: "c", Request: []byte(request)}
	message, err := question.Encode("shop", "cabinet", "1")
	if err != nil {
		t.Fatal(err)
	}
	socket.Write(mllp.Append(nil, message))
	frame, err := mllp.NewReader(socket, maxMessageBytes).Next()
	if err != nil {
		t.Fatalf("a message of %d bytes got %v", len(message), err)
	}
	ack, _ := er7.Parse(frame)
	if _, err := question.DecodeAnswer(ack); err != nil {
		t.Errorf("it was answered %q: %v", frame, err)
	}
}
