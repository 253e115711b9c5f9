package migrate

import "math"

// keepEventIDs has a restored cell tell the events of the lost time under the ids that format 13 gave them.
func keepEventIDs(d *disk) error {
	const statePlainEventsThrough = 1900
	if d.isBackup {
		d.state.setUint(statePlainEventsThrough, math.MaxInt64)
	}
	return nil
}
