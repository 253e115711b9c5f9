package enginetest

import "larchfield.example/unidose/internal/core/wire"

// RaiseLibrary does what upgrade does, in a cell whose nodes all have that version.
func (c *Cell) RaiseLibrary(library uint32) {
	c.t.Helper()
	version := &wire.CellVersion{Library: library}
	act := &wire.Act{Id: c.Lineage().Index, Kind: &wire.Act_Raise{Raise: &wire.Raise{To: version}}}
	c.commit(&wire.Entry{CommonVersion: version, Proposals: []*wire.Proposal{{Sections: wire.SectionsOf(&wire.Command{Kind: &wire.Command_Act{Act: act}})}}})
}
