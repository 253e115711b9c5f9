package fhir

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// At a hospital that has a profile, a Patient may tell of links, an Encounter of a discharge, and a MedicationDispense
// of a removal. They say what has happened, so only the elements that say what that was are read.

// A noticeKind reads one type of resource. With no model, any element may be there.
type noticeKind struct {
	model *model
	read  func(*translation) []pharmacy.Notice
}

type medicationDispense struct {
	r4.MedicationDispense
	ResourceType string      `json:"resourceType"`
	Contained    []contained `json:"contained"`
}

var dispenseModel = modelOf(reflect.TypeFor[medicationDispense](), map[reflect.Type]*model{})

var noticeKinds = map[string]noticeKind{
	"Patient":            {read: (*translation).readPatient},
	"Encounter":          {read: (*translation).readDischarge},
	"MedicationDispense": {dispenseModel, (*translation).readRemoval},
}

var errNoProfile = refuse(http.StatusMethodNotAllowed, r4.IssueTypeNotSupported, "only a hospital whose vocabulary has profile = true takes this resource")

// maxLinks bounds those of one Patient, and the names of one Encounter.
const maxLinks = 32

// readNotices reads the parts that it shares with a request as a request's are read, and then renames them.
// With an error it returns only the death that a Patient tells of.
func (d *door) readNotices(keys keys, kind, id string, resource node) ([]pharmacy.Notice, error) {
	vocabulary := d.vocabularies.Of(keys.hospital)
	switch said, ok := kindOf(resource); {
	case !vocabulary.HasProfile():
		return nil, errNoProfile
	case !ok || !utf8.ValidString(resource.raw):
		return nil, errNotObject
	case said != kind:
		return nil, refuse(http.StatusBadRequest, r4.IssueTypeInvalid, "resourceType must be "+kind)
	case id != "" && resource.get("id").text() != id:
		return nil, refuse(http.StatusBadRequest, r4.IssueTypeInvalid, "id must be the one in the URL")
	}
	if err := cmp.Or(checkShapeAt(kind, resource, noticeKinds[kind].model), refuseUnreal(resource)); err != nil {
		return nil, err
	}
	t := &translation{Draft: vocabulary.NewDraft(), medicationRequest: &medicationRequest{sent: resource}, settings: d.tables.FHIR, keys: keys}
	notices := noticeKinds[kind].read(t)
	rename := strings.NewReplacer(dispensePath+".performer", kind+".location", dispensePath, kind, root, kind)
	for i := range t.Problems {
		t.Problems[i].Where = rename.Replace(t.Problems[i].Where)
	}
	err := t.refusal()
	for _, notice := range notices {
		err = cmp.Or(err, notice.Check())
	}
	if err != nil {
		notices = slices.DeleteFunc(notices, func(n pharmacy.Notice) bool { return kind != "Patient" || n.Discharge == nil || n.Check() != nil })
	}
	return notices, err
}

func (t *translation) patientIn(element node) string {
	t.Subject = *cmp.Or(leniently[r4.Reference](element), &r4.Reference{})
	return t.patient(t.keys.hospital)
}

// These are the types of a Patient's link. The last does not say that the two are one, and may lead to a relative.
var joiningLinks, mereLink = []string{"replaced-by", "replaces", "refer"}, "seealso"

// readPatient reads a death first, which is made whatever is wrong with the links.
func (t *translation) readPatient() (notices []pharmacy.Notice) {
	said, isDated := t.sent.get("deceasedBoolean"), t.sent.get("deceasedDateTime").text() != ""
	if isDated && said.raw == "false" {
		t.Malformed(root+".deceasedDateTime", "contradicts deceasedBoolean")
	} else if isDated && t.saysWhenDeceased() || mayBeTrue(said) {
		death := &pharmacy.Discharge{Hospital: t.keys.hospital, Patient: t.ownNumber("", true), Visit: "deceased", At: asOfIn(t.sent), Died: true}
		if death.At == "" {
			death.At = t.instant("deceasedDateTime")
		}
		if len(t.Problems) == 0 {
			notices = append(notices, pharmacy.Notice{Discharge: death})
		}
	}
	for _, link := range t.sent.get("link").items() {
		kind := link.get("type").text()
		if slices.Contains(joiningLinks, kind) {
			notices = append(notices, pharmacy.Notice{Link: t.linkTo(link.get("other"), kind)})
		} else if kind != mereLink {
			t.Malformed(root+".link.type", "must be "+strings.Join(joiningLinks, ", ")+" or "+mereLink)
		}
		if len(notices) > maxLinks {
			t.Refuse(root+".link", "has too many")
			break
		}
	}
	for i := range t.Problems {
		t.Problems[i].Where = strings.Replace(t.Problems[i].Where, ".subject", ".link.other", 1)
	}
	return notices
}

