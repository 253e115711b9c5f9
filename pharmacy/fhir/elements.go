package fhir

import "larchfield.example/unidose/pharmacy/intake"

// elements is the allow-list: every element of R4's MedicationRequest, by its path
// with no indexes. An element that has others listed under it is judged by those, and
// any other is judged whole. What is not here is refused. docs/integration/fhir-elements.md is
// generated from it.
var elements = []element{
	honoured("resourceType", "Must be MedicationRequest."),
	harmless("id"),
	honoured("meta", byItsParts),
	harmless("meta.id"), harmless("meta.extension"), harmless("meta.versionId"), harmless("meta.lastUpdated"),
	harmless("meta.source"), harmless("meta.profile"),
	honoured("meta.security", "Must not mark test or training data, or a resource with parts left out. Other labels are harmless.").of(label),
	honoured("meta.tag", "The same.").of(label),
	refused("implicitRules", unknownMeaning),
	harmless("language"), harmless("text"),
	honoured("contained", "May hold the Medication, which is judged below, and people, places, findings and coverage, which are harmless."),
	honoured("extension", "FHIR forbids one to change the meaning, so it is not read. One that carries an element of another FHIR version is refused, as are request-doNotPerform and request-replaces."),
	refused("modifierExtension", unknownMeaning),
	honoured("identifier", "The one that the vocabulary's `fhir_order_id` chooses, or else the only one, is the order's id, and its system the namespace. The others, and the assigner of one with no system, tell a next dose from a resend.").of(orderNumber),
	honoured("status", "Must be active. With "+withdrawingStatuses+", the resource is [a cancellation](fhir.md#cancelling-an-order)."),
	harmless("statusReason"),
	honoured("intent", "Must be order."),
	honoured("category", "Must be inpatient or outpatient. Community and discharge are supplies to take home.").of(coded),
	harmless("priority"),
	honoured("doNotPerform", "Must be false."),
	honoured("reportedBoolean", "Must be false."),
	refused("reportedReference", aReport),
	honoured("medicationCodeableConcept", theDrug).of(drugCode),
	honoured("medicationReference", "The drug. It must be a contained Medication.").of(reference),
	honoured("subject", "The patient.").of(patientID),
	honoured("encounter", "If it is contained, it must not be finished, cancelled or entered in error, and nothing is admitted after its `period.end`."),
	harmless("supportingInformation"),
	honoured("authoredOn", "`ordered_at`. It is required."),
	harmless("requester"), harmless("performer"), harmless("performerType"), harmless("recorder"),
	honoured("reasonCode", aNote).of(coded),
	harmless("reasonReference"), harmless("instantiatesCanonical"), harmless("instantiatesUri"),
	honoured("basedOn", "The dose's course, whose cancellation stops it. "+tellsDosesApart).of(parent),
	honoured("groupIdentifier", tellsDosesApart).of(orderNumber),
	honoured("courseOfTherapyType", "Must be acute.").of(coded),
	harmless("insurance"),
	honoured("note", aNote).of(annotation),

	honoured("dosageInstruction", "There may be one."),
	harmless("dosageInstruction.id"), harmless("dosageInstruction.sequence"),
	honoured("dosageInstruction.text", anInstruction),
	honoured("dosageInstruction.additionalInstruction", anInstruction).of(coded),
	honoured("dosageInstruction.patientInstruction", anInstruction),
	honoured("dosageInstruction.timing", byItsParts),
	harmless("dosageInstruction.timing.id"),
	honoured("dosageInstruction.timing.event", "When the dose is due. There may be one."),
	honoured("dosageInstruction.timing.code", "Must mean a single dose.").of(coded),
	honoured(repeat, byItsParts),
	harmless(repeat + ".id"),
	refused(repeat+".boundsDuration", aCourse), refused(repeat+".boundsRange", aCourse),
	honoured(repeat+".boundsPeriod", byItsParts),
	honoured(repeat+".boundsPeriod.start", "Nothing is released before it. When the dose is due, for want of an event."),
	honoured(repeat+".boundsPeriod.end", "Nothing is admitted after it."),
	honoured(repeat+".count", "Must be 1."),
	refused(repeat+".countMax", aCourse),
	refused(repeat+".duration", aDuration), refused(repeat+".durationMax", aDuration), refused(repeat+".durationUnit", aDuration),
	honoured(repeat+".frequency", "Must be 1."),
	refused(repeat+".frequencyMax", aCourse),
	honoured(repeat+".period", "Needs a count of 1, since the dose would otherwise recur."),
	refused(repeat+".periodMax", aCourse),
	honoured(repeat+".periodUnit", "The same."),
	refused(repeat+".dayOfWeek", noMoment), refused(repeat+".timeOfDay", noMoment),
	refused(repeat+".when", noMoment), refused(repeat+".offset", noMoment),
	honoured("dosageInstruction.asNeededBoolean", "Must be false."),
	refused("dosageInstruction.asNeededCodeableConcept", asNeeded),
	harmless("dosageInstruction.site"), harmless("dosageInstruction.route"), harmless("dosageInstruction.method"),
	honoured(doseAndRate, byItsParts),
	harmless(doseAndRate + ".id"), harmless(doseAndRate + ".type"),
	honoured(doseAndRate+".doseQuantity", "Checked against the quantity, as one dose.").of(measured),
	refused(doseAndRate+".doseRange", "makes the dose a range, and which end is meant is not ours to guess"),
	refused(doseAndRate+".rateRatio", aRate), refused(doseAndRate+".rateRange", aRate), refused(doseAndRate+".rateQuantity", aRate),
	refused("dosageInstruction.maxDosePerPeriod", aLimit),
	refused("dosageInstruction.maxDosePerAdministration", aLimit),
	refused("dosageInstruction.maxDosePerLifetime", aLimit),

	honoured("dispenseRequest", byItsParts),
	harmless("dispenseRequest.id"),
	refused("dispenseRequest.initialFill", aCourse), refused("dispenseRequest.dispenseInterval", aCourse),
	honoured("dispenseRequest.validityPeriod", byItsParts),
	honoured("dispenseRequest.validityPeriod.start", "Nothing is released before it."),
	honoured("dispenseRequest.validityPeriod.end", "Nothing is admitted after it."),
	honoured("dispenseRequest.numberOfRepeatsAllowed", "Must be 0."),
	honoured("dispenseRequest.quantity", "The quantity. Its unit must count.").of(measured),
	refused("dispenseRequest.expectedSupplyDuration", aCourse),
	honoured("dispenseRequest.performer", "The cabinet, or a ward in the site's table.").of(cabinetID),

	harmless("substitution"),
	refused("priorPrescription", "replaces another order, and that one cannot be stopped here"),
	refused("detectedIssue", "reports a clinical problem with this order, which a person must weigh"),
	harmless("eventHistory"),
}

