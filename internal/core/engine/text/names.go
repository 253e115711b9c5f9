package text

import "strings"

// A Name stands for the name of a cell, an instance or a shim. Zero is the empty name.
type Name uint32

// Names has all that a task has had since the engine was restored. Only operators make them, so they are few.
type Names struct {
	list []string
	refs map[string]Name
}

// NewNames has only the empty one.
func NewNames() Names { return Names{[]string{""}, map[string]Name{"": 0}} }

// Ref adds the name if it is new.
func (n *Names) Ref(name string) Name {
	ref, known := n.refs[name]
	if !known {
		ref, name = Name(len(n.list)), strings.Clone(name)
		n.list, n.refs[name] = append(n.list, name), ref
	}
	return ref
}

// At returns the name where it lies, which must not be changed.
func (n *Names) At(ref Name) *string { return &n.list[ref] }
