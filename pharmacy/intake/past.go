package intake

// Edition numbers today's way to read a text. A record keeps it, so that no earlier way is tried on that one.
const Edition = 1

// A Past is one way in which a text may have been read when its record was made. The zero Past is today's way.
type Past struct {
	// Format is that of the disks of the build that read it, or 0 for a build that has an Edition.
	Format int
	// These say which time_zone had not been set.
	NoHospitalZone, NoSiteZone bool
}

// IsBefore reports whether the text was read by a build whose format is older than that.
func (p Past) IsBefore(format int) bool { return p.Format != 0 && p.Format < format }

// In returns the vocabulary by which a text is read in that way.
func (v *Vocabulary) In(past Past) *Vocabulary {
	if past == v.past {
		return v
	}
	earlier := *v
	if earlier.past = past; past.NoHospitalZone {
		earlier.zone = nil
	}
	return &earlier
}
