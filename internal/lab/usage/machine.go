package usage

import "github.com/prometheus/procfs"

// Machine is what happened around the subjects.
type Machine struct {
	// StolenSeconds is the time for which the host ran something else on a processor that had work.
	StolenSeconds float64 `json:"stolen_s"`
	// IdleSeconds includes the waits for a disk, and KernelSeconds the interrupts.
	IdleSeconds    float64 `json:"idle_s"`
	KernelSeconds  float64 `json:"kernel_s"`
	ProgramSeconds float64 `json:"program_s"`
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
		t := stat.CPUTotal
		m.StolenSeconds, m.IdleSeconds, m.KernelSeconds, m.ProgramSeconds = t.Steal, t.Idle+t.Iowait, t.System+t.IRQ+t.SoftIRQ, t.User+t.Nice
	}
	if devices, err := proc.NetDev(); err == nil {
		m.Packets = devices.Total().TxPackets
	}
	return m
}

// since allows for a device that has gone, and its count with it.
func (m Machine) since(before Machine) Machine {
	return Machine{
		m.StolenSeconds - before.StolenSeconds, m.IdleSeconds - before.IdleSeconds, m.KernelSeconds - before.KernelSeconds,
		m.ProgramSeconds - before.ProgramSeconds, m.Packets - min(before.Packets, m.Packets),
	}
}
