package succession

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

const (
	// WordGap is how often a machine repeats its word.
	WordGap = 250 * time.Millisecond
	// offerLife is how long a spare's last word stands.
	offerLife = 4 * WordGap
)

// A Vigil is one replica's watch over its peers and the spares. The zero value is ready.
type Vigil struct {
	// Version is the cell's. A spare whose build lacks it could not run a name.
	Version *wire.CellVersion

	holders *wire.Holders
	now     time.Duration
	// These count only time in which the replica's cell ran, so the end of an outage replaces nobody.
	silences      [size]time.Duration
	sinceHandover time.Duration
	// heardAt lacks the names that have not been heard since this replica started.
	heardAt map[uint64]time.Duration
	words   map[string]heardWord
}

type heardWord struct {
	*wire.Word
	at time.Duration
}

// Holders returns the latest that it has learnt. They must not be changed.
func (v *Vigil) Holders() *wire.Holders { return v.holders }

// Learn takes Holders that are committed, and returns the names that have changed hands.
func (v *Vigil) Learn(holders *wire.Holders) (handed []uint64) {
	if Compare(holders, v.holders) <= 0 {
		return nil
	}
	was, is := Seating{Holders: v.holders}, Seating{Holders: holders}
	for id := uint64(1); id <= size; id++ {
		if was.holder(id).GetMachine() != is.holder(id).GetMachine() {
			handed, v.silences[id-1], v.sinceHandover = append(handed, id), 0, 0
		}
	}
	v.holders = holders
	return handed
}

// Hear is told of every message from a name's holder, however late. One that is only slow is not silent.
func (v *Vigil) Hear(id uint64, now time.Duration) {
	if v.heardAt == nil {
		v.heardAt = map[uint64]time.Duration{}
	}
	v.silences[id-1], v.heardAt[id] = 0, now
}

// Heard returns the replica's own name, and those that it has heard within that time, whether or not its cell ran.
func (v *Vigil) Heard(own uint64, now, within time.Duration) (ids []uint64) {
	for id := uint64(1); id <= size; id++ {
		if at, ever := v.heardAt[id]; id == own || ever && now-at < within {
			ids = append(ids, id)
		}
	}
	return ids
}

// HearWord takes what one of the cell's machines says of itself.
func (v *Vigil) HearWord(machine string, word *wire.Word, now time.Duration) {
	if v.words == nil {
		v.words = map[string]heardWord{}
	}
	v.words[machine] = heardWord{word, now}
}

// current returns the machine's word if that is recent, and was said under these holders, or else nil.
func (v *Vigil) current(machine string) *wire.Word {
	if word, heard := v.words[machine]; heard && v.now-word.at <= offerLife && Compare(word.Holders, v.holders) == 0 {
		return word.Word
	}
	return nil
}

// Builds returns the versions of each machine that is in touch and holds no name.
func (v *Vigil) Builds(machines []Machine) map[string]*wire.Versions {
	builds := map[string]*wire.Versions{}
	for _, machine := range machines {
		if word := v.current(machine.Name); word != nil && (Seating{machines, v.holders}).NameOf(machine.Name) == 0 {
			builds[machine.Name] = word.Versions
		}
	}
	return builds
}

// Asked returns the entries that the machines which keep a disk of the name are asking its holder about.
func (v *Vigil) Asked(machines []Machine, id uint64) (points []*wire.Point) {
	for _, machine := range machines {
		if word := v.current(machine.Name); word.GetAsks() != nil && word.Only == id {
			points = append(points, word.Asks)
		}
	}
	return points
}

// Awaited returns the machines that five replicas must hear before they go on from three lost disks.
//
// A handover is on three disks. If those are lost, the five may be machines that have since been replaced, and
// know nothing of it, while the true cell is whole and out of reach. At least two of its whole disks are then on
// other machines, so one of those may stay silent.
//
// A first machine that is gone for good can't be taken out of the file, as a spare can. So if the other two
// replicas have run on since their cell last served, and only first machines are silent, none is awaited.
func (v *Vigil) Awaited(machines []Machine, twoRanOn bool) (silent []string) {
	isSpareSilent := false
	for i, machine := range machines {
		if (Seating{machines, v.holders}).NameOf(machine.Name) == 0 && v.current(machine.Name) == nil {
			silent, isSpareSilent = append(silent, machine.Name), i >= size
		}
	}
	if twoRanOn && !isSpareSilent {
		return nil
	}
	if len(silent) <= 1 {
		return nil
	}
	return silent
}

