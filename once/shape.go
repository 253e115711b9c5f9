package once

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/exactjson"
)

func (a *App[R]) shapeOf(call int) app.CallShape { return a.Calls[call].shape() }

func (c *Call[Q, A]) shape() app.CallShape {
	shape := app.CallShape{Request: writtenFields(new(Q))}
	if request := reflect.TypeFor[Q](); request.Kind() == reflect.Struct {
		for _, field := range fieldsOf(request) {
			if field.marksFact {
				shape.FactMarks = append(shape.FactMarks, field.name)
				markFieldsThatAFactLacks[Q](shape.Request, field.name)
			}
			if !slices.ContainsFunc(shape.Request, func(f app.Field) bool { return f.Name == field.name }) {
				shape.Request = append(shape.Request, app.Field{Name: field.name, Type: field.kind, Required: !field.optional && !isA[jsonAppender](new(Q))})
			}
		}
	}
	for _, field := range c.reply.fields {
		shape.Reply = append(shape.Reply, app.Field{Name: field.name, Type: field.kind, Required: !field.optional && !exactjson.DecodesItself(new(A))})
	}
	return shape
}

// markFieldsThatAFactLacks tries a request that writes its own JSON with only that mark of a fact.
func markFieldsThatAFactLacks[Q any](fields []app.Field, mark string) {
	fact := new(Q)
	if !isA[jsonAppender](fact) {
		return
	}
	for _, sample := range []string{`"1"`, `1`, `true`} {
		if json.Unmarshal(fmt.Appendf(nil, `{%q:%s}`, mark, sample), fact) == nil {
			break
		}
	}
	written := writtenFields(fact)
	for i, field := range fields {
		fields[i].NotInFacts = field.NotInFacts || !slices.ContainsFunc(written, func(f app.Field) bool { return f.Name == field.Name })
	}
}

// writtenFields returns what a request writes, if it writes its own JSON.
func writtenFields(request any) (fields []app.Field) {
	appender, writes := request.(jsonAppender)
	if !writes {
		return nil
	}
	defer contain("AppendJSON", nil)
	for name, value := range membersIn(appender.AppendJSON(nil)) {
		fields = append(fields, app.Field{Name: name, Type: reflect.TypeOf(valueOf(value)), Required: true})
	}
	return fields
}
