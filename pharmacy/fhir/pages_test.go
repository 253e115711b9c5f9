package fhir

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// pages follows a search's links, and returns its ids with a slash between two pages. It calls between after the first.
func (c *cell) pages(search string, between ...func()) (ids string) {
	var bundle struct {
		Link  []struct{ Relation, URL string }
		Entry []struct{ Resource struct{ ID string } }
	}
	if got := c.ask(http.MethodGet, "/Medication"+search, ""); got.Code != http.StatusOK || json.Unmarshal(got.Body.Bytes(), &bundle) != nil {
		return got.Body.String()
	}
	for _, entry := range bundle.Entry {
		ids += entry.Resource.ID
	}
	if last := bundle.Link[len(bundle.Link)-1]; last.Relation == "next" {
		_, next, _ := strings.Cut(last.URL, "/Medication")
		for _, do := range between {
			do()
		}
		ids += "/" + c.pages(next)
	}
	return ids
}

func TestASearchFiltersSortsAndPages(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.Dispense(c.Order("a", "ann", "aspirin"))
	c.Dispense(c.Order("z", "bob", "aspirin"))
	for _, id := range []string{"b", "c"} {
		c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: id}}})
		c.Offer(c.Order(id, "ann", "aspirin"))
	}
	c.Offer(c.Order("d", "ann", "aspirin"))
	c.WantSent("formulary", "d")
	c.Tick(time.Minute)
	early := c.Order("e", "ann", "aspirin")
	early.OrderedAt = "2027-01-04T09:00:00+02:00"
	c.Place(early, et.Unlisted)
	c.Dispense(c.Order("f", "ann", "aspirin"))
	c.Offer(c.Order("g", "ann", "aspirin"))

	for search, want := range map[string]string{
		"Request":                              "gfedcbza",
		"Request?subject=Patient/ann&_count=3": "gfe/dcb/a",
		"Request?patient=ann&status=cancelled&_count=1":                       "c/b",
		"Request?patient=ann&status=active,stopped":                           "ged",
		"Request?patient=ann&status=draft":                                    "",
		"Request?patient=ann&_sort=authoredon&_count=4":                       "eabc/dfg",
		"Request?status=completed&_sort=-_id&_count=2":                        "zf/a",
		"Request?identifier=a&status=active":                                  "",
		"Request?identifier=a&_count=2":                                       "a",
		"Dispense?patient=ann":                                                "gfedcba",
		"Dispense?patient=ann&status=completed&_count=1":                      "f/a",
		"Dispense?patient=ann&status=completed&_sort=whenhandedover&_count=1": "a/f",
		"Dispense?patient=ann&status=declined,in-progress":                    "ge",
		"Dispense?status=cancelled&_sort=-_lastUpdated":                       "dcb",
	} {
		if got := c.pages(search); got != want {
			t.Errorf("%s gives %q, want %q", search, got, want)
		}
	}
	for _, counting := range []string{"", "&_count=0", "&_summary=count", "&_count=1&_total=accurate"} {
		c.want(http.MethodGet, "/MedicationRequest?patient=ann"+counting, "", http.StatusOK, `"total":7`)
	}
	for search, phrase := range map[string]string{
		"patient=": "with a value", "patient=Patient/": "patient is required", "status=done": "status takes", "_count=-1": "_count", "_sort=code": "_sort",
		"patient=ann&identifier=z": "just one", "code=aspirin": "just one", "status=active&status=stopped": "once", "_after=7": "after",
	} {
		c.want(http.MethodGet, "/MedicationRequest?"+search, "", http.StatusBadRequest, phrase)
	}
}

func TestAnOrderThatEndsBetweenPagesKeepsItsPlace(t *testing.T) {
	for sort, want := range map[string]string{"_lastUpdated": "a/b/c", "-_lastUpdated": "c/b/a", "whenhandedover": "a/b/c", "-whenhandedover": "c/b/a"} {
		c := &cell{Cell: et.New(t), t: t}
		c.Stamps = true
		c.Offer(c.Order("a", "ann", "aspirin"))
		c.WantSent("formulary", "a")
		for _, id := range []string{"b", "c"} {
			c.Tick(time.Millisecond)
			c.Dispense(c.Order(id, id, id))
		}
		c.Tick(time.Millisecond)
		got := c.pages("Dispense?_count=1&_sort="+sort, func() {
			c.Reply("formulary", "a", et.Free)
			c.Reply("cabinet", "a", et.Released)
		})
		if got != want {
			t.Errorf("by %s the pages are %s, want %s", sort, got, want)
		}
		if got := c.pages("Dispense?_sort=" + strings.TrimPrefix(sort, "-")); got != "bca" {
			t.Errorf("a new search by %s gives %s", sort, got)
		}
	}
}

func TestAPatientsDispensesAreFoundForAsLongAsTheyAreKept(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.Dispense(c.Order("a", "ann", "aspirin"))
	c.Tick(25 * time.Hour)
	for _, search := range []string{"", "&status=completed", "&_sort=whenhandedover"} {
		if got := c.pages("Dispense?patient=ann" + search); got != "a" {
			t.Errorf("%q gives %q", search, got)
		}
	}
}

func TestASortedOrCountedSearchKeepsOnlyAPage(t *testing.T) {
	for _, search := range []string{"_sort=-_id", "_total=accurate"} {
		q, err := requests.parseSearch("h1", search)
		if err != nil {
			t.Fatal(err)
		}
		r := &ranking{query: q}
		for id := range 900 {
			r.add([]*pharmacy.Record{{Order: pharmacy.Order{OrderID: strconv.Itoa(100 + id)}}})
		}
		if found := r.page(); len(r.first) != 101 || len(found.records) != 100 || *found.total != 900 || found.records[0].OrderID != "999" {
			t.Errorf("%s keeps %d, and shows %d of %d", search, len(r.first), len(found.records), *found.total)
		}
	}
}