// saysWhenDeceased is false of a filler for an empty date, which may be long past or still to come.
func (t *translation) saysWhenDeceased() bool {
	year := func(date string) string { return date[:min(len(date), len("2006"))] }
	died, err := strconv.Atoi(year(t.sent.get("deceasedDateTime").text()))
	updated, _ := strconv.Atoi(cmp.Or(year(asOfIn(t.sent)), "9000")) // An undated death that is still to come is refused.
	if err != nil {
		t.Malformed(root+".deceasedDateTime", "must be a date")
	}
	return died >= intake.EarliestDeath && died <= updated+1
}

// linkTo takes both ends from one kind of number. A resource's id and a record number may each be somebody else's number of the other kind.
func (t *translation) linkTo(other node, kind string) *pharmacy.Link {
	sameAs := t.patientIn(other)
	byID := t.IsOwn(intake.Identifier{Value: text(t.Subject.Reference), Authority: []string{intake.PatientIDs}})
	return &pharmacy.Link{
		Hospital: t.keys.hospital, Patient: t.ownNumber(sameAs, byID), SameAs: sameAs, AsOf: cmp.Or(asOfIn(t.sent), pharmacy.Undated), Why: "Patient.link is " + kind,
	}
}

// ownNumber reads a Patient's identifiers, and perhaps its id, as an order's subject is read. So two that differ are refused.
func (t *translation) ownNumber(former string, withID bool) string {
	var numbers []intake.Identifier
	if withID {
		numbers = append(numbers, intake.Identifier{Value: t.sent.get("id").text(), Authority: []string{intake.PatientIDs}})
	}
	for _, identifier := range t.sent.get("identifier").items() {
		if identifier.get("use").text() != "old" {
			numbers = append(numbers, patientIdentifier(identifierIn(identifier)))
		}
	}
	before := len(t.Problems)
	own := t.PatientBesides(former, identifierPath, t.keys.hospital, numbers...)
	if withID && len(t.Problems) > before {
		t.Problems[before].Why += ": the resource's id counts as one, unless patient_id_authorities leaves out " + intake.PatientIDs + ", and is the only one if it lists nothing else"
	}
	return own
}

// readDischarge has one for each of the visit's names, since a prescription may have given any.
func (t *translation) readDischarge() (notices []pharmacy.Notice) {
	died := intake.IsDeath(wordings(leniently[r4.CodeableConcept](t.sent.get("hospitalization").get("dischargeDisposition")))...)
	whole := t.sent.get("partOf")
	isPart := cmp.Or(whole.get("reference").text(), whole.get("identifier").get("value").text(), whole.get("display").text()) != ""
	switch status := t.sent.get("status").text(); {
	case isPart && !died, slices.Contains(goingOn, status):
		return nil
	case status != "finished":
		t.Refuse(root+".status", "must be finished, or say that the visit is to come or goes on: no other stops a prescription here")
		return nil
	}
	class := t.sent.get("class")
	d := pharmacy.Discharge{
		Hospital: t.keys.hospital, Patient: t.patientIn(t.sent.get("subject")), At: t.instant("period", "end"),
		Died: died, Outpatient: !died && intake.IsOutpatient(cmp.Or(class.get("code").text(), class.get("display").text())),
	}
	names := []string{cmp.Or(t.sent.get("id").text(), intake.NameFor("", d.At))}
	for _, identifier := range identifiersIn(t.sent) {
		if name := idIn(text(identifier.Value)); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) > maxLinks {
		t.Refuse(identifierPath, "has too many")
	}
	for _, name := range names {
		d.Visit = intake.VisitNamed(name)
		notices = append(notices, pharmacy.Notice{Discharge: new(d)})
	}
	return notices
}

func (t *translation) instant(names ...string) string {
	element := t.sent
	for _, name := range names {
		element = element.get(name)
	}
	if _, ok := pharmacy.ParseDate(element.text()); !ok {
		t.Malformed(root+"."+strings.Join(names, "."), "is required, with a time and a zone")
	}
	return element.text()
}

