package view

import (
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// maxResidentSlots keeps a scan's turn to a few milliseconds.
const maxResidentSlots = 8192

// fillRest is Fill for a rest's page. It names the followers that have a record in its slots, and at the end those with a plain value.
// A history or an event is promised for no longer than some record.
func (v *View) fillRest(page *wire.Page) {
	found := map[string]bool{}
	for _, tenant := range page.Residents {
		found[tenant] = true
	}
	page.Through, page.SweptThrough = v.Records.Last(), []byte(SweepEnd)
	if page.Residents = nil; page.Again {
		return
	}
	after := max(page.After, v.Records.Expired())
	page.Through = min(page.Through, after+maxResidentSlots)
	for slot := after + 1; slot <= page.Through; slot++ {
		if item, _ := v.Records.At(slot); !found[item.Group] {
			found[strings.Clone(item.Group)] = true
		}
	}
	if page.Last = page.Last && page.Through == v.Records.Last(); page.Through == v.Records.Last() {
		v.findKeepers(found)
	}
	page.Residents = slices.DeleteFunc(slices.Sorted(maps.Keys(found)), func(tenant string) bool {
		return tenant == "" || tenant == page.Move.Tenant || !v.Follows(tenant, page.Move.Tenant)
	})
}

// findKeepers adds the tenants that have a plain value. It reads one key of each.
func (v *View) findKeepers(found map[string]bool) {
	table := v.Table.Indexed()
	for _, secondSet := range []bool{false, true} {
		kind := strings.TrimSuffix(ondisk.ValuesPrefix("", secondSet), "/")
		for after := kind; ; {
			keys := table.Keys(after, kind+SweepEnd, 1)
			if len(keys) == 0 {
				break
			}
			tenant, _, isValue := strings.Cut(keys[0][len(kind):], "/")
			if after = keys[0]; isValue {
				found[tenant], after = true, ondisk.ValuesPrefix(tenant, secondSet)+SweepEnd
			}
		}
	}
}
