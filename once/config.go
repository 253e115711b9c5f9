package once

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
)

// Config is what an application adds to its configuration file, NAME.toml. A key that
// neither the library nor the application declares is refused.
//
// The rules can't read these settings, because each replica has its own copy of the file,
// and replicas whose copies differed would disagree. They are for doors and stand-ins.
type Config struct {
	// Sections, if set, is a *[Sections].
	Sections AnySections
	// Ports are further addresses of each replica, at most three. The command init gives
	// each a port, and the replica's certificate names its host.
	Ports []Port
	// Standin lists the settings that [NewStandinWithSettings] is given.
	Standin []StandinSetting
}

// Port is an address that each replica has besides those of its API and its peers.
type Port = app.Port

// StandinSetting is a whole number, never negative, in each stand-in's table.
type StandinSetting = app.StandinSetting

// Sections adds tables to the file. T is a struct with a field for each, which is itself
// a struct or a slice of them, and is tagged with the table's name, as in `toml:"limits"`.
type Sections[T any] struct {
	// Defaults, if set, returns what applies where the file is silent.
	Defaults func() T
	// Check, if set, refuses a file. Its error should name the setting at fault.
	Check func(*T) error
	// Template, if set, is a text/template that writes a *T with comments. It must write
	// every setting, because some commands rewrite the file. It may call quote for a
	// string, list for a []string, and `tables "name" .Rows` for a slice of structs.
	Template string
	// Agreed, if set, returns as a text the part of the tables that decides which id a request has. It is never empty.
	// A cell keeps it in its log, and changes it only by the command "settings". Doors must go by [Server.Terms] for that part.
	Agreed func(*T) string
}

// Of returns the tables as a replica's configuration has them. They must not be changed.
func (s *Sections[T]) Of(server AnyServer) *T {
	return server.replica().Node.Deployment().Sections.(*T)
}

// AnySections is a *[Sections] of any type.
type AnySections interface{ definition() *app.Sections }

// takenKeys are the library's own, at the top of the file.
var takenKeys = []string{"id", "ordering", "marker_dir", "keep_log_bytes", "timing", "cell", "system", "issuer"}

func (s *Sections[T]) definition() *app.Sections {
	sections := &app.Sections{
		Template: s.Template,
		New: func() any {
			if s.Defaults == nil {
				return new(T)
			}
			return new(s.Defaults())
		},
		Check: func(tables any) error {
			if s.Check == nil {
				return nil
			}
			return s.Check(tables.(*T))
		},
	}
	if s.Agreed != nil {
		sections.Agreed = func(tables any) string { return s.Agreed(tables.(*T)) }
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		table := field.Type
		if table.Kind() == reflect.Slice {
			table = table.Elem()
		}
		if !isName(key) || slices.Contains(takenKeys, key) || table.Kind() != reflect.Struct {
			panic("once: the section " + field.Name + " must be a struct or a slice of them, with a toml tag that the library does not use")
		}
	}
	return sections
}

func (c Config) definition() app.Config {
	if len(c.Ports) > app.MaxPorts {
		panic(fmt.Sprintf("once: an App may have at most %d ports", app.MaxPorts))
	}
	for _, port := range c.Ports {
		mustBeName(port.Key)
	}
	for _, setting := range c.Standin {
		mustBeName(setting.Key)
	}
	config := app.Config{Ports: c.Ports, Standin: c.Standin}
	if c.Sections != nil {
		config.Sections = c.Sections.definition()
	}
	return config
}
