//go:build !linux || portable

package config

// The build tag portable selects this fallback on Linux too. internal/node/loop/bell_other.go says why
// and when to use it, from journal/macos.md.

// markersUnder begins the default marker_dir. It is on a disk, since macOS has no folder
// in memory. That is safe because a marker counts only in the boot that wrote it.
const markersUnder = "/tmp/markers-"
