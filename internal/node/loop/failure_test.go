package loop_test

import (
	"errors"
	"testing"

	"larchfield.example/unidose/internal/node/loop"
)

func TestNothingReachesACoreThatHasFailedEvenInTheSameTurn(t *testing.T) {
	var failure error
	full := errors.New("the disk is full")
	l := loop.New(func() {}, func() (bool, error) {
		t.Error("it was flushed")
		return false, failure
	})
	l.Failure = func() error { return failure }
	l.Post(func() { failure = full })
	l.Post(func() { t.Error("a later event ran") })
	if err := l.Run(t.Context()); err != full {
		t.Errorf("it ended with %v", err)
	}
}

func TestACallDuringWhichTheCoreFailsReportsFalse(t *testing.T) {
	var failure error
	l := loop.New(func() {}, func() (bool, error) { return false, failure })
	l.Failure = func() error { return failure }
	go func() { _ = l.Run(t.Context()) }()
	if l.Call(func() { failure = errors.New("a read failed") }) {
		t.Error("what the event saw would be used")
	}
}
