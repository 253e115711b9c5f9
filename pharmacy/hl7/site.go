package hl7

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// sites has a site for each facility in the configuration, and for settings.AnyFacility.
type sites map[string]*site

// A site is how one facility's messages are read.
type site struct {
	hospital, processingID string
	zone                   *time.Location // nil unless set
	sources                [ownCount]*source
	// readsHarmless has the harmless and Z segments that a source is in, and renewed the fields of MSH that none is in.
	readsHarmless []string
	renewed       []int
	// controls and statuses are the values of ORC-1 and ORC-5 that release a dose.
	controls, statuses []string
	readsOutcomes      bool
	vocabularies       intake.Vocabularies
	// hasProfiles says that some hospital has one.
	hasProfiles bool
	// keys are all those of the text that gave it its naming, and facility is its name there.
	keys     *settings.Keys
	facility string
	// mark stands for the text that gave it its naming. unapplied says that the file has another hospital.
	mark      uint32
	unapplied bool
	// now is when the message came. It only tells what a time in the message can't mean.
	now time.Time
	// thorough has a reading go on to find every problem. Only the copies that preview makes have it.
	thorough bool
	// inNoZone is set only in the copies that readInNoZone makes.
	inNoZone bool
}

// An own is one of an order's own fields. They are found in this order, and those before ownUnit are required.
type own int

const (
	ownID own = iota
	ownHospital
	ownPatient
	ownCabinet
	ownDrug
	ownQuantity
	ownUnit
	ownDate
	ownAsOf
	ownCount
)

// ownNames has the key of each in a site's fields.
var ownNames = [ownCount]string{"order_id", "hospital", "patient", "cabinet", "drug", "quantity", "unit", "ordered_at", "as_of"}

// A source is where one field of an order is.
type source struct {
	paths []er7.Path
	// name is how an ERR speaks of it.
	name string
	// remedy is for a sender whose messages lack it.
	remedy string
}

func newSites(tables *settings.Tables) (sites, error) {
	vocabularies, err := intake.Compile(tables.Vocabularies)
	if err != nil {
		return nil, err
	}
	all, hasProfiles := sites{}, vocabularies.HaveProfile()
	for _, setting := range append([]settings.Site{{Facility: settings.AnyFacility}}, tables.Sites...) {
		s, err := newSite(setting)
		if err != nil {
			return nil, err
		}
		s.vocabularies, s.hasProfiles = vocabularies, hasProfiles
		all[setting.Name()] = s
	}
	return all, nil
}

func newSite(setting settings.Site) (s *site, err error) {
	s = &site{
		hospital: setting.Hospital, processingID: cmp.Or(setting.ProcessingID, production),
		controls: setting.OrderControls, statuses: append([]string{"IP", "SC"}, setting.OrderStatuses...),
		readsOutcomes: setting.ReadsOutcomes,
	}
	if len(s.controls) == 0 {
		s.controls = []string{"NW"}
	}
	if s.zone, err = intake.LoadZone(setting.TimeZone); err != nil {
		return nil, err
	}
	fields := settings.UsualFields()
	maps.Copy(fields, setting.Fields)
	for which, field := range ownNames {
		texts := fields[field]
		from := &source{name: field + " (" + cmp.Or(strings.Join(texts, " or "), "the site's fields give it no place") + ")"}
		for _, text := range texts {
			path, err := er7.ParsePath(text)
			if err != nil {
				return nil, err
			}
			from.paths = append(from.paths, path)
		}
		if field == "order_id" {
			from.remedy = ", and no other number names an order: if this sender's is always elsewhere, set fields.order_id in its hl7_site"
		}
		s.sources[which] = from
	}
	s.noteSources()
	return s, nil
}

// noteSources follows each change of them.
func (s *site) noteSources() {
	s.readsHarmless, s.renewed = nil, slices.Clone(settings.RenewedFields)
	for which, from := range s.sources {
		for _, path := range from.paths {
			if isHarmless(path.Segment) {
				s.readsHarmless = append(s.readsHarmless, path.Segment)
			}
			s.renewed = slices.DeleteFunc(s.renewed, func(field int) bool { return own(which) != ownAsOf && path.Segment == "MSH" && path.Field == field })
		}
	}
}

// of reads MSH-4 as the hospital is read, or a spelling could name a hospital and skip its site.
func (s sites) of(header er7.Segment) *site {
	return cmp.Or(s[valueOf(header, 4).String()], s[settings.AnyFacility])
}

func (from *source) missing() *problem {
	return final(missingField, "malformed", from.name+" is required"+from.remedy)
}

// find looks only in the first of its segments that is there. An RDE carries the
// prescriber's RXO beside the pharmacist's RXE, and a quantity that is missing
// from one must not be filled in from the other. It returns the zero field if
// there is no value.
func (from *source) find(scope er7.Message) (field, *problem) {
	chosen := ""
	for _, path := range from.paths {
		segment, count := scope.Find(path.Segment)
		if count == 0 || chosen != "" && chosen != path.Segment {
			continue
		}
		if count > 1 {
			return field{}, final(segmentError, "malformed", from.name+" is ambiguous: the order has more than one "+path.Segment)
		}
		f := fieldOf(segment, path.Field)
		if f.path = path; path.Repetition > 1 {
			f.Value, f.repeated = segment.Repetition(path), false
		}
		if f.repeated || f.Part(path.Component).Part(path.Subcomponent).String() != "" {
			return f, nil
		}
		chosen = path.Segment
	}
	return field{}, nil
}
