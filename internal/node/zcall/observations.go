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

// unreadableValue stands for a value that could not be read. It is not UTF-8, so no strict
// reader of JSON takes it for one that was given.
const unreadableValue = "\"\xff\""

// readObservations is the reverse of appendObservations. Even with an error it returns
// an object, since its sound members may prove what was done. What was given twice stays twice.
func readObservations(message er7.Message) (object []byte, flaw error) {
	object, seen := []byte{'{'}, map[string]bool{}
	for i, obx := range message.All("OBX") {
		key := obx.Field(3)
		value, err := readValue(obx)
		if err != nil {
			value, flaw = []byte(unreadableValue), err
		} else if seen[key] {
			flaw = errTwice
		}
		seen[key] = true
		if i > 0 {
			object = append(object, ',')
		}
		keyText, _ := json.Marshal(key) // Text can't fail.
		object = append(append(append(object, keyText...), ':'), value...)
	}
	return append(object, '}'), flaw
}

var errTwice = errors.New("an observation is given twice")

func readValue(obx er7.Segment) ([]byte, error) {
	values := obx.Repetitions(5)
	switch kind, text := obx.Field(2), obx.Field(5); {
	case kind != listType && len(values) > 1:
		return nil, errTwice
	case !utf8.ValidString(obx.Field(3) + strings.Join(values, " ")):
		return nil, errors.New("an observation is not UTF-8")
	case kind == textType:
		return json.Marshal(text)
	case kind == listType:
		return json.Marshal(values)
	case kind == numberType && wholeNumber.MatchString(text):
		return []byte(text), nil
	case kind == yesNoType && (text == "Y" || text == "N"):
		return json.Marshal(text == "Y")
	}
	return nil, errors.New("an OBX is not ST, a whole NM, an ID of Y or N, or CWE")
}
