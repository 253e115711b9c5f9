package oncetest_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
)

// An exampleTest is as much of a test as Run needs, for an example, which has none.
type exampleTest struct{ testing.TB }

func (exampleTest) Helper()                  {}
func (exampleTest) Name() string             { return "Example" }
func (exampleTest) Context() context.Context { return context.Background() }
func (exampleTest) Log(...any)               {}
func (exampleTest) Logf(string, ...any)      {}

func (exampleTest) Fatal(args ...any) {
	fmt.Println("FAIL:", fmt.Sprint(args...))
	runtime.Goexit()
}

func (e exampleTest) Fatalf(format string, args ...any) { e.Fatal(fmt.Sprintf(format, args...)) }

func printVerdict(test func(testing.TB)) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		test(exampleTest{})
		fmt.Println("PASS")
	}()
	<-done
}
