package flood

import (
	"fmt"
	"io"
	"net"
	"strings"
)

// Repeated sends that text over TLS again and again, as fast as it is taken, and discards the answers.
func Repeated(text string) Behaviour {
	return func(conn net.Conn) {
		secured := secure(conn)
		go func() { _, _ = io.Copy(io.Discard, secured) }() // The writer meets any error too.
		for err := error(nil); err == nil; {
			_, err = io.WriteString(secured, text)
		}
	}
}

// Brackets puts bodies that are nothing but opening brackets.
func Brackets(path, token string) Behaviour {
	const length = 64_000
	return Repeated(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		path, token, length, strings.Repeat("[", length)))
}

// Messages sends HL7 messages with that token, which may be empty, and those segments after the header.
func Messages(facility, token, segments string) Behaviour {
	return Repeated("\x0bMSH|^~\\&|cpoe|" + facility + "|unidose||20200101000000+0000|" + token + "|RDE^O11|1|P|2.5.1\rPID|1||p\r" + segments + "\x1c\r")
}
