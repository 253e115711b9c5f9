package once_test

import (
	"os"
	"strings"
	"testing"

	"larchfield.example/unidose/once/oncecli"
)

// The example starts this very binary as its nodes, with a command's arguments.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		oncecli.Main(boxOffice)
		return
	}
	m.Run()
}
