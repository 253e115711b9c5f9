//go:build !linux || portable

package config

// markersUnder begins the default marker_dir. It is on a disk, since macOS has no folder
// in memory. That is safe because a marker counts only in the boot that wrote it.
const markersUnder = "/tmp/markers-"
