package zcall

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/strictjson"
)

// The value types of OBX-2 that stand for JSON's.
const (
	textType   = "ST"
	numberType = "NM"
	yesNoType  = "ID"
	listType   = "CWE"
	// dataType, HL7's encapsulated data, holds the JSON of any value that the others can't.
	dataType = "ED"
)

// jsonData are the components of an ED before its data. The last says that it is not encoded further.
var jsonData = []string{"", "AP", "JSON", "A"}

// Under the final statuses of OBX-11 a value holds, and under the withdrawn ones it could not be obtained, is wrong or is
// deleted. Under any other it is read, since it may be the only proof of a performance, and its reply is marked as not final.
var (
	finalStatuses     = []string{"", "F", "C"}
	withdrawnStatuses = []string{"X", "W", "D"}
)

var plainNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?$`)

// appendObservations adds an OBX for each field of a JSON object, in order. It takes every
// such object, since a call that can't be sent ends the connection of all the others.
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
		kind, value := observe(raw)
		message = er7.Append(message, "OBX", er7.Field(strconv.Itoa(number)), kind, er7.Text(key.(string)), "", value)
	}
	return message, nil
}

func observe(raw json.RawMessage) (kind, value er7.Field) {
	var text string
	var list []string
	switch {
	case raw[0] == 't':
		return yesNoType, "Y"
	case raw[0] == 'f':
		return yesNoType, "N"
	case plainNumber.Match(raw):
		return numberType, er7.Field(raw)
	case raw[0] == '"' && json.Unmarshal(raw, &text) == nil:
		return textType, er7.Text(text)
	// In HL7 an empty repetition is the same as none.
	case raw[0] == '[' && json.Unmarshal(raw, &list) == nil && !slices.Contains(list, ""):
		return listType, er7.Repeat(list...)
	}
	return dataType, er7.Text(append(slices.Clip(jsonData), string(raw))...)
}

// unreadableValue stands for a value that could not be read. It is not UTF-8, so no strict
// reader of JSON takes it for one that was given.
const unreadableValue = "\"\xff\""

// readObservations is the reverse of appendObservations. Even with an error it returns
// an object, since its sound members may prove what was done. What was given twice stays twice.
func readObservations(message er7.Message) (object []byte, flaw error) {
	object, seen := []byte{'{'}, map[string]bool{}
	for _, obx := range message.All("OBX") {
		key := Code(obx, 3)
		value, err := readValue(obx)
		if err != nil {
			value, flaw = []byte(unreadableValue), err
		} else if seen[key] {
			flaw = errTwice
		}
		seen[key] = true
		object = appendMember(object, key, value)
		if codes := alternatesIn(obx); codes != nil {
			list, _ := json.Marshal(codes) // Text can't fail.
			object = appendMember(object, key+alternatesSuffix, list)
		}
	}
	if reported := errorsIn(message); reported != nil {
		list, _ := json.Marshal(reported) // Text can't fail.
		object = appendMember(object, errorsName, list)
	}
	if isContinued(message) || slices.ContainsFunc(message.All("OBX"), isNotFinal) {
		object, flaw = appendMember(object, wire.NotFinal, []byte("true")), cmp.Or(flaw, errNotFinal)
	}
	return append(object, '}'), flaw
}

func appendMember(object []byte, key string, value []byte) []byte {
	if len(object) > len("{") {
		object = append(object, ',')
	}
	keyText, _ := json.Marshal(key) // Text can't fail.
	return append(append(append(object, keyText...), ':'), value...)
}

func isNotFinal(obx er7.Segment) bool {
	return !slices.Contains(finalStatuses, Code(obx, 11)) && !slices.Contains(withdrawnStatuses, Code(obx, 11))
}

var (
	errTwice    = errors.New("an observation is given twice")
	errNotFinal = errors.New("OBX-11 says that an observation is not final, or the message goes on in another")
)

func readValue(obx er7.Segment) ([]byte, error) {
	values := obx.Repetitions(5)
	// Cut at a delimiter that was not escaped, two refs could pass for one.
	switch kind, text := Code(obx, 2), obx.Whole(5); {
	case slices.Contains(withdrawnStatuses, Code(obx, 11)):
		return nil, errors.New("OBX-11 says that an observation does not hold")
	case kind != listType && len(values) > 1:
		return nil, errTwice
	case !utf8.ValidString(Code(obx, 3) + strings.Join(values, " ")), kind == textType && !utf8.ValidString(text):
		return nil, errors.New("an observation is not UTF-8")
	case kind == textType && Code(obx, 3) == "ref": // Any other text is the application's, blanks and all.
		return json.Marshal(strings.TrimRight(text, " "))
	case kind == textType:
		return json.Marshal(text)
	case kind == listType:
		return json.Marshal(values)
	case kind == numberType && readNumber(Code(obx, 5)) != nil:
		return readNumber(Code(obx, 5)), nil
	case kind == yesNoType && Code(obx, 5) == "Y":
		return []byte("true"), nil
	// A no may say that nothing was done, and one that is not the last word would hide what was.
	case kind == yesNoType && strings.TrimSpace(text) == "N" && slices.Contains(finalStatuses, Code(obx, 11)):
		return []byte("false"), nil
	case kind == dataType:
		return readData(obx)
	}
	return nil, errors.New("an OBX is not ST, NM, an ID of Y or a final N, CWE or ED")
}

func readData(obx er7.Segment) ([]byte, error) {
	var head []string
	for i := range jsonData {
		head = append(head, obx.Component(5, i+1))
	}
	data := []byte(obx.Component(5, len(jsonData)+1))
	if !slices.Equal(head, jsonData) || strictjson.Check(data) != nil {
		return nil, errors.New("an ED is not one JSON value")
	}
	return bytes.TrimSpace(data), nil
}
