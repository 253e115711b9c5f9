package app

// Config is what an application adds to the configuration file.
type Config struct {
	Sections *Sections
	Ports    []Port
	Standin  []StandinSetting
}

// MaxPorts bounds Config.Ports, so that they fit in a cell's block of ports.
const MaxPorts = 3

// Sections are the application's own tables.
type Sections struct {
	// New returns a pointer to a struct with a field for each table, set to its defaults.
	New func() any
	// Check and Template, which may be empty, are for a value from New.
	Check    func(tables any) error
	Template string
	// Agreed, unless nil, returns the part of the tables that a cell keeps in its log.
	Agreed func(tables any) string
}

// Agreed returns "" if the application has no such part.
func (c Config) Agreed(tables any) string {
	if c.Sections == nil || c.Sections.Agreed == nil {
		return ""
	}
	return c.Sections.Agreed(tables)
}

// NewSections returns the default tables, or nil if the application has none.
func (c Config) NewSections() any {
	if c.Sections == nil {
		return nil
	}
	return c.Sections.New()
}

// Port is an address that each replica has besides those of its API and its peers.
type Port struct {
	// Key names it in a replica's table, and Help explains it in the file's comments.
	Key, Help string
}

// StandinSetting is a whole number, never negative, in each stand-in's table.
type StandinSetting struct {
	Key     string
	Default int
	// System, unless empty, is the only one whose stand-in uses it. Init leaves it out of the other tables.
	System string
	// Help explains it in the file's comments.
	Help string
}
