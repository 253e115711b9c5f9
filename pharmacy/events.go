package pharmacy

// Released is the kind of event that says that a dose has left its cabinet.
const Released = "released"

// eventOf has none for an order that a restore could not explain, since that has an incident.
func eventOf(_ order, state string) (kind string) {
	switch state {
	case Dispensed:
		return Released
	case Rejected, Failed:
		return state
	}
	return ""
}