// medicationElements is the allow-list for the contained Medication.
var medicationElements = []element{
	honoured("resourceType", "Must be Medication."),
	honoured("id", "Must be what medicationReference names."),
	harmless("meta"), harmless("language"), harmless("text"), harmless("extension"), harmless("identifier"),
	honoured("code", theDrug).of(drugCode),
	honoured("status", "Must be active."),
	harmless("manufacturer"), harmless("form"),
	refused("amount", "makes it unclear whether items or packages are counted"),
	honoured("ingredient", "There may be one, since more could be a mixture."),
	harmless("ingredient.itemCodeableConcept"), harmless("ingredient.itemReference"),
	honoured("ingredient.isActive", "The strength of an inactive one is not used."),
	honoured("ingredient.strength", "Turns a dose in mg into items, to be checked against the quantity."),
	honoured("ingredient.strength.numerator", "How much of the drug.").of(measured),
	honoured("ingredient.strength.denominator", "The strength is used only if this unit counts items.").of(measured),
	refused("batch", "asks for one lot, and a cabinet cannot choose"),
}

// These are the shapes of the honoured elements that have parts, by their paths with no indexes.
var (
	coded      = intake.Shape{Read: "text coding.code coding.display", Harmless: "coding.system coding.version coding.userSelected"}
	drugCode   = intake.Shape{Read: "coding.code coding.system", Harmless: "text coding.display coding.version coding.userSelected"}
	label      = intake.Shape{Read: "code", Harmless: "system version display userSelected"}
	measured   = intake.Shape{Read: "value comparator code unit", Harmless: "system"}
	annotation = intake.Shape{Read: "text", Harmless: "author* time"}

	orderNumber = intake.Shape{Read: "system value type.coding.code assigner.*", Harmless: "use type.*"}
	reference   = intake.Shape{Read: "reference", Harmless: "type display"}
	parent      = intake.Shape{Read: "reference identifier.system identifier.value", Harmless: "type display identifier.use identifier.type.*"}
	cabinetID   = intake.Shape{Read: "reference type identifier.value", Harmless: "display identifier.system"}
	patientID   = intake.Shape{
		Read:     "reference type identifier.use identifier.system identifier.value identifier.type.text identifier.type.coding.code identifier.type.coding.display",
		Harmless: "display identifier.assigner.* identifier.period.start identifier.type.coding.system identifier.type.coding.version",
	}
)

// harmlessResources may be contained, for harmless elements to refer to.
var harmlessResources = []string{
	"Practitioner", "Organization", "Location", "Encounter", "Condition", "Observation", "AllergyIntolerance", "Coverage", "Provenance",
}

const (
	repeat      = "dosageInstruction.timing.repeat"
	doseAndRate = "dosageInstruction.doseAndRate"
)

// These say how an element is honoured.
const (
	byItsParts      = "See its parts."
	theDrug         = "The drug. Its code must have no system, be an NDC, or be declared in `fhir.drug_system` or in the vocabulary's `drug_systems` or `drug`."
	anInstruction   = "Must be a harmless text, unless the site ignores instructions."
	aNote           = "Must be a harmless text, unless the site ignores notes."
	tellsDosesApart = "Tells a next dose from a resend."
)

// These say why an element is refused.
const (
	unknownMeaning = "changes the meaning in a way that this service does not know"
	aReport        = "marks the report of an order, not the order itself"
	aCourse        = "describes a course of treatment, and an order is one release"
	aRate          = "describes an infusion, and an order is one release"
	aDuration      = "gives the dose a duration, as an infusion or a course has"
	aLimit         = "sets a limit that is not kept here"
	asNeeded       = "makes the dose depend on a need, which cannot be checked here"
	noMoment       = "ties the dose to a time that names no date"
)

// An element is what is done with one path of a resource.
type element struct {
	path      string
	treatment intake.Treatment
	// explanation is how it is honoured, or why it is refused.
	explanation string
	// shape lists the parts of an honoured element that is of a type such as Quantity.
	shape intake.Shape
}

func (e element) of(shape intake.Shape) element {
	e.shape = shape
	return e
}

func honoured(path, how string) element {
	return element{path: path, treatment: intake.Honoured, explanation: how}
}
func refused(path, why string) element {
	return element{path: path, treatment: intake.Refused, explanation: why}
}
func harmless(path string) element { return element{path: path, treatment: intake.Harmless} }
