package fhir

import (
	"net/http"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"
)

// revised is when what this door can do last changed.
const revised = "2027-01-10"

func serveCapabilities(w http.ResponseWriter, _ *http.Request) {
	creatable := capabilityOf(requests)
	creatable.Interaction = append(creatable.Interaction, r4.CapabilityStatementRestResourceInteraction{Code: r4.TypeRestfulInteractionCreate},
		r4.CapabilityStatementRestResourceInteraction{Code: r4.TypeRestfulInteractionUpdate, Documentation: new("Only to the status " + withdrawingStatuses + ", which cancels the order, unless it is a prescription.")})
	creatable.SearchParam = append(creatable.SearchParam, r4.CapabilityStatementRestResourceSearchParam{
		Name: "intent", Type: r4.SearchParamTypeToken, Documentation: new("One or more. A dose under a prescription is an instance-order."),
	})
	creatable.ConditionalCreate, creatable.ConditionalUpdate = new(true), new(true)
	creatable.Documentation = new("One request is one release of doses, from the cabinet in dispenseRequest.performer. " +
		"Its identifier names the order, so every create is conditional on it. Where the hospital has a profile, an order is a prescription, and each dose an instance-order.")

	removable := capabilityOf(dispenses)
	removable.Interaction = append(removable.Interaction, r4.CapabilityStatementRestResourceInteraction{
		Code: r4.TypeRestfulInteractionCreate, Documentation: new("Where the hospital has a profile, it records a dose that was taken at the cabinet."),
	})
	_ = write(w, http.StatusOK, r4.CapabilityStatement{ // It is constant, and encodes.
		Name: new("Unidose"), Status: r4.PublicationStatusActive, Date: revised,
		Kind: r4.CapabilityStatementKindInstance, FhirVersion: r4.FHIRVersion4_0_1, Format: []string{"json"},
		Software:       &r4.CapabilityStatementSoftware{Name: "unidose"},
		Implementation: &r4.CapabilityStatementImplementation{Description: "Pharmacy ordering. Each hospital's base is /fhir/HOSPITAL."},
		Rest: []r4.CapabilityStatementRest{{
			Mode:     r4.RestfulCapabilityModeServer,
			Security: &r4.CapabilityStatementRestSecurity{Description: new("A bearer token for the hospital: the role ordering creates and cancels, pharmacist cancels by an update, and reading reads and searches.")},
			Resource: []r4.CapabilityStatementRestResource{
				creatable, removable,
				updatable(r4.ResourceTypePatient, "A link that replaces, or is replaced-by, makes two ids one patient."),
				updatable(r4.ResourceTypeEncounter, "One that is finished discharges its patient at period.end."),
			},
		}},
	})
}

func updatable(kind r4.ResourceType, meaning string) r4.CapabilityStatementRestResource {
	return r4.CapabilityStatementRestResource{
		Type: kind, Documentation: new(meaning + " The hospital must have a profile, and the resource is not kept."),
		Interaction: []r4.CapabilityStatementRestResourceInteraction{{Code: r4.TypeRestfulInteractionUpdate}},
	}
}

func capabilityOf(v view) r4.CapabilityStatementRestResource {
	resource := r4.CapabilityStatementRestResource{
		Type: v.kind, Versioning: new(r4.ResourceVersionPolicyNoVersion),
		Interaction: []r4.CapabilityStatementRestResourceInteraction{{Code: r4.TypeRestfulInteractionRead}, {Code: r4.TypeRestfulInteractionSearchType}},
	}
	for _, p := range v.searchBy {
		resource.SearchParam = append(resource.SearchParam, r4.CapabilityStatementRestResourceSearchParam{Name: p.name, Type: p.kind, Documentation: &p.doc})
	}
	resource.SearchParam = append(resource.SearchParam, r4.CapabilityStatementRestResourceSearchParam{
		Name: "status", Type: r4.SearchParamTypeToken, Documentation: new("One or more. It may be given beside any one other parameter."),
	})
	return resource
}
