package garbage

import (
	"bytes"
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// useHugePages moves the heap onto huge pages, unless the machine is set never to use them. It copies whatever is not
// on them yet, in the caller's time. To ask for them at each fault could leave a loop waiting while the kernel made room.
func useHugePages() {
	if setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps() // Without them the pages stay small, as they do before Linux 6.1.
	for _, m := range mappings {
		if inHeap := uintptr(unsafe.Pointer(m)); m.StartAddr <= inHeap && inHeap < m.EndAddr {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
