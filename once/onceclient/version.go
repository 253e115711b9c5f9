package onceclient

// Version says how a cell behaves. Rules is the application's own.
type Version struct {
	Rules   uint32 `json:"rules"`
	Library uint32 `json:"library"`
}

// VersionRange is the versions that a node's build has.
type VersionRange struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Versions is one replica's view of an upgrade.
type Versions struct {
	Cell Version `json:"cell"`
	// OldestInUse is the oldest version of the rules under which a task has yet to end, or else the cell's.
	OldestInUse uint32       `json:"oldest_in_use"`
	Own         VersionRange `json:"own"`
	// Shims has those that the replica is in touch with, by name.
	Shims map[string]VersionRange `json:"shims"`
	// Spares is the same for the machines that hold no name.
	Spares map[string]VersionRange `json:"spares,omitempty"`
	// AwaitedSystem, unless empty, is one that a newer version calls, and that no shim is ready to reach.
	AwaitedSystem string `json:"awaited_system,omitempty"`
}
