package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func changePatient(t *testing.T, c *et.Cell, change func() (once.SubjectChange, error)) engine.Refusal {
	t.Helper()
	made, err := change()
	if err != nil {
		t.Fatal(err)
	}
	return c.Commit(&wire.Command{Kind: &wire.Command_Revise{Revise: pharmacytest.ChangePatient(made)}}).Refusal
}

func linkOf(c *et.Cell, a, b string) pharmacy.Link {
	return pharmacy.Link{Hospital: et.Hospital, Patient: a, SameAs: b, AsOf: stampOf(c.Now), Why: "one person"}
}

func linkIDs(t *testing.T, c *et.Cell, a, b string) {
	t.Helper()
	if refusal := changePatient(t, c, linkOf(c, a, b).Change); refusal != engine.Accepted {
		t.Fatalf("the link met refusal %d", refusal)
	}
}

func discharge(t *testing.T, c *et.Cell, patient string) {
	t.Helper()
	c.Tick(time.Millisecond)
	if refusal := changePatient(t, c, pharmacy.Discharge{Hospital: et.Hospital, Patient: patient, Visit: "v1", At: stampOf(c.Now)}.Change); refusal != engine.Accepted {
		t.Fatalf("the discharge met refusal %d", refusal)
	}
}

func wantUnsettled(t *testing.T, c *et.Cell, patient string, want bool) {
	t.Helper()
	if got := c.ReadDocket(et.Hospital, subjects.Claim(patient)).Busy; got != want {
		t.Fatalf("that %s is unsettled is %t", patient, got)
	}
}

// wantChart takes each dose as ID:QUANTITY.
func wantChart(t *testing.T, c *et.Cell, patient, want string) {
	t.Helper()
	var got []string
	for _, dose := range c.Doses(patient, c.LastPosition()).Doses {
		got = append(got, fmt.Sprint(dose.OrderID, ":", dose.Quantity))
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("%s has the doses %v, want %s", patient, got, want)
	}
}

// orderOf has a cabinet of its own, so it waits in no bin's lane.
func orderOf(c *et.Cell, id, patient string, quantity int64) pharmacy.Order {
	order := c.Order(id, patient, "warfarin")
	order.Cabinet, order.Quantity = "c-"+id, quantity
	return order
}

func TestLinkedIDsShareTheirChecksUntilTheyAreUnlinked(t *testing.T) {
	c := et.New(t)
	c.Dispense(orderOf(c, "o1", "ann", 3))
	c.Dispense(c.Order("o2", "bob", "aspirin"))
	first := linkOf(c, "ann", "bob")
	changePatient(t, c, first.Change)
	linkIDs(t, c, "cy", "bob")
	wantChart(t, c, "cy", "o1:3 o2:1")
	wantRejected(t, c, orderOf(c, "o3", "cy", 2), "dose_limit", `"total":5`)
	placeAtOnce(c, c.Order("o4", "ann", "heparin"), et.Clashing)
	c.Want("o4", "rejected interaction")

	c.Tick(time.Second)
	changePatient(t, c, linkOf(c, "bob", "ann").Undoing)
	changePatient(t, c, first.Change)
	wantChart(t, c, "ann", "o1:3")
	wantChart(t, c, "cy", "o2:1")
	c.Tick(time.Second)
	linkIDs(t, c, "ann", "bob")
	wantChart(t, c, "cy", "o1:3 o2:1")
}

func TestAnOrderWaitsForALinkedIDsCallThatIsOut(t *testing.T) {
	c := et.New(t)
	c.Place(orderOf(c, "out", "ann", 3), et.Free)
	c.WantSent("cabinet", "out")
	c.Offer(orderOf(c, "slow", "bob", 2))
	linkIDs(t, c, "ann", "bob")
	wantUnsettled(t, c, "bob", true)
	answerOnlyVote(c, "formulary", "slow", et.Free)
	if c.WantSent("cabinet"); c.Doses("bob", c.LastPosition()) != nil {
		t.Error("bob's doses were read while ann's call was out")
	}
	c.Reply("cabinet", "out", et.Released)
	c.Want("slow", "rejected dose_limit")
	wantUnsettled(t, c, "bob", false)
}

func unlinkIDs(t *testing.T, c *et.Cell, a, b string) {
	t.Helper()
	c.Tick(time.Millisecond)
	if refusal := changePatient(t, c, linkOf(c, a, b).Undoing); refusal != engine.Accepted {
		t.Fatalf("the unlink met refusal %d", refusal)
	}
}

