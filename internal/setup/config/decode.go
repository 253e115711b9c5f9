package config

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"
)

// decode reads the file over the defaults in d.
func (d *Deployment) decode(whole []byte) error {
	return readAbridged(whole, func() any {
		*d = Defaults(d.App)
		return d.Sections
	}, d.decodeParts)
}

// Some keys depend on the application, so no one struct has them all, and the text is read once into each struct that has some.
func (d *Deployment) decodeParts(text []byte) error {
	tasks := reflect.New(reflect.StructOf([]reflect.StructField{
		{Name: "Tasks", Type: reflect.TypeFor[*Tasks](), Tag: reflect.StructTag(d.App.Say(`toml:"{task}s"`))},
	}))
	tasks.Elem().Field(0).Set(reflect.ValueOf(&d.Tasks))
	parts := []any{d, tasks.Interface()}
	if d.Sections != nil {
		parts = append(parts, d.Sections)
	}
	check := keyCheck{d.innerKeys(), sync.OnceValue(func() map[string]int { return linesOfKeys(text) }), map[reflect.Type][]reflect.StructField{}}
	var types []reflect.Type
	for _, part := range parts {
		if err := toml.Unmarshal(text, part); err != nil {
			return explain(err, text)
		}
		types = append(types, reflect.TypeOf(part))
	}
	var written table
	if err := toml.Unmarshal(text, &written); err != nil {
		return err
	}
	if err := check.refuseUnknown("", written, types...); err != nil {
		return err
	}
	return d.decodeInnerKeys(text)
}

// explain rewrites a decoding error so that it shows the line at fault.
func explain(err error, text []byte) error {
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		row, _ := bad.Position()
		if lines := bytes.Split(text, []byte("\n")); row >= 1 && row <= len(lines) {
			return fmt.Errorf("line %d, `%s`: %w", row, bytes.TrimSpace(lines[row-1]), err)
		}
	}
	return err
}

// innerKeys lists the keys that the application names inside the library's tables.
func (d *Deployment) innerKeys() []string {
	keys := []string{d.App.Say("issuer.{tenant}s"), d.App.Say("issuer.{tenant}s_claim"), d.App.Say("system.{tenant}s")}
	for _, port := range d.App.Config.Ports {
		keys = append(keys, "cell.replica."+port.Key, "cell.spare."+port.Key)
	}
	for _, setting := range d.App.Config.Standin {
		keys = append(keys, "system.standin."+setting.Key)
	}
	return keys
}

// A table is a part of the file as it was written.
type table = map[string]any

func (d *Deployment) decodeInnerKeys(text []byte) error {
	var file struct {
		Issuer []table
		Cell   []struct{ Replica, Spare []table }
		System []table
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return err
	}
	var errs []error
	for i, written := range file.Issuer {
		issuer := &d.Issuers[i]
		errs = append(errs, take(written, d.App.Say("{tenant}s"), &issuer.Tenants), take(written, d.App.Say("{tenant}s_claim"), &issuer.TenantsClaim))
	}
	for i, cell := range file.Cell {
		for j, written := range cell.Replica {
			errs = append(errs, d.takePorts(written, &d.Cells[i].Replicas[j]))
		}
		for j, written := range cell.Spare {
			errs = append(errs, d.takePorts(written, &d.Cells[i].Spares[j]))
		}
	}
	earlier := newFirsts()
	for i, written := range file.System {
		system := &d.Systems[i]
		errs = append(errs, d.takeTenants(written, system))
		if value, _ := lookUp(written, "standin"); system.Standin != nil {
			standin, _ := value.(table) // The decoder has made sure.
			errs = append(errs, d.completeStandin(standin, system.Standin, earlier.standins[system.Standin.Name]))
		}
		earlier.completeShims(system)
		earlier.add(system)
	}
	return errors.Join(errs...)
}

func (d *Deployment) takePorts(written table, replica *Replica) error {
	replica.Ports = map[string]string{}
	for _, port := range d.App.Config.Ports {
		var address string
		if err := take(written, port.Key, &address); err != nil {
			return fmt.Errorf("replica %s: %w", replica.Name, err)
		}
		if address != "" {
			replica.Ports[port.Key] = address
		}
	}
	return nil
}

// completeStandin adds the application's settings, and takes those that the table omits from the first of
// that name, or else the defaults. It goes by what was written, because zero is a meaningful latency and seed.
func (d *Deployment) completeStandin(written table, s, first *Standin) error {
	// The id is random, and unlike a fresh draw it is the same after a restart.
	defaults := DefaultStandin(d.App, uint64(crc32.ChecksumIEEE([]byte(d.ID))))
	if first != nil {
		defaults = *first
	}
	fallBack(written, "data", &s.Data, defaults.Data)
	fallBack(written, "host", &s.Host, defaults.Host)
	fallBack(written, "slow_share", &s.SlowShare, defaults.SlowShare)
	fallBack(written, "lost_reply_share", &s.LostReplyShare, defaults.LostReplyShare)
	fallBack(written, "seed", &s.Seed, defaults.Seed)
	fallBack(written, "min_latency", &s.MinLatency, defaults.MinLatency)
	fallBack(written, "max_latency", &s.MaxLatency, defaults.MaxLatency)
	fallBack(written, "slow_latency", &s.SlowLatency, defaults.SlowLatency)
	s.Settings = maps.Clone(defaults.Settings)
	for key, value := range s.Settings {
		if err := take(written, key, &value); err != nil {
			return fmt.Errorf("standin %s: %w", s.Name, err)
		}
		s.Settings[key] = value
	}
	return nil
}

func lookUp(written table, key string) (value any, found bool) {
	for k, value := range written {
		if strings.EqualFold(k, key) { // as the decoder matches keys
			return value, true
		}
	}
	return nil, false
}

func fallBack[T any](written table, key string, setting *T, value T) {
	if _, found := lookUp(written, key); !found {
		*setting = value
	}
}

// take sets the setting if the table has the key. It lets the decoder convert the value.
func take[T any](written table, key string, setting *T) error {
	value, found := lookUp(written, key)
	if !found {
		return nil
	}
	var typed struct{ Value T }
	text, err := toml.Marshal(table{"Value": value})
	if err != nil || toml.Unmarshal(text, &typed) != nil {
		return fmt.Errorf("%s: %v is not of the type %T", key, value, typed.Value)
	}
	*setting = typed.Value
	return nil
}
