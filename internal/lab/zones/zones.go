// Package zones stands in for several machines on one. Each gets a network namespace
// and a TUN device, and a router in this process carries their packets, late or not at
// all. TCP is the kernel's own, so it meets delay and loss as it would on a real network.
//
// It needs Linux and the right to open /dev/net/tun, which root has.
package zones

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mtu is that of a cloud's network.
	mtu = 9000
	// These locate the version and the destination in an IPv4 header.
	headerBytes, destinationAt = 20, 16
)

// subnet exists only inside the namespaces, which have no way out.
var subnet = netip.MustParsePrefix("10.201.0.0/24")

// Address is that of the machine with that index.
func Address(index int) netip.Addr {
	address := subnet.Addr().As4()
	address[3] = byte(index + 1)
	return netip.AddrFrom4(address)
}

// Conditions are what a machine's network does to packets, on top of the way between zones.
type Conditions struct {
	// Each packet that it sends is late by Delay, and by a random part of Jitter.
	Delay, Jitter time.Duration
	// LossOut and LossIn are the shares that are lost of what it sends, and of what is sent to it.
	LossOut, LossIn float64
}

// A Network is some machines and the router between them.
type Network struct {
	machines  []*machine
	roundTrip func(from, to string) time.Duration
	workers   sync.WaitGroup
}

type machine struct {
	zone string
	// namespace is nil for the machine that this process is on.
	namespace, device *os.File
	conditions        atomic.Pointer[Conditions]
	inbound           *queue
}

// New makes a machine in each of the zones, with those round trips between two zones.
// The first machine is the caller's own, so the process must have been started by Isolate.
func New(roundTrip func(from, to string) time.Duration, zones ...string) (_ *Network, err error) {
	n := &Network{roundTrip: roundTrip}
	for i, zone := range zones {
		m := &machine{zone: zone}
		m.conditions.Store(new(Conditions))
		n.machines = append(n.machines, m)
		if i == 0 {
			m.device, err = joinFromHere(Address(i))
		} else {
			m.namespace, m.device, err = joinFromNewNamespace(Address(i))
		}
		if err == nil {
			m.inbound, err = newQueue()
		}
		if err != nil {
			n.Close()
			return nil, Unavailable(err)
		}
	}
	for _, m := range n.machines {
		n.workers.Go(func() { n.route(m) })
		n.workers.Go(func() { m.inbound.deliver(m.device) })
	}
	return n, nil
}

// Unavailable explains a failure to set zones up.
func Unavailable(err error) error {
	return fmt.Errorf("zones need Linux, nsenter, and root's rights to make network namespaces and open /dev/net/tun: %w", err)
}

// Command returns an argv that runs argv on a machine other than the first, in the same process.
func (n *Network) Command(index int, argv []string) []string {
	namespace := fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), n.machines[index].namespace.Fd())
	return append([]string{"nsenter", namespace}, argv...)
}

// Set replaces a machine's conditions.
func (n *Network) Set(index int, conditions Conditions) {
	n.machines[index].conditions.Store(&conditions)
}

// ShareLate is the share of the packets so far that the router delivered over Tolerance
// after their time. A machine that is short of processors raises it.
func (n *Network) ShareLate() float64 {
	var late, all int64
	for _, m := range n.machines {
		late, all = late+m.inbound.late.Load(), all+m.inbound.delivered.Load()
	}
	return float64(late) / float64(max(all, 1))
}

// Close cuts every machine off for good.
func (n *Network) Close() {
	for _, m := range n.machines {
		if m.inbound != nil {
			m.inbound.alarm.Close()
		}
		m.device.Close()
		m.namespace.Close()
	}
	n.workers.Wait()
}

// route queues what a machine sends, until its device is closed.
func (n *Network) route(from *machine) {
	buffer := make([]byte, mtu)
	for {
		length, err := from.device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if to := n.destination(buffer[:length]); to != nil {
			if delay, lost := n.fate(from, to); !lost {
				to.inbound.add(buffer[:length], delay)
			}
		}
	}
}

// destination is nil for a packet that is for no machine, such as IPv6's search for routers.
func (n *Network) destination(packet []byte) *machine {
	if len(packet) < headerBytes || packet[0]>>4 != 4 {
		return nil
	}
	address := netip.AddrFrom4([4]byte(packet[destinationAt:]))
	for i, m := range n.machines {
		if Address(i) == address {
			return m
		}
	}
	return nil
}

func (n *Network) fate(from, to *machine) (delay time.Duration, lost bool) {
	sender := from.conditions.Load()
	delay = sender.Delay + rand.N(sender.Jitter+1)
	if from.zone != to.zone {
		delay += n.roundTrip(from.zone, to.zone) / 2
	}
	return delay, rand.Float64() < sender.LossOut || rand.Float64() < to.conditions.Load().LossIn
}