func TestAnOrderGoesByTheLinksOfItsPositionWhateverComesLater(t *testing.T) {
	for name, later := range map[string]func(*et.Cell){
		"nothing":                func(*et.Cell) {},
		"the link with new date": func(c *et.Cell) { linkIDs(t, c, "ann", "bob") },
		"another link's date":    func(c *et.Cell) { linkIDs(t, c, "bob", "cy") },
		"an old discharge": func(c *et.Cell) {
			changePatient(t, c, pharmacy.Discharge{Hospital: et.Hospital, Patient: "ann", Visit: "v0", At: stampOf(c.Now.Add(-day))}.Change)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			linkIDs(t, c, "bob", "cy")
			c.Dispense(orderOf(c, "o1", "cy", 3))
			c.Close("cabinet")
			c.Place(orderOf(c, "waiting", "ann", 2), et.Free)
			linkIDs(t, c, "ann", "bob")
			c.Tick(time.Millisecond)
			later(c)
			c.Want("waiting", "pending")
			for _, id := range []string{"ann", "bob", "cy"} {
				wantUnsettled(t, c, id, true)
			}
			c.Tick(et.Deadline + time.Second)
			wantUnsettled(t, c, "ann", false)
		})
	}
}

func TestAnUnlinkAndADischargeReachAnOrderThatGoesByTheFormerLink(t *testing.T) {
	for _, isOut := range []bool{false, true} {
		c := et.New(t)
		prescribe(t, c)
		linkIDs(t, c, "ann", "bob")
		if !isOut {
			c.Close("cabinet")
		}
		bobs := prescribed(c, "bobs", 1)
		bobs.Patient = "bob"
		c.Place(bobs, et.Free)
		unlinkIDs(t, c, "ann", "bob")
		wantUnsettled(t, c, "ann", true)
		discharge(t, c, "ann")
		if wantUnsettled(t, c, "ann", isOut); !isOut {
			c.Want("bobs", "failed cancelled")
			continue
		}
		c.Reply("cabinet", "bobs", et.Released)
		wantUnsettled(t, c, "ann", false)
	}
}

func TestADischargeSparesTheOwnOrderOfAnIDThatWasUnlinked(t *testing.T) {
	c := et.New(t)
	linkIDs(t, c, "ann", "bob")
	c.Close("cabinet")
	c.Place(orderOf(c, "bobs", "bob", 1), et.Free)
	unlinkIDs(t, c, "ann", "bob")
	discharge(t, c, "ann")
	c.Want("bobs", "pending")
}

func TestAnOrderThatWaitsIsNotCheckedAgainAfterAnUnlink(t *testing.T) {
	c := et.New(t)
	c.Dispense(orderOf(c, "bobs", "bob", 3))
	linkIDs(t, c, "ann", "bob")
	c.Place(orderOf(c, "ahead", "ann", 1), et.Free)
	c.Place(orderOf(c, "behind", "ann", 2), et.Free)
	for c.LastPosition() < 3 { // It stands aside at first.
		c.Tick(100 * time.Millisecond)
	}
	unlinkIDs(t, c, "ann", "bob")
	c.Reply("cabinet", "ahead", et.Released)
	c.Want("behind", "rejected dose_limit")
}

func TestAReadThatTakesALinkHasTheDosesBeforeThat(t *testing.T) {
	c := et.New(t)
	c.Dispense(orderOf(c, "b1", "bob", 1))
	began := c.LastPosition()
	c.Dispense(orderOf(c, "b2", "bob", 1))
	linkIDs(t, c, "ann", "bob")
	if read := c.Doses("ann", began); len(read.Doses) != 2 || read.Position != c.LastPosition() {
		t.Errorf("a read that began at position %d has %+v", began, read)
	}
}

func TestLinkedIDsShareTheRoomOfOnePatient(t *testing.T) {
	admitted := func(ids int) (count int) {
		c := et.New(t)
		for i := 1; i < ids; i++ {
			linkIDs(t, c, "p0", fmt.Sprint("p", i))
		}
		for count < 300 && c.Offer(orderOf(c, fmt.Sprint("o", count), fmt.Sprint("p", count%ids), 1)).Created {
			count++
		}
		return count
	}
	if alone, linked := admitted(1), admitted(8); linked != alone {
		t.Errorf("one id has room for %d orders, and eight linked ones for %d", alone, linked)
	}
}

// Its reason must not depend on whether the pass of the order ahead has woken it, which a replica that has restarted can't know.
func TestAnOrderBehindALinkedIDsFailsAsOneBehindItsOwnDoes(t *testing.T) {
	reasonFor := func(patient string) string {
		c := et.New(t)
		linkIDs(t, c, "ann", "bob")
		c.Place(c.Order("lost", "ann", "warfarin"), et.Free)
		c.TimeOut()
		c.Place(c.Order("next", "ann", "warfarin"), et.Free)
		for c.LastPosition() < 2 { // It stands aside at first.
			c.Tick(100 * time.Millisecond)
		}
		c.Place(orderOf(c, "behind", patient, 1), et.Free)
		c.Tick(et.Deadline + time.Second)
		return c.Lookup("behind").Reason
	}
	if own, linked := reasonFor("ann"), reasonFor("bob"); own != "blocked" || linked != own {
		t.Errorf("it fails as %q under the same id, and as %q under a linked one", own, linked)
	}
}

