package config

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
)

// Save writes only what the template lists, so a key that it lacks would be dropped without a word.
func TestTheTemplateWritesEveryKey(t *testing.T) {
	var check func(of reflect.Type)
	check = func(of reflect.Type) {
		for of.Kind() == reflect.Pointer || of.Kind() == reflect.Slice {
			of = of.Elem()
		}
		if of.Kind() != reflect.Struct || of == reflect.TypeFor[Duration]() {
			return
		}
		for field := range of.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if key == "-" || !field.IsExported() {
				continue
			}
			if key != "" && !regexp.MustCompile(`(?m)^[^#\n]*\b`+key+`( = |\]|\.|\{\{)`).MatchString(fileTemplate) {
				t.Errorf("it lacks %s of %s", key, of)
			}
			check(field.Type)
		}
	}
	check(reflect.TypeFor[Deployment]())
}
