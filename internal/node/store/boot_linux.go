package store

import "os"

// bootID returns bytes that change whenever the machine boots, and only then.
func bootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
