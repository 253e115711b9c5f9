package hl7

import (
	"cmp"
	"maps"
	"strings"
	"time"

	"unidose/internal/config"
	"unidose/internal/er7"
)

// sites has a site for each facility in the configuration, and for config.AnyFacility.
type sites map[string]*site

// A site is how one facility's messages are read.
type site struct {
	hospital, processingID string
	zone                   *time.Location // nil unless set
	sources                map[string]source
}

// A source is where one field of an order is.
type source struct {
	paths []er7.Path
	// name is how an ERR speaks of it.
	name string
}

func newSites(settings []config.Site) (sites, error) {
	all := sites{}
	for _, setting := range append([]config.Site{{Facility: config.AnyFacility}}, settings...) {
		s, err := newSite(setting)
		if err != nil {
			return nil, err
		}
		all[setting.Facility] = s
	}
	return all, nil
}

func newSite(setting config.Site) (s *site, err error) {
	s = &site{hospital: setting.Hospital, processingID: cmp.Or(setting.ProcessingID, "P"), sources: map[string]source{}}
	if setting.TimeZone != "" {
		if s.zone, err = time.LoadLocation(setting.TimeZone); err != nil {
			return nil, err
		}
	}
	fields := config.UsualFields()
	maps.Copy(fields, setting.Fields)
	for field, texts := range fields {
		from := source{name: field + " (" + strings.Join(texts, " or ") + ")"}
		for _, text := range texts {
			path, err := er7.ParsePath(text)
			if err != nil {
				return nil, err
			}
			from.paths = append(from.paths, path)
		}
		s.sources[field] = from
	}
	return s, nil
}

func (s sites) of(header er7.Segment) *site {
	return cmp.Or(s[header.Field(4)], s[config.AnyFacility])
}

// find looks only in the first of its segments that is there. An RDE carries the
// prescriber's RXO beside the pharmacist's RXE, and a quantity that is missing
// from one must not be filled in from the other.
func (from source) find(scope er7.Message) (string, *problem) {
	chosen := ""
	for _, path := range from.paths {
		segments := scope.All(path.Segment)
		if len(segments) == 0 || chosen != "" && chosen != path.Segment {
			continue
		}
		if len(segments) > 1 {
			return "", final(segmentError, "malformed", from.name+" is ambiguous: the order has more than one "+path.Segment)
		}
		if value := strings.TrimSpace(segments[0].At(path)); value != "" {
			return value, nil
		}
		chosen = path.Segment
	}
	return "", nil
}
