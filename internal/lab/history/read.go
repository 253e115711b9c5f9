package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/segmentio/encoding/json"
)

// Read loads a history or an action log, as Each reads it.
func Read[Line Attempt | Action](path string) ([]Line, error) {
	var lines []Line
	if err := Each(path, func(line *Line) { lines = append(lines, *line) }); err != nil {
		return nil, err
	}
	return lines, nil
}

// Each streams a file of JSON lines, for evidence that does not fit in memory. A
// torn last line is left out: its writer was cut off, and so never acted on it. One
// that lacks only its newline counts, as it does for reconcile.
func Each[Line any](path string, visit func(*Line)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 1<<20)
	for number, last := 1, false; !last; number++ {
		text, err := reader.ReadBytes('\n')
		if last = errors.Is(err, io.EOF); last {
			if !json.Valid(text) {
				return nil
			}
			err = nil
		}
		var line Line
		if err == nil {
			err = json.Unmarshal(text, &line)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, number, err)
		}
		visit(&line)
	}
	return nil
}
