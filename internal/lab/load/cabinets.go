package load

import (
	"fmt"

	"larchfield.example/unidose/internal/setup/layout"
)

// NationalHospitals is all of the country's. They are dealt to the cabinets, however few of them the load is expected to use.
const NationalHospitals = 6100

// DealCabinets deals at least that many hospitals, in turn, to stand-in instances of the cabinet.
func DealCabinets(cabinets, hospitals int) (instances []layout.StandinInstance) {
	for number := 1; number <= cabinets; number++ {
		instance := layout.StandinInstance{System: "cabinet", Name: fmt.Sprintf("c%03d", number)}
		for hospital := number; hospital <= max(hospitals, NationalHospitals, cabinets); hospital += cabinets {
			instance.Tenants = append(instance.Tenants, HospitalName(hospital))
		}
		instances = append(instances, instance)
	}
	return instances
}