func TestAPrescriptionAndACancellationTakeALinkedID(t *testing.T) {
	c := et.New(t)
	prescribe(t, c)
	bobs := prescribed(c, "o1", 1)
	bobs.Patient = "bob"
	c.Offer(orderOf(c, "o2", "ann", 1))
	c.WantSent("formulary", "o2")
	cancel := &wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "o2", By: "ehr", Why: "no", Particulars: []string{"bob"}}}}
	if refusal := c.Commit(cancel).Refusal; refusal != engine.OtherTask {
		t.Errorf("another patient's cancellation met refusal %d", refusal)
	}
	linkIDs(t, c, "ann", "bob")
	c.Commit(cancel)
	c.Want("o2", "failed cancelled")
	c.Dispense(bobs)
	c.Tick(time.Second)
	prescribe(t, c, func(p *pharmacy.Terms) { p.Patient = "bob" })
	wantPrescription(t, c, "active 1")
}

func TestADischargeStopsWhatBeganBeforeItWheneverThatComes(t *testing.T) {
	c := et.New(t)
	terms, late, bobs := termsAsOfNow(c), orderOf(c, "late", "ann", 1), orderOf(c, "bobs", "bob", 1)
	c.Place(orderOf(c, "out", "ann", 1), et.Free)
	c.WantSent("cabinet", "out")
	c.Place(orderOf(c, "waiting", "ann", 1), et.Free)
	c.Offer(bobs)
	c.WantSent("formulary", "bobs")
	discharge(t, c, "ann")
	c.Want("waiting", "failed cancelled")
	wantUnsettled(t, c, "ann", true)
	c.Reply("cabinet", "out", et.Released)
	wantUnsettled(t, c, "ann", false)
	c.Offer(late)
	c.Want("late", "failed cancelled")
	linkIDs(t, c, "ann", "bob")
	c.Want("bobs", "failed cancelled")

	change(t, c, terms, nil)
	wantPrescription(t, c, "stopped 0")
	c.Tick(time.Second)
	wantRejected(t, c, prescribed(c, "under", 1), "not_prescribed", "stopped")
	c.Dispense(orderOf(c, "readmitted", "ann", 1))
	c.Tick(300 * day)
	prescribe(t, c, func(p *pharmacy.Terms) { p.Start, p.End = terms.Start, terms.End })
	c.Tick(time.Second)
	prescribe(t, c, func(p *pharmacy.Terms) { p.End = stampOf(c.Now.Add(300 * day)) })
	c.Tick(100 * day)
	wantPrescription(t, c, "stopped 0")
}

func TestADischargeCancelsALaterOrderUnderAPrescriptionThatItStops(t *testing.T) {
	c := et.New(t)
	prescribe(t, c)
	c.Tick(time.Second)
	at := stampOf(c.Now)
	c.Tick(time.Second)
	c.Close("cabinet")
	c.Place(prescribed(c, "under", 1), et.Free)
	c.Place(c.Order("plain", "ann", "aspirin"), et.Free)
	changePatient(t, c, pharmacy.Discharge{Hospital: et.Hospital, Patient: "ann", Visit: "v1", At: at}.Change)
	c.Want("under", "failed cancelled")
	c.Want("plain", "pending")
}

func TestPatientsAreBounded(t *testing.T) {
	c := et.New(t)
	discharge(t, c, "ann")
	if c.Tick(740 * day); len(docketKeys(c)) > 0 {
		t.Errorf("the cell still has %q", docketKeys(c))
	}
	for i := range subjects.MaxIDs - 1 {
		linkIDs(t, c, fmt.Sprint("p", i), fmt.Sprint("p", i+1))
	}
	if refusal := changePatient(t, c, linkOf(c, "p0", "one-more").Change); refusal != engine.Conflicts {
		t.Errorf("a link too many met refusal %d", refusal)
	}
}

func TestLinksAndDischargesGoWithTheirHospital(t *testing.T) {
	a, b := twoCells(t)
	old := orderOf(a, "old", "cy", 1)
	a.Dispense(orderOf(a, "o1", "ann", 3))
	linkIDs(t, a, "ann", "bob")
	m := begin(t, a, b)
	swept := a.Page(et.Hospital, 0)
	step(t, b, copyOf(swept), engine.Accepted)
	linkIDs(t, a, "bob", "cy")
	discharge(t, a, "ann")
	step(t, a, freeze(m), engine.Accepted)
	if refusal := changePatient(t, a, linkOf(a, "cy", "di").Change); refusal != engine.Moving {
		t.Errorf("a link that the move would miss met refusal %d", refusal)
	}
	step(t, b, copyOf(a.View(a.Disk).Fill(a.BlankPage(et.Hospital, swept.Through, swept.SweptThrough, 0, nil))), engine.Accepted)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	b.Tick(time.Second)
	b.Offer(old)
	b.Want("old", "failed cancelled")
	wantRejected(t, b, orderOf(b, "o2", "cy", 2), "dose_limit")
}
