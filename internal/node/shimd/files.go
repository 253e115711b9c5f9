package shimd

import (
	"fmt"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/setup/config"
)

// spareFiles is for canaries, HTTP sockets that are being renewed or replaced, and the shim's own files.
const spareFiles = 128

// checkFileLimit refuses a limit under which the sockets that wait for late replies could leave
// none for a new connection. The shim would then never call its system again.
func (d duty) checkFileLimit(name string, limit uint64) error {
	var instances []shim.Instance
	for _, in := range d.instances {
		instances = append(instances, in.Instance)
	}
	need := shim.MaxSockets(instances) + len(d.cells)*config.CellSize + monitorLimits.Strangers + spareFiles
	if limit < uint64(need) {
		return fmt.Errorf("%s needs up to %d open files, and may have %d: raise the hard limit, with LimitNOFILE or ulimit -Hn", name, need, limit)
	}
	return nil
}
