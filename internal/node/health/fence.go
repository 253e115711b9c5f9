package health

import (
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// Fence is the evidence that a cell has forgotten something.
type Fence struct {
	// Position is that of the newest task that the cell had when it was fenced.
	Position  uint64    `json:"position"`
	Witnesses []Witness `json:"witnesses"`
	// Unmarked names the shims that have yet to leave its mark in their systems' action logs.
	Unmarked []string `json:"unmarked,omitempty"`
}

// Witness is the last that somebody saw of the history which the cell lacks.
type Witness struct {
	Name     string    `json:"name"`
	Entry    uint64    `json:"entry"`
	Position uint64    `json:"position"`
	At       time.Time `json:"at"`
}

// DescribeFence returns nil for a cell that is not fenced.
func DescribeFence(status replica.Status) *Fence {
	fence := status.Fence
	if fence == nil {
		return nil
	}
	described := &Fence{Position: fence.Position, Unmarked: strings.Fields(status.Unmarked)}
	for _, testimony := range fence.Testimonies {
		point := testimony.Point
		described.Witnesses = append(described.Witnesses, Witness{testimony.Witness, point.Index, point.Position, time.UnixMilli(point.AtMs).UTC()})
	}
	return described
}

// Waiting says which action logs a restored cell still lacks. It names no tenant, since any token may read it.
type Waiting struct {
	Without []string `json:"without"`
}

// DescribeWaiting returns nil unless some tenants wait for those.
func DescribeWaiting(status replica.Status) *Waiting {
	if status.Waiting == nil {
		return nil
	}
	return &Waiting{Without: append([]string{}, status.Waiting.Without...)}
}
