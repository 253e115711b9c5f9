package usage

import "github.com/prometheus/procfs"

// Machine is what happened around the subjects.
type Machine struct {
	// StolenSeconds is the time for which the host ran something else on a processor that had work.
	StolenSeconds float64 `json:"stolen_s"`
	// Packets were sent by any process in the meter's network namespace.
	Packets uint64 `json:"packets"`
}

// readMachine counts from the boot, and leaves at zero what it can't read.
func readMachine() (m Machine) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	if stat, err := proc.Stat(); err == nil {
		m.StolenSeconds = stat.CPUTotal.Steal
	}
	if devices, err := proc.NetDev(); err == nil {
		m.Packets = devices.Total().TxPackets
	}
	return m
}

// since allows for a device that has gone, and its count with it.
func (m Machine) since(before Machine) Machine {
	return Machine{m.StolenSeconds - before.StolenSeconds, m.Packets - min(before.Packets, m.Packets)}
}
