package metrics

import "larchfield.example/unidose/internal/core/wire"

func (s scrape) version(name, help string, version *wire.CellVersion) {
	s.gauge(name, help, float64(version.GetRules()), "of", "rules")
	s.gauge(name, help, float64(version.GetLibrary()), "of", "library")
}

func (s scrape) buildVersions() {
	versions := s.app.Rules.Versions()
	s.version("build_oldest_version", "The oldest version that the node's build has.", versions.GetOldest())
	s.version("build_newest_version", "The newest version that the node's build has.", versions.GetNewest())
}
