package once

import (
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

// writtenFields returns what an empty request writes, if it writes its own JSON.
func writtenFields(empty any) (fields []app.Field) {
	appender, writes := empty.(jsonAppender)
	if !writes {
		return nil
	}
	defer contain("AppendJSON", nil)
	for name, value := range membersIn(appender.AppendJSON(nil)) {
		fields = append(fields, app.Field{Name: name, Type: reflect.TypeOf(valueOf(value)), Required: true})
	}
	return fields
}
