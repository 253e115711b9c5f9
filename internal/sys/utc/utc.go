// Package utc makes UTC the local time zone of any program that imports it.
//
// Rules must go the same way on every machine, but Go puts a time in the machine's zone without
// being asked: time.Unix always does, and encoding/json does whenever the offset fits.
package utc

import "time"

func init() {
	// A package that was initialised earlier may hold a time that points to the old zone, so that
	// is overwritten. Go fills it in at its first use, which must therefore come first.
	_ = time.Local.String()
	*time.Local = *time.UTC
	time.Local = time.UTC
}