// readRemoval takes authorizingPrescription as DispenseOf writes it: the order, and then its prescription. A lone one may be either.
func (t *translation) readRemoval() []pharmacy.Notice {
	var dispense medicationDispense
	if !dispenseModel.fill(reflect.ValueOf(&dispense).Elem(), t.sent) {
		t.Malformed(root, "has a malformed extension or contained resource")
		return nil
	}
	if dispense.Status != "completed" {
		t.Refuse(root+".status", "must be completed: only a removal that has happened is recorded")
	}
	if at := dispense.Location; at != nil {
		if at.Type = nil; at.Reference != nil {
			at.Reference = new(strings.Replace(*at.Reference, "Location/", "Organization/", 1))
		}
	}
	t.Contained, t.MedicationCodeableConcept, t.MedicationReference = dispense.Contained, dispense.MedicationCodeableConcept, dispense.MedicationReference
	t.DispenseRequest = &r4.MedicationRequestDispenseRequest{Performer: dispense.Location, Quantity: dispense.Quantity}
	m := &pharmacy.Movement{
		Hospital: t.keys.hospital, ID: text(dispense.Id), Kind: pharmacy.Taken, Patient: t.patientIn(t.sent.get("subject")),
		Cabinet: t.cabinet(), Drug: t.drug(), Quantity: t.quantity(), At: t.instant("whenHandedOver"), By: pharmacy.Nobody,
	}
	if len(dispense.Identifier) == 1 {
		m.ID = idIn(text(dispense.Identifier[0].Value))
	}
	if len(dispense.Identifier) > 1 || m.ID == "" {
		t.Malformed(identifierPath, "must be given once, with the cabinet's own number, so that a resend is known")
	}
	if len(dispense.Performer) > 0 {
		m.By = cmp.Or(nameOfPerson(&dispense.Performer[0].Actor), m.By)
	}
	if named := dispense.AuthorizingPrescription; len(named) > 2 {
		t.Refuse(root+".authorizingPrescription", "may name an order and then its prescription, and no more")
	} else if len(named) > 0 {
		m.OrderID, m.Prescription = t.requestNamedBy(named[0]), t.requestNamedBy(named[len(named)-1])
	}
	return []pharmacy.Notice{{Movement: m}}
}

// requestNamedBy refuses a number that is not the hospital's key. Under that, the removal would not find its dose, and be a second one.
func (t *translation) requestNamedBy(reference r4.Reference) string {
	const path = root + ".authorizingPrescription"
	id, isKey := t.requestIn(reference)
	if id == "" {
		t.Refuse(path, "must refer to "+root+"/ID, or have its identifier")
	} else if !isKey {
		t.Refuse(path, "has only an identifier that the vocabulary's fhir_order_id does not choose, so its order can't be found")
	}
	return id
}

// notify answers a Patient or an Encounter with an OperationOutcome, since neither is kept.
func (d *door) notify(kind string, may func(grant once.Grant, hospital string) error) sender {
	return func(w http.ResponseWriter, r *http.Request, grant once.Grant, _ *pharmacy.Order) error {
		hospital := r.PathValue("hospital")
		if err := cmp.Or(may(grant, hospital), refuseQuery(r)); err != nil {
			return err
		}
		resource, err := d.readResource(w, r)
		if err != nil {
			return err
		}
		keys, err := d.keysOf(hospital)
		if err != nil {
			return err
		}
		notices, refusal := d.readNotices(keys, kind, r.PathValue("id"), resource)
		hasStopped := false
		status, said := http.StatusOK, "it changes nothing here"
		for i := 0; i < len(notices) && err == nil; i++ {
			var noticed pharmacy.Noticed
			switch noticed, err = d.service.Notify(r.Context(), grant, hospital, notices[i], once.PreferredWait(r)); {
			case noticed.Movement != nil:
				return d.answerRemoval(w, r, noticed.Movement)
			case noticed.Unsettled, status == http.StatusAccepted:
				status, said = http.StatusAccepted, "it is stored, but the cabinet may be releasing a dose; send it again to find out"
			case noticed.Unlinked && notices[i].Link.AsOf == pharmacy.Undated:
				err = unprocessable(r4.IssueTypeConflict, kind+".meta.lastUpdated", "is required, since a pharmacist has unlinked those patients at some time")
			case noticed.Unlinked:
				said = "a pharmacist has unlinked those patients since, and they stay so"
			case i == 0:
				said = "it is stored"
			}
			hasStopped = hasStopped || err == nil && notices[i].Discharge != nil
		}
		if err = cmp.Or(err, refusal); err != nil && hasStopped {
			return despite(err, "the discharge is made all the same")
		} else if err != nil {
			return err
		}
		return write(w, status, r4.OperationOutcome{Issue: []r4.OperationOutcomeIssue{{Severity: r4.IssueSeverityInformation, Code: r4.IssueTypeInformational, Diagnostics: &said}}})
	}
}

func (d *door) answerRemoval(w http.ResponseWriter, r *http.Request, m *pharmacy.MovementRecord) error {
	record, status := m.AsRecord(), http.StatusOK
	switch {
	case m.State != pharmacy.Recorded:
		status = http.StatusAccepted
	case m.Created:
		status = http.StatusCreated
	}
	w.Header().Set("Location", baseURL(r)+"/MedicationDispense/"+resourceID(record.OrderID))
	return write(w, status, d.show(dispenses, record))
}
