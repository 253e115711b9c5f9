package callee

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"larchfield.example/unidose/internal/sys/durable"
)

// An addressBook has the replicas that a service has last listed. It is safe for concurrent use once it is open.
type addressBook struct {
	// Named is the address in the configuration. Another may be another service's, so the book is then begun anew.
	Named string   `json:"named"`
	URLs  []string `json:"replicas"`

	mu sync.Mutex
	// path is empty if it is not kept. unsaved says that the last write failed.
	path    string
	unsaved bool
}

// open takes a file that can't be read for an empty one, since no promise rests on a shim's disk.
func (b *addressBook) open(dir, label string) {
	b.path = filepath.Join(dir, "replicas-of-"+strings.ReplaceAll(label, "/", ".")+".json")
	var saved addressBook
	if text, _ := os.ReadFile(b.path); json.Unmarshal(text, &saved) == nil && saved.Named == b.Named {
		b.URLs = saved.URLs
	}
}

func (b *addressBook) all() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(append([]string{"https://" + b.Named}, b.URLs...))))
}

func (b *addressBook) replace(urls []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	isSaved := slices.Equal(urls, b.URLs) && !b.unsaved
	if b.URLs = urls; isSaved || b.path == "" {
		return
	}
	text, _ := json.Marshal(b) // It holds only text.
	err := durable.Replace(b.path, bytes.NewReader(text))
	if err != nil && !b.unsaved {
		slog.Error("could not keep the addresses of a service's replicas, so a restart will need the one that is named", "error", err)
	}
	b.unsaved = err != nil
}
