package bench

import (
	"context"
	"fmt"

	"larchfield.example/unidose/internal/lab/load"
)

// The doors that orders can be sent through.
const (
	JSON = "json"
	FHIR = "fhir"
	HL7  = "hl7"
)

// hl7Connections to each replica let 40,000 orders a second wait 25 ms each for their first ACK.
const hl7Connections = 200

func (o Options) usesGoClient() bool { return !o.Plain && !o.HTTP1 && o.Door == JSON }

// pool is how many HTTP/1.1 connections the orders need, if each takes up to half a second.
func (r *run) pool() int {
	if !r.HTTP1 {
		return 0
	}
	return int(r.Rate/2) + 1
}

func (r *run) openDoor(ctx context.Context) (load.Door, error) {
	switch r.Door {
	case JSON:
		return load.NewBalancer(ctx, r.deployment, r.pool())
	case FHIR:
		balancer, err := load.NewBalancer(ctx, r.deployment, r.pool())
		return load.FHIR{Balancer: balancer, Real: r.Real}, err
	case HL7:
		connections := hl7Connections
		if r.OriginalMode { // Five replicas' then let each order take half a second.
			connections = max(connections, int(r.Rate)/10)
		}
		return load.NewHL7(ctx, r.deployment, load.HL7Sender{Real: r.Real, OriginalMode: r.OriginalMode}, connections)
	}
	return nil, fmt.Errorf("the door must be %s, %s or %s", JSON, FHIR, HL7)
}

// addRecords is for the doors that answer with less than a record.
func (r *run) addRecords(ctx context.Context) error {
	if r.Door == JSON {
		return nil
	}
	for _, history := range r.histories {
		if err := load.AddRecords(ctx, r.watcher, r.deployment.Cells[0].Replicas[0].URL(), history); err != nil {
			return err
		}
	}
	return nil
}
