package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/segmentio/encoding/json"
)

// Read loads a history or an action log. A last line without its newline is
// left out: its writer was cut off, and so never acted on it.
func Read[Line Attempt | Action](path string) ([]Line, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()

	var lines []Line
	reader := bufio.NewReaderSize(file, 1<<20)
	for {
		text, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return lines, nil
		}
		if err != nil {
			return nil, err
		}
		var line Line
		if err := json.Unmarshal(text, &line); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(lines)+1, err)
		}
		lines = append(lines, line)
	}
}
