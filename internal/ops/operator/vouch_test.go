package operator

import (
	"os"
	"strings"
	"testing"
)

func TestOnlyTheOwnerOfADataFolderMayVouchForIt(t *testing.T) {
	data := t.TempDir()
	if err := checkOwner(data, os.Geteuid()); err != nil {
		t.Error(err)
	}
	if err := checkOwner(data, os.Geteuid()+1); err == nil || !strings.Contains(err.Error(), "run this as that user") {
		t.Errorf("another user got %v", err)
	}
}
