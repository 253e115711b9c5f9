package intake

// A Past is one way in which a text may have been read when its record was made. The zero Past is today's way.
type Past struct {
	// Format is that of the disks of the build that read it, or 0 for this build.
	Format int
	// These say which time_zone had not been set.
	NoHospitalZone, NoSiteZone bool
}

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
