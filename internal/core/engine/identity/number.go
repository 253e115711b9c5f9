package identity

import (
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// Senders may number dockets as they do tasks, so one id may be a task's, a docket's, or both, and for two subjects.
// The rule: a message means a task or a docket only if its particulars fit that one. Resolve decides it once, before
// anything is written. If two commands decided it, the cancellation of Ann's task 1001 would first try the docket 1001,
// stop Bob's for good, and only then find the task.

// A Number is all that a cell has under the id of a cancellation.
type Number struct {
	// Task has no request if none has the id. It then has a cancellation if one has overtaken its task.
	Task *wire.Task
	// TaskMatch is NoMatch if the message contradicts that request or that cancellation.
	TaskMatch  Match
	TookEffect bool
	Children   Family
	// MayBeForgotten says that a task of the message's date may have expired, and HasBearers that the id is another name of some task.
	MayBeForgotten, HasBearers bool
	// Twin is nil unless the message has one.
	Twin *wire.Task
	// HasDocket says that one with the id is about a subject. OneSubject says that the task is about the same.
	HasDocket, OneSubject bool
	DocketMatch           Match
}

// A Family is what a cancellation finds among the listed children of its id.
type Family struct {
	// Names are those that it has looked under.
	Names, Meant []string
	// OthersRun says that some are in flight, and contradict it.
	OthersRun bool
}

// A Meaning says what a cancellation is to stop. With an objection it has neither part, and otherwise one or both.
type Meaning struct {
	// Task covers the id, whether or not its task has come, and its children.
	Task, Docket bool
	Objection    Objection
}

// An Objection says why a cancellation means nothing.
type Objection uint8

const (
	NoObjection Objection = iota
	// OtherTask and OtherDocket: what has the id contradicts the message.
	OtherTask
	OtherDocket
	// NoTask and TooOld: the id has no task, and an answer could hide one that has run or will.
	NoTask
	TooOld
	// HasTwin: the id has no task, and another door may have placed the one that is meant under another id.
	HasTwin
	// Ambiguous: the message fits a task and a docket equally well, and those are about two subjects.
	Ambiguous
)

// Resolve returns what the cancellation means.
func (n Number) Resolve(cancel *wire.Cancel) Meaning {
	objection := n.objection(cancel)
	fitsTask := n.Task.Request != nil && objection == NoObjection
	fitsDocket := n.HasDocket && n.DocketMatch != NoMatch
	stopsChildren := objection == NoObjection && len(n.Children.Meant) > 0
	switch {
	case fitsTask && fitsDocket && cancel.DocketFirst:
		return n.choose()
	case fitsTask:
		return Meaning{Task: true}
	case fitsDocket && cancel.DocketFirst:
		return Meaning{Task: stopsChildren, Docket: true}
	case fitsDocket: // A task that it means may be on its way.
		return Meaning{Task: objection == NoObjection, Docket: true}
	case n.HasDocket && cancel.DocketFirst && !stopsChildren:
		return Meaning{Objection: OtherDocket}
	case objection == NoObjection: // Either may yet come.
		return Meaning{Task: true, Docket: cancel.Namesake != nil && !n.HasDocket}
	case cancel.DocketFirst && n.mayAwaitDocket(cancel, objection):
		return Meaning{Docket: true}
	}
	return Meaning{Objection: objection}
}

// choose is for a message that fits both, and does not say that it is a task's.
func (n Number) choose() Meaning {
	switch sureOfTask, sureOfDocket := n.TaskMatch == SureMatch, n.DocketMatch == SureMatch; {
	case sureOfTask != sureOfDocket:
		return Meaning{Task: sureOfTask, Docket: sureOfDocket}
	case !n.OneSubject:
		return Meaning{Objection: Ambiguous}
	}
	return Meaning{Task: !n.TookEffect, Docket: true}
}

// objection is to taking the message for the cancellation of a task.
func (n Number) objection(cancel *wire.Cancel) Objection {
	isRepeat := n.Task.Cancellation != nil
	switch {
	case n.TaskMatch == NoMatch:
		return OtherTask
	case n.Task.Request != nil:
		return NoObjection
	case cancel.Holds && !isRepeat:
		return NoTask
	case len(n.Children.Meant) > 0:
		return NoObjection
	case n.Children.OthersRun:
		return OtherTask
	case n.Twin != nil && n.Twin.Request != nil && n.Twin.Result != planning.Failed:
		return HasTwin
	case n.MayBeForgotten:
		return TooOld
	case cancel.OnlyIfKnown && !isRepeat, cancel.ReadBy != 0 && n.HasBearers:
		return NoTask
	}
	return NoObjection
}

// mayAwaitDocket reports whether the message can be kept for a docket that has yet to come, though not for a task.
// One that contradicts a task can't: it may be that task's, with a wrong name, and its sender must be told.
func (n Number) mayAwaitDocket(cancel *wire.Cancel, objection Objection) bool {
	if n.Task.Request != nil || n.Children.OthersRun || cancel.OnlyIfKnown {
		return false
	}
	return objection != HasTwin && (objection != NoTask || cancel.Holds)
}

// An Arrival is what the rules are told of a new fact, so that they can decide once what its id names.
type Arrival struct {
	// Named is the request of the task that has the id which its plan names, if there is one.
	Named     []byte
	MayRepeat bool
	// Logged has the calls that a replay has found of a forgotten fact with its id.
	Logged []*wire.Evidence
	// Subject is the standing of its own, and may be nil.
	Subject *wire.Subject
	AheadMS int64
}
