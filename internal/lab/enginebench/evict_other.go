//go:build !linux

package enginebench

import "errors"

func evict(string) error { return errors.New("only Linux can drop files from the page cache") }
