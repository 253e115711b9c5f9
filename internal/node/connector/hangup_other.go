//go:build !linux

package connector

import "net"

// hasHungUp needs Linux's POLLRDHUP. Elsewhere only a socket's reader notices its end.
func hasHungUp(net.Conn) bool { return false }
