//go:build !portable

package config

// markersUnder begins the default marker_dir. It is in memory, so a marker costs no write
// to a disk and is in no backup.
const markersUnder = "/dev/shm/"
