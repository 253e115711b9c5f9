package pharmacy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy/stored"
)

func courseWith(tally *stored.Course) (c course) {
	c.Terms, c.Tally = &stored.Prescription{Terms: &stored.Terms{}}, tally
	return c
}

// Doses come late and come off, and the gap changes. A course may never miss one that is near.
// It may see one that is not only if it has had more doses at once than it keeps the times of.
func TestACourseKnowsWhetherADoseIsNear(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 43)), time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)
	for range 300 {
		c, most := courseWith(&stored.Course{}), 0
		var doses []time.Time
		step := func(adds bool) {
			if adds || len(doses) == 0 {
				doses = append(doses, now.Add(-seconds(random.Int64N(48*3600))))
				c.add(doses[len(doses)-1])
			} else {
				i := random.IntN(len(doses))
				removeFromCourse(c.Tally, doses[i])
				doses = slices.Delete(doses, i, i+1)
			}
			most, c.Terms.Terms.EveryS = max(most, len(doses)), random.Int64N(2)*random.Int64N(12*3600)
			isNear := slices.ContainsFunc(doses, func(dose time.Time) bool { return now.Sub(dose) < c.gap() })
			isExact := most <= keptDoses || len(doses) == 0
			if seemsNear := len(c.dosesNear(now, c.gap())) > 0; seemsNear != isNear && (isNear || isExact) {
				t.Fatalf("with the doses %v and a gap of %v, that one is near is %t", doses, c.gap(), seemsNear)
			}
		}
		for range 1 << random.IntN(10) {
			step(random.IntN(4) > 0)
		}
		for len(doses) > 0 {
			step(false)
		}
	}
}

func TestALateDoseHidesNoneThatACourseHasDropped(t *testing.T) {
	c, now := courseWith(&stored.Course{}), time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC)
	timeOf := func(dose int) time.Time { return now.Add(time.Duration(dose-keptDoses) * 5 * time.Minute) }
	for dose := range keptDoses + 1 {
		c.add(timeOf(dose))
	}
	c.add(now.Add(-48 * time.Hour))
	removeFromCourse(c.Tally, timeOf(keptDoses))
	c.add(timeOf(keptDoses)) // This drops the late one, after the first.
	for dose := 1; dose <= keptDoses; dose++ {
		removeFromCourse(c.Tally, timeOf(dose))
	}
	if len(c.dosesNear(now, 6*time.Hour)) == 0 {
		t.Errorf("the first dose is not near in %v", c.Tally)
	}
}

func TestTheOldestTimeOfAFormat13CourseStandsForItsDroppedDoses(t *testing.T) {
	c := courseWith(&stored.Course{Doses: 3, LatestMs: []int64{5000, 9000}})
	removeFromCourse(c.Tally, time.UnixMilli(9000))
	removeFromCourse(c.Tally, time.UnixMilli(5000))
	if c.add(time.UnixMilli(1)); len(c.dosesNear(time.UnixMilli(6000), 2*time.Second)) != 1 {
		t.Errorf("the dropped dose is not near in %v", c.Tally)
	}
}
