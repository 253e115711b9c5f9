package engine

import "strings"

// A nameRef stands for the name of a cell, an instance or a shim. Zero is the empty name.
type nameRef uint32

// names has all that a task has had since the engine was restored. Only operators make them, so they are few.
type names struct {
	list []string
	refs map[string]nameRef
}

func newNames() names { return names{[]string{""}, map[string]nameRef{"": 0}} }

func (n *names) refOf(name string) nameRef {
	ref, known := n.refs[name]
	if !known {
		ref, name = nameRef(len(n.list)), strings.Clone(name)
		n.list, n.refs[name] = append(n.list, name), ref
	}
	return ref
}
