package cli

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// describeBuild is what --version prints after the program's name. Go records the commit if it builds in a clone.
func (p *Program) describeBuild() string {
	release, commit, modified := p.Release, "unknown", ""
	if info, built := debug.ReadBuildInfo(); built {
		release = cmp.Or(release, info.Main.Version)
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			}
			if setting.Key == "vcs.modified" && setting.Value == "true" {
				modified = " with changes"
			}
		}
	}
	return fmt.Sprintf("%s, commit %s%s (%s)", release, commit, modified, p.App.Rules.Versions().Text())
}
