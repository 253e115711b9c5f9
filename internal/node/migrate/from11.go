package migrate

import "errors"

// from11 converts format 11 to format 12.
var from11 = []func(*disk) error{
	refuseFenced,
	convertTime,
	packVotes,
	dateEpochs,
	fillArchive,
}

// refuseFenced leaves a recovery to the build that began it.
func refuseFenced(d *disk) error {
	const stateFence = 52
	if d.state.has(stateFence) && !d.isBackup {
		return errors.New("cell " + d.cell + " is fenced, so lift its fence with `unfence` first")
	}
	return nil
}
