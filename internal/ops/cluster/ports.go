package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"larchfield.example/unidose/internal/setup/layout"
)

const (
	// lowestBasePort keeps clear of a deployment at the default port.
	lowestBasePort = 10_000
	// usualEphemeralStart is Linux's default, and is below that of macOS.
	usualEphemeralStart = 32_768
	portAttempts        = 100
)

// ReservePorts finds a base port for a deployment of that many cells on
// loopback. The ports are below the ephemeral range if there is room, so that no
// outgoing connection takes one while its node is down. Until release is called
// no other caller, in any process, is given any of them.
func ReservePorts(cells int) (basePort int, release func(), err error) {
	choices := (ephemeralStart()-lowestBasePort)/layout.PortsPerCell - cells + 1
	if cells < 1 || choices < 1 {
		return 0, nil, fmt.Errorf("there is no room for the ports of %d cells", cells)
	}
	for range portAttempts {
		basePort = lowestBasePort + rand.IntN(choices)*layout.PortsPerCell
		if release, err = reserve(basePort, cells); err == nil {
			return basePort, release, nil
		}
	}
	return 0, nil, fmt.Errorf("found no free ports for %d cells: %w", cells, err)
}

// reserve checks that every port is free. As a claim on each block it holds
// the first port for UDP, since a stand-in with many instances needs them all for TCP.
func reserve(basePort, cells int) (release func(), err error) {
	var claims []net.PacketConn
	release = func() {
		for _, claim := range claims {
			claim.Close()
		}
	}
	for offset := range cells * layout.PortsPerCell {
		address := "127.0.0.1:" + strconv.Itoa(basePort+offset)
		if offset%layout.PortsPerCell == 0 {
			claim, err := net.ListenPacket("udp", address)
			if err != nil {
				release()
				return nil, err
			}
			claims = append(claims, claim)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			release()
			return nil, err
		}
		listener.Close()
	}
	return release, nil
}

func ephemeralStart() int {
	const leastRoom = 20 * layout.PortsPerCell
	var start int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	if _, err := fmt.Sscan(string(text), &start); err != nil || start < lowestBasePort+leastRoom {
		return usualEphemeralStart
	}
	return start
}
