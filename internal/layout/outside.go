package layout

import (
	"fmt"
	"strings"

	"unidose/internal/config"
)

// Outside says where an existing outside system is, and what it can do.
type Outside struct {
	System  string
	Address string
	Ordered bool
	Settle  bool
}

// ParseOutside reads SYSTEM=HOST:PORT[,ordered][,settle]. Init checks the system
// and the address.
func ParseOutside(text string) (Outside, error) {
	system, rest, ok := strings.Cut(text, "=")
	if !ok {
		return Outside{}, fmt.Errorf("%q is not SYSTEM=HOST:PORT[,ordered][,settle]", text)
	}
	fields := strings.Split(rest, ",")
	outside := Outside{System: system, Address: fields[0]}
	for _, ability := range fields[1:] {
		switch ability {
		case "ordered":
			outside.Ordered = true
		case "settle":
			outside.Settle = true
		default:
			return Outside{}, fmt.Errorf("%q: the ability %q is neither ordered nor settle", text, ability)
		}
	}
	return outside, nil
}

func replaceStandins(d *config.Deployment, outsides []Outside) error {
	for _, o := range outsides {
		system, err := d.System(o.System)
		if err != nil {
			return fmt.Errorf("outside system %q is not one of %v", o.System, config.SystemNames())
		}
		if system.Standin == nil {
			return fmt.Errorf("outside system %q is given twice", o.System)
		}
		system.Address, system.Ordered, system.Settle, system.Standin = o.Address, o.Ordered, o.Settle, nil
	}
	return nil
}
