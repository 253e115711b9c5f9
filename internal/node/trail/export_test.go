package trail

// The tests are in another package, because the application that they use is built on this one.
const (
	MaxDetailed    = maxDetailed
	MaxPageEntries = maxPageEntries
	MaxWait        = maxWait
	Period         = period
)
