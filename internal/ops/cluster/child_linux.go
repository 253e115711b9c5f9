package cluster

import "syscall"

// ChildAttributes has the kernel kill a node when its parent dies, however that
// happens. A group of its own keeps Ctrl-C from reaching the node before Close.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
