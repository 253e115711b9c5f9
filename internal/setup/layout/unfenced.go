package layout

import (
	"os"
	"path/filepath"
)

// A cell that is restored twice from one backup can't tell the second time from the first, so the folder keeps a note.
func unfencedFile(dir, cell string) string { return filepath.Join(dir, "unfenced", cell) }

// WasUnfenced reports whether the cell's fence has ever been lifted from this folder.
func WasUnfenced(dir, cell string) bool {
	_, err := os.Stat(unfencedFile(dir, cell))
	return err == nil
}

// NoteUnfenced makes WasUnfenced true.
func NoteUnfenced(dir, cell string) error {
	path := unfencedFile(dir, cell)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, nil, 0o644)
}
