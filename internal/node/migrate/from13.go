package migrate

// from13 converts format 13 to format 14, for a disk or a backup. Records and histories stay as they are.
// Each part has a file of its own, named from13_PART.go.
var from13 = []func(*disk) error{
	letFactsGoOn,
	keepEventIDs,
}
