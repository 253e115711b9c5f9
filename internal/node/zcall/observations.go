package zcall

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"larchfield.example/unidose/once/er7"
)

// The value types of OBX-2 that stand for JSON's.
const (
	textType   = "ST"
	numberType = "NM"
	yesNoType  = "ID"
	listType   = "CWE"
)

var wholeNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)$`)

// appendObservations adds an OBX for each field of a flat JSON object, in order.
func appendObservations(message, object []byte) ([]byte, error) {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if open, _ := decoder.Token(); open != json.Delim('{') {
		return nil, errors.New("not a JSON object")
	}
	for number := 1; decoder.More(); number++ {
		key, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		var raw json.RawMessage
		if err := decoder.Decode(&raw); err != nil {
			return nil, err
		}
		kind, value, err := observe(raw)
		if err != nil {
			return nil, err
		}
		message = er7.Append(message, "OBX", er7.Field(strconv.Itoa(number)), kind, er7.Text(key.(string)), "", value)
	}
	return message, nil
}

func observe(raw json.RawMessage) (kind, value er7.Field, err error) {
	switch raw[0] {
	case 't':
		return yesNoType, "Y", nil
	case 'f':
		return yesNoType, "N", nil
	case '"':
		var text string
		err = json.Unmarshal(raw, &text)
		return textType, er7.Text(text), err
	case '[':
		var list []string
		err = json.Unmarshal(raw, &list)
		return listType, er7.Repeat(list...), err
	}
	if !wholeNumber.Match(raw) {
		return "", "", errors.New("a field is not text, a whole number, a boolean or a list of text")
	}
	return numberType, er7.Field(raw), nil
}

// readObservations is the reverse of appendObservations.
func readObservations(message er7.Message) ([]byte, error) {
	object, seen := []byte{'{'}, map[string]bool{}
	for i, obx := range message.All("OBX") {
		key, values := obx.Field(3), obx.Repetitions(5)
		var value any
		switch kind, text := obx.Field(2), obx.Field(5); {
		case seen[key] || kind != listType && len(values) > 1:
			return nil, errors.New("an observation is given twice")
		case !utf8.ValidString(key + strings.Join(values, " ")):
			return nil, errors.New("an observation is not UTF-8")
		case kind == textType:
			value = text
		case kind == listType:
			value = values
		case kind == numberType && wholeNumber.MatchString(text):
			value = json.Number(text)
		case kind == yesNoType && (text == "Y" || text == "N"):
			value = text == "Y"
		default:
			return nil, errors.New("an OBX is not ST, a whole NM, an ID of Y or N, or CWE")
		}
		seen[key] = true
		if i > 0 {
			object = append(object, ',')
		}
		keyText, _ := json.Marshal(key) // None of these types can fail.
		valueText, _ := json.Marshal(value)
		object = append(append(append(object, keyText...), ':'), valueText...)
	}
	return append(object, '}'), nil
}
