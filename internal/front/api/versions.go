package api

import (
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/health"
)

type version struct {
	Rules   uint32 `json:"rules"`
	Library uint32 `json:"library"`
}

type versionRange struct {
	Oldest version `json:"oldest"`
	Newest version `json:"newest"`
}

// versions is a part of the status.
type versions struct {
	Cell          version                 `json:"cell"`
	OldestInUse   uint32                  `json:"oldest_in_use"`
	Own           versionRange            `json:"own"`
	Shims         map[string]versionRange `json:"shims"`
	Spares        map[string]versionRange `json:"spares,omitempty"`
	AwaitedSystem string                  `json:"awaited_system,omitempty"`
}

func showVersion(v *wire.CellVersion) version { return version{v.GetRules(), v.GetLibrary()} }

func showRange(vs *wire.Versions) versionRange {
	return versionRange{showVersion(vs.GetOldest()), showVersion(vs.GetNewest())}
}

func showVersions(status health.Status) versions {
	known := status.Versions
	return versions{showVersion(known.Cell), status.OldestInUse, showRange(known.Own), showRanges(known.Shims), showRanges(known.Spares), known.Awaited}
}

func showRanges(nodes map[string]*wire.Versions) map[string]versionRange {
	shown := map[string]versionRange{}
	for name, has := range nodes {
		shown[name] = showRange(has)
	}
	return shown
}
