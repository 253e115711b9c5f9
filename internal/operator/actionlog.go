package operator

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/segmentio/encoding/json"

	"unidose/internal/config"
	"unidose/internal/engine"
	"unidose/internal/proving/history"
)

const maxLineBytes = 1 << 20

// An entry is what a log says of one call. With no reply, the call is void.
type entry struct{ reply []byte }

// findInLog streams an action log, and keeps only what it says of the wanted
// calls. Absence can lead to a second attempt, so a line that can't be read is
// an error, unless it is the last and is still being written.
func findInLog(log io.Reader, system string, wanted map[string]bool) (map[string]entry, error) {
	found := map[string]entry{}
	others := slices.DeleteFunc(config.SystemNames(), func(name string) bool { return name == system })
	reader := bufio.NewReaderSize(log, maxLineBytes)
	for number := 1; ; number++ {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			if !json.Valid(line) {
				return found, nil
			}
			err = nil
		}
		if err == nil && len(bytes.TrimSpace(line)) > 0 {
			err = takeLine(line, others, wanted, found)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
}

func takeLine(line []byte, otherSystems []string, wanted map[string]bool, found map[string]entry) error {
	var action history.Action
	if _, err := json.Parse(line, &action, json.ZeroCopy); err != nil {
		return err
	}
	if !json.Valid(line) {
		return errors.New("it holds more than one object")
	}
	performed := bytes.HasPrefix(action.Reply, []byte("{"))
	switch _, _, system := engine.ParseCall(action.Call); {
	case action.Call == "":
		return errors.New("it names no call")
	case slices.Contains(otherSystems, system):
		return fmt.Errorf("%s is a call to %s, so this is the wrong log", action.Call, system)
	case !wanted[action.Call]:
		return nil
	case !performed && !action.Void && !action.Ignored:
		return fmt.Errorf("%s has no reply, and is not void", action.Call)
	}
	// The line's bytes are about to be overwritten.
	call := strings.Clone(action.Call)
	if performed && found[call].reply == nil {
		found[call] = entry{bytes.Clone(action.Reply)}
	} else if _, known := found[call]; !known {
		found[call] = entry{}
	}
	return nil
}