// Pass gives the time. If the replica's cell is running, it returns each name's silence in milliseconds.
// It counts for at most maxStep, since a replica that was paused heard nobody, through nobody's fault.
func (v *Vigil) Pass(own uint64, now, maxStep time.Duration, running bool) (silencesMS []uint64) {
	step := min(now-v.now, maxStep)
	if v.now = now; !running {
		return nil
	}
	v.sinceHandover += step
	for i := range v.silences {
		if uint64(i+1) != own {
			v.silences[i] += step
		}
		silencesMS = append(silencesMS, uint64(v.silences[i].Milliseconds()))
	}
	return silencesMS
}

// A Report is what one name's holder last said, if it is heard.
type Report struct {
	SilencesMS []uint64
	Heard      []uint64
	CaughtUp   bool
}

// Next returns what a leader should commit, or nil. It must have learnt all that is committed already.
// The reports are in the order of the ids, and its own is among them.
func (v *Vigil) Next(machines []Machine, reports [size]Report, replaceAfter time.Duration) *wire.Holders {
	s, busy := Seating{machines, v.holders}, false
	for id := uint64(1); id <= size; id++ {
		if s.CatchingUp(id) && reports[id-1].CaughtUp {
			return s.with(id, &wire.Holder{Machine: s.Holder(id), CaughtUp: true})
		}
		busy = busy || s.CatchingUp(id)
	}
	// A handover gives up a disk that may yet come back, so they go one at a time, unless one drags on.
	if busy && v.sinceHandover < replaceAfter {
		return nil
	}
	for id := uint64(1); id <= size; id++ {
		if !isGone(id, reports, replaceAfter) {
			continue
		}
		if successor := v.successor(s, id); successor != "" {
			return s.with(id, &wire.Holder{Machine: successor})
		}
	}
	return nil
}

// isGone needs three that have missed the name for that long, and none that has heard it in that time.
func isGone(id uint64, reports [size]Report, replaceAfter time.Duration) bool {
	missing := 0
	for _, report := range reports {
		if slices.Contains(report.Heard, id) {
			return false
		}
		if len(report.SilencesMS) == size && report.SilencesMS[id-1] >= uint64(replaceAfter.Milliseconds()) {
			missing++
		}
	}
	return missing >= quorum
}

// successor prefers a machine that still has the name's disk, and then the emptiest zone.
func (v *Vigil) successor(s Seating, id uint64) (best string) {
	fewest := size
	for _, spare := range v.Spares(s.Machines) {
		only := v.words[spare.Name].Only
		switch neighbours := s.neighbours(id, spare.Zone); {
		case !s.Fits(id, spare.Zone):
		case only == id:
			return spare.Name
		case only == 0 && neighbours < fewest:
			best, fewest = spare.Name, neighbours
		}
	}
	return best
}

// These are why a name can't be handed over.
const (
	NoSpare = "no_spare"
	// FullZones: each spare is in a zone that has two other names.
	FullZones = "full_zones"
)

// Obstacle returns one of those, or "" if a spare could take the name.
func (v *Vigil) Obstacle(machines []Machine, id uint64) string {
	switch {
	case v.successor(Seating{machines, v.holders}, id) != "":
		return ""
	case slices.ContainsFunc(v.Spares(machines), func(spare Machine) bool { return v.words[spare.Name].Only == 0 }):
		return FullZones
	}
	return NoSpare
}

// Spares returns the machines that are in touch, offer to take a name, and could run it.
func (v *Vigil) Spares(machines []Machine) (spares []Machine) {
	for _, machine := range machines {
		// An offer that was made under other Holders may have been taken up since.
		if word := v.current(machine.Name); word.GetOffers() && word.Versions.Has(v.Version) {
			spares = append(spares, machine)
		}
	}
	return spares
}
