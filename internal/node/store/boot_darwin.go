package store

import (
	"errors"

	"golang.org/x/sys/unix"
)

// bootID returns bytes that change whenever the machine boots, and only then.
func bootID() ([]byte, error) {
	id, err := unix.Sysctl("kern.bootsessionuuid")
	if err == nil && id == "" {
		err = errors.New("this boot has no id")
	}
	return []byte(id), err
}
