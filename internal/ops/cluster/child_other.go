//go:build !linux

package cluster

import "syscall"

// ChildAttributes leaves a node in its parent's process group. With no
// parent-death signal, Ctrl-C or a hang-up reaching it is the only backstop.
func ChildAttributes() *syscall.SysProcAttr { return nil }
