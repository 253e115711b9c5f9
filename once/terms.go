package once

import (
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/agreed"
)

// Terms are what a door must know of its cell to word a request as the other replicas' doors would. Library
// is the cell's version of this library. Agreed is the text of [Sections.Agreed] that the cell goes by, and
// Former has those that it has replaced within the retention, the latest last. They must not be changed.
type Terms = engine.Terms

// Agreed is a Text from [Sections.Agreed], its Mark for [Plan.ReadBy], and for a former one the time Until which it
// held and the LatestDate of a request that it named. It has no Text while the cell has none, and a door then goes by its own replica's file.
type Agreed = engine.Agreed

// Terms returns the cell's, as far as this replica has applied its log.
func (s *Server[R]) Terms() *Terms { return s.host.Service.Terms() }

// MarkOf returns the Mark for a door that goes by its own file's text. The cell takes it only if it has always had that text.
func MarkOf(text string) uint32 { return agreed.MarkOf(text) }

// ReadBy gives the mark of the text by which a door read the request, or zero. If the cell
// goes by another, a new request gets [ErrUnavailable].
func (p *Plan) ReadBy(mark uint32) { p.plan.ReadBy = mark }
