package migrate

// replaceAgreed makes the conversion a change of the doors' agreed text, since format 12 could give a message another id.
// The old text becomes a former one, even if it is empty. The cell takes its leader's with the first entry.
func replaceAgreed(d *disk) error {
	const (
		stateSettings, stateNow, stateFormer      = 1, 2, 860
		settingsAhead, settingsAgreed             = 3, 860
		formerText, formerUntil, formerLatestDate = 1, 2, 115
	)
	if !d.state.has(stateSettings) {
		return nil // It has admitted nothing.
	}
	settings := d.state.child(stateSettings)
	replaced := d.state.addChild(stateFormer)
	replaced.setBytes(formerText, []byte(settings.text(settingsAgreed)))
	replaced.setUint(formerUntil, d.state.uint(stateNow))
	settings.remove(settingsAgreed)
	for _, former := range d.state.children(stateFormer) {
		former.setUint(formerLatestDate, former.uint(formerUntil)+settings.uint(settingsAhead))
	}
	return nil
}
