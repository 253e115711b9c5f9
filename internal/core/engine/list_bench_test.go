package engine_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/importer"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A largeDisk has segments of a replica's size.
type largeDisk struct {
	et.Disk
	files *archive.InMemory
}

func (d largeDisk) Archive() *archive.Version { return d.files.Version() }

// The records came at 130,000 a second, a sixth of them from one hospital, so thousands share each tick.
func BenchmarkListOfFourteenMillion(b *testing.B) {
	const stored, perTick, perCheckpoint = 14_000_000, 13_000, 250_000
	disk := largeDisk{et.Disk{}, archive.OpenInMemory(archive.Memory{}, archive.SegmentItems)}
	records := archive.NewLog(disk.Archive(), archive.Records, func(uint64) {})
	im, _ := importer.New("a", engine.PlannerOf(pharmacytest.Rules), nil, nil)
	random := rand.New(rand.NewPCG(1, 2))
	for n := uint64(1); n <= stored; n++ {
		task := &wire.Task{Tenant: "h" + strconv.Itoa(max(0, random.IntN(6000)-1000)), Id: strconv.FormatUint(n, 10), Admission: n, Position: n, Result: "dispensed"}
		if task.AdmittedMs = int64(n/perTick*100 + 1); random.IntN(100_000) == 0 {
			task.Result = engine.Failed
		}
		imported, _ := im.Record(n, wire.Marshal(task))
		imported.Item.Subject = "p" + strconv.Itoa(random.IntN(20_000))
		if records.Append(imported.Item); n%perCheckpoint == 0 {
			disk.files.Commit([]*archive.Batch{records.Save()})
			records.Stored(disk.Archive())
		}
	}
	e, _ := engine.Restore("a", pharmacytest.Rules, disk, nil)
	for name, q := range map[string]engine.ListQuery{
		"latest":         {Tenant: "h0", Below: engine.ListTop},
		"deep":           {Tenant: "h0", Below: engine.ListPlace{AdmittedMS: 20_001, Admission: 200*perTick + 50}},
		"rare state":     {Tenant: "h0", Below: engine.ListTop, States: []string{engine.Failed}},
		"patient":        {Tenant: "h0", Below: engine.ListTop, Subject: "p7"},
		"small hospital": {Tenant: "h7", Below: engine.ListTop},
	} {
		b.Run(name, func(b *testing.B) {
			q.Limit = 100
			for b.Loop() {
				if tasks, _ := e.View(disk).FinishList(e.BeginList(q)); len(tasks) == 0 {
					b.Fatal("nothing was listed")
				}
			}
		})
	}
}
