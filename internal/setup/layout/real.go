package layout

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/setup/config"
)

// checkMixture refuses a stand-in that nobody asked for, if any system is real. A task would succeed with some of its calls only simulated.
func checkMixture(d *config.Deployment, o Options) error {
	real := d.RealSystems()
	if real == nil {
		return nil
	}
	regions := o.Regions
	if len(regions) == 0 {
		regions = []Region{{}}
	}
	var errs []error
	for _, region := range regions {
		outsides, err := region.outsides()
		if err != nil {
			return err
		}
		var flags []string
		for _, system := range unmentioned(d.App.Systems(), append(outsides, o.Outside...), o.Standins) {
			flags = append(flags, "--outside "+system+"="+standinWord)
		}
		if flags == nil {
			continue
		}
		where := ""
		if len(o.Regions) > 0 {
			where = fmt.Sprintf(" (in the hosts file, under outside in the region %q)", region.Name)
		}
		errs = append(errs, fmt.Errorf("real systems (%s) would be mixed with simulated ones: give each of the others its address, or ask for its stand-in with %s%s",
			strings.Join(real, ", "), strings.Join(flags, " "), where))
	}
	return errors.Join(errs...)
}

func unmentioned(systems []string, outsides []Outside, standins []StandinInstance) []string {
	mentioned := map[string]bool{}
	for _, outside := range outsides {
		mentioned[outside.System] = true
	}
	for _, standin := range standins {
		mentioned[standin.System] = true
	}
	return slices.DeleteFunc(slices.Clone(systems), func(system string) bool { return mentioned[system] })
}
