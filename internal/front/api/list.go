package api

import (
	"bytes"
	"fmt"
	"net/http"

	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) listEndpoint() endpoint {
	return on(a.listTasks, text(a.words.Subject), choice("state", a.service.States()...), count("limit", service.MaxListed), orEmpty(text("after")))
}

func (a *api) listTasks(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	query := r.URL.Query()
	q := service.ListQuery{
		Tenant: r.PathValue(a.words.Tenant), Subject: query.Get(a.words.Subject), Limit: int(numberIn(query, "limit")), After: query.Get("after"),
	}
	if state := query.Get("state"); state != "" {
		q.States = []string{state}
	}
	list, err := a.service.List(r.Context(), grant, q)
	if err != nil {
		return err
	}
	body := fmt.Appendf(make([]byte, 0, (len(list.Records)+1)*record.UsualBytes), `{"%ss":[`, a.words.Task)
	for _, task := range list.Records {
		if body, err = task.AppendJSON(body); err != nil {
			return err
		}
		body = append(body, ',')
	}
	if body = append(bytes.TrimSuffix(body, []byte(",")), ']'); list.Next != "" {
		body = fmt.Appendf(body, `,"next":%q`, list.Next)
	}
	httpdoor.Write(w, http.StatusOK, "application/json", append(body, '}'))
	return nil
}
