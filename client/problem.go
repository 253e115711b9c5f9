package client

import (
	"encoding/json"

	"larchfield.example/unidose/once/onceclient"
)

// Problem is an error that a replica answered with (RFC 9457).
type Problem struct {
	Status int    `json:"status"`
	Type   string `json:"type"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
	// Cause says why a 429 was given, such as "overload" or "lane_full". A 422 that may end has "too_early", "too_old" or "unserved".
	Cause string `json:"cause,omitempty"`
	// Order is the record of a failed order.
	Order *Record `json:"order,omitempty"`
}

func (p *Problem) Error() string { return p.Unwrap().Error() }

// Unwrap returns the problem as package onceclient has it.
func (p *Problem) Unwrap() error {
	return &onceclient.Problem{Status: p.Status, Type: p.Type, Title: p.Title, Detail: p.Detail, Cause: p.Cause}
}

// translate turns the generic client's Problem into the pharmacy's.
func translate(err error) error {
	generic, isProblem := err.(*onceclient.Problem)
	if !isProblem {
		return err
	}
	problem := &Problem{Detail: generic.Detail}
	_ = json.Unmarshal(generic.JSON, problem) // The status alone is still worth reporting.
	problem.Status = generic.Status
	return problem
}
