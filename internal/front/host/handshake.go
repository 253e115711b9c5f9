package host

import (
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// handshakeWarnings keeps anyone who can reach a port from filling the log.
var handshakeWarnings = rate.NewLimiter(rate.Every(time.Minute), 10)

// WarnOfHandshake is told why one failed. It passes over a connection that only ended, as a probe's does.
func WarnOfHandshake(door, why string) {
	if spoke := strings.Contains(why, "tls: ") || strings.Contains(why, "HTTPS"); spoke && handshakeWarnings.Allow() {
		slog.Warn("a client could not begin TLS, which this port requires", "door", door, "error", why[:min(len(why), 300)])
	}
}
