package migrate

// from12 converts format 12 to format 13, for a disk or a backup. Records and histories stay as they are,
// so it takes no longer for a cell that has many. Each part has a file of its own, named from12_PART.go.
var from12 = []func(*disk) error{
	refuseFenced,
	setLibrary,
	demandProof,
	lendToProbes,
	replaceAgreed,
}

// setLibrary comes with no raise, since a cell of any library of format 12 could be raised to the last in one entry.
func setLibrary(d *disk) error {
	const stateSettings, stateVersion, versionLibrary = 1, 650, 1
	if !d.state.has(stateSettings) {
		return nil // The entry that founds the cell gives it a version.
	}
	if !d.state.has(stateVersion) {
		d.state.addChild(stateVersion)
	}
	d.state.child(stateVersion).setUint(versionLibrary, 3)
	return nil
}
