package fhir

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"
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
	"Patient":            {read: (*translation).readLinks},
	"Encounter":          {read: (*translation).readDischarge},
	"MedicationDispense": {dispenseModel, (*translation).readRemoval},
}

var errNoProfile = refuse(http.StatusMethodNotAllowed, r4.IssueTypeNotSupported, "only a hospital whose vocabulary has profile = true takes this resource")

// maxLinks bounds those of one Patient.
const maxLinks = 32

// readNotices reads the parts that it shares with a request as a request's are read, and then renames them.
func (d *door) readNotices(hospital, kind, id string, resource node) ([]pharmacy.Notice, error) {
	vocabulary := d.vocabularies.Of(hospital)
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
	t := &translation{Draft: vocabulary.NewDraft(), medicationRequest: &medicationRequest{sent: resource}, settings: d.tables.FHIR, keys: keys{hospital: hospital}}
	notices := noticeKinds[kind].read(t)
	rename := strings.NewReplacer(dispensePath+".performer", kind+".location", dispensePath, kind, root, kind)
	for i := range t.Problems {
		t.Problems[i].Where = rename.Replace(t.Problems[i].Where)
	}
	err := t.refusal()
	for _, notice := range notices {
		err = cmp.Or(err, notice.Check())
	}
	return notices, err
}

func (t *translation) patientIn(element node) string {
	t.Subject = *cmp.Or(leniently[r4.Reference](element), &r4.Reference{})
	return t.patient(t.keys.hospital)
}

// readLinks passes over a link of the type seealso, which does not say that the two are one.
func (t *translation) readLinks() (notices []pharmacy.Notice) {
	var own []intake.Identifier
	for _, identifier := range identifiersIn(t.sent) {
		if identifier.Use == nil || identifier.Use.Code() != "old" {
			own = append(own, patientIdentifier(identifier))
		}
	}
	if id := t.sent.get("id").text(); len(own) == 0 {
		own = []intake.Identifier{{Value: id, Authority: []string{intake.PatientIDs}}}
	}
	for _, link := range t.sent.get("link").items() {
		if kind := link.get("type").text(); slices.Contains([]string{"replaced-by", "replaces"}, kind) {
			notices = append(notices, pharmacy.Notice{Link: &pharmacy.Link{
				Hospital: t.keys.hospital, Patient: t.Patient(identifierPath, t.keys.hospital, own...), SameAs: t.patientIn(link.get("other")),
				AsOf: cmp.Or(asOfIn(t.sent), pharmacy.Undated), Why: "Patient.link is " + kind,
			}})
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

func (t *translation) readDischarge() []pharmacy.Notice {
	if t.sent.get("status").text() != "finished" {
		return nil
	}
	discharge := &pharmacy.Discharge{Hospital: t.keys.hospital, Patient: t.patientIn(t.sent.get("subject")), At: t.instant("period", "end")}
	if discharge.Visit = t.sent.get("id").text(); once.CheckName("", discharge.Visit) != nil {
		discharge.Visit = intake.NameFor(discharge.Visit, discharge.At)
	}
	return []pharmacy.Notice{{Discharge: discharge}}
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
		m.ID = text(dispense.Identifier[0].Value)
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

func (t *translation) requestNamedBy(reference r4.Reference) string {
	id, ok := t.target(&reference, root, root+".authorizingPrescription")
	if ok && reference.Identifier != nil {
		return text(reference.Identifier.Value)
	}
	return orderID(id)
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
		notices, err := d.readNotices(hospital, kind, r.PathValue("id"), resource)
		status, said := http.StatusOK, "it changes nothing here"
		for i := 0; i < len(notices) && err == nil; i++ {
			var noticed pharmacy.Noticed
			switch noticed, err = d.service.Notify(r.Context(), grant, hospital, notices[i], once.PreferredWait(r)); {
			case noticed.Movement != nil:
				return d.answerRemoval(w, r, noticed.Movement)
			case noticed.Unsettled, status == http.StatusAccepted:
				status, said = http.StatusAccepted, "it is stored, but the cabinet may be releasing a dose; send it again to find out"
			case noticed.Unlinked:
				said = "a pharmacist has unlinked those patients since, and they stay so"
			case i == 0:
				said = "it is stored"
			}
		}
		if err != nil {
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
