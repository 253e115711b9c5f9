package app

import (
	"context"
	"crypto/tls"
	"errors"
	"time"
)

// ErrNotPerformed is once.ErrNotPerformed.
var ErrNotPerformed = errors.New("the call was not performed, and never will be")

// An Opener connects to an outside system that the application reaches by its own code.
type Opener func(ctx context.Context, instance, address string, secured *tls.Config) (*System, error)

// System is once.System. Its functions never panic, and their replies are JSON.
type System struct {
	Perform func(ctx context.Context, call string, request []byte) (reply []byte, err error)
	// Settle and Store may be nil.
	Settle func(ctx context.Context, call string) (reply []byte, err error)
	Store  func(ctx context.Context) (name string, err error)
	Close  func()
	// Remembers, unless nil, reports whether it has forgotten no call of the tenant that was sent since then.
	Remembers func(ctx context.Context, tenant string, since time.Time) (bool, error)
}
