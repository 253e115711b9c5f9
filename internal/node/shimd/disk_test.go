package shimd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"larchfield.example/unidose/internal/lab/clustertest"
	"larchfield.example/unidose/internal/sys/durable"
)

// Root may write anywhere, so a name that is taken stands for a disk that is full, read-only or broken.
func TestAShimStartsOnADiskThatRefusesItButNotBesideAnotherShim(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(t *testing.T, data string) error
		want  error
	}{
		"no file can be written": {spoil: func(_ *testing.T, data string) error {
			return os.MkdirAll(filepath.Join(data, "memory"), 0o700)
		}},
		"no folder can be made": {spoil: func(_ *testing.T, data string) error {
			return errors.Join(os.MkdirAll(filepath.Dir(data), 0o700), os.RemoveAll(data), os.WriteFile(data, nil, 0o600))
		}},
		"another has the folder": {want: syscall.EWOULDBLOCK, spoil: func(t *testing.T, data string) error {
			lock, err := durable.Lock(data)
			if err == nil {
				t.Cleanup(func() { lock.Close() })
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			deployment := clustertest.Deploy(t)
			member := deployment.Systems[0].Shims[0]
			if err := test.spoil(t, member.Data); err != nil {
				t.Fatal(err)
			}
			ended, end := context.WithCancel(t.Context())
			end()
			if err := Run(ended, deployment, member.Name); !errors.Is(err, test.want) {
				t.Errorf("it ended with %v, want %v", err, test.want)
			}
		})
	}
}

func TestAMemoryIsSavedOnceItsDiskIsMended(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	m, _ := openMemory(dir, "ours")
	if m.save(oneCell) == nil {
		t.Fatal("it was saved in no folder")
	}
	if err := errors.Join(os.Mkdir(dir, 0o700), m.save(oneCell), m.close()); err != nil {
		t.Fatal(err)
	}
	if found := remember(t, dir, "ours"); len(found) != 1 {
		t.Errorf("it holds %v", found)
	}
}
