package pharmacy

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// A Name is the id of a course, or something that the assigner of an order's id is known by.
type Name struct {
	// Kind is only an assigner's. Two names of one kind are of two assigners if they differ.
	Kind string
	// Namespace is only a course's.
	Value, Namespace string
}

// Names is what a message calls those around its order, encoded. The JSON door and a restore leave it empty.
type Names string

// MaxCourses bounds the names of those that an order is a dose of. A door must refuse a new order that has more.
const MaxCourses = once.MaxParents

// otherNamePrefix has a character that no order's id has.
const otherNamePrefix = "~"

// OtherName stands for a number of a course that is not its id. It is no order's id, and equals no other kind's.
func OtherName(kind, number string) string {
	return otherNamePrefix + strconv.FormatUint(xxhash.Sum64String(kind+" "+number), 36)
}

// WithAssigner adds the names of whoever assigned the id, the surest first.
func (n Names) WithAssigner(names []Name) Names {
	var more stored.Names
	for _, name := range names {
		more.Assigner = append(more.Assigner, &stored.Name{Kind: name.Kind, Value: name.Value})
	}
	return n.with(&more)
}

// WithPatient adds the patient's aliases, which are digests of the numbers that other authorities gave.
func (n Names) WithPatient(aliases []string) Names { return n.with(&stored.Names{Patient: aliases}) }

// WithAsked adds the drugs that the prescriber asked for.
func (n Names) WithAsked(drugs []string) Names { return n.with(&stored.Names{Asked: drugs}) }

// OnlyAsked is among a Withdrawal's Drugs if the rest are only what the prescriber asked for. No drug has this name.
const OnlyAsked = "?"

// WithCourses adds the courses of the order with that id. It leaves out each that no cancellation could name.
func (n Names) WithCourses(orderID string, courses []Name) Names {
	var more stored.Names
	for _, course := range courses {
		if course.Value != orderID && namesACourse(course.Value) {
			more.Courses = append(more.Courses, &stored.Name{Value: course.Value, Namespace: asParticular(course.Namespace)})
		}
	}
	return n.with(&more)
}

func namesACourse(name string) bool {
	return once.CheckName("order_id", strings.TrimPrefix(name, otherNamePrefix)) == nil
}

func (n Names) with(more *stored.Names) Names {
	encoded, _ := more.MarshalVT() // It has only texts.
	return n + Names(encoded)
}

func (n Names) decode() *stored.Names {
	names := &stored.Names{}
	_ = names.UnmarshalVTUnsafe([]byte(n)) // What is damaged names nothing.
	return names
}

func (o order) courses() (ids []string) {
	if o.names == "" {
		return nil
	}
	for _, course := range o.names.decode().Courses {
		ids = append(ids, course.Value)
	}
	return ids
}
