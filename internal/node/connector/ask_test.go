package connector

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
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
		switch reply, bad := connector.Ask(t.Context(), "c"); {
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
