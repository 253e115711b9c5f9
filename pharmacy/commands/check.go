package commands

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/fhir"
	"larchfield.example/unidose/pharmacy/hl7"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

func newCheckCommand(p *oncecli.Program) *cobra.Command {
	cmd := &cobra.Command{
		GroupID: oncecli.GroupUse,
		Use:     "check DIR FILE...",
		Short:   "Say what HL7 or FHIR messages would do, or all that is wrong with them",
		Long: `Read each message as a door would, by the sites and vocabularies in DIR's file, and
print what it would ask for, or all of its problems. It calls nothing and needs no
cell, so no dose can leave. It exits with 1 if any message has a problem.

A file has HL7 messages, with or without MLLP's frames, or FHIR resources in JSON.
It does not check tokens, nor what only a cell knows: the time, the ids in use, the
formulary, and the patient's prescriptions and doses.`,
		Example: `  unidose check run feed.hl7
  unidose check run --hospital h017 requests.ndjson`,
		Args: cobra.MinimumNArgs(2),
	}
	hospital := cmd.Flags().String("hospital", "", "the hospital of FHIR resources (needed if the vocabularies name several)")
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each order")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		sections, err := p.Settings(args[0])
		if err != nil {
			return err
		}
		c, err := newChecker(sections.(*settings.Tables), *hospital)
		if err != nil {
			return err
		}
		messages, flawed := 0, 0
		for _, file := range args[1:] {
			read, err := c.readFile(file)
			if err != nil {
				return err
			}
			for i, previews := range read {
				if messages++; slices.ContainsFunc(previews, func(p pharmacy.Preview) bool { return len(p.Problems) > 0 }) {
					flawed++
				}
				for _, preview := range previews {
					fmt.Fprintln(cmd.OutOrStdout(), findingOf(file, i+1, preview).text(*asJSON))
				}
			}
		}
		if flawed > 0 {
			return fmt.Errorf("%d of %d messages would be refused", flawed, messages)
		}
		return nil
	}
	return cmd
}

type checker struct {
	hl7  func(message []byte) []pharmacy.Preview
	fhir func(hospital string, body []byte) pharmacy.Preview
	// hospital is that of FHIR resources. It is empty if they could be of several that read them differently.
	hospital string
}

// anyHospital stands in where the file names none.
const anyHospital = "HOSPITAL"

func newChecker(tables *settings.Tables, hospital string) (c checker, err error) {
	if c.hospital = cmp.Or(hospital, onlyHospital(tables)); c.hospital != "" {
		if err := once.CheckName("--hospital", c.hospital); err != nil {
			return c, err
		}
	}
	if c.hl7, err = hl7.Previewer(tables); err != nil {
		return c, err
	}
	c.fhir, err = fhir.Previewer(tables)
	return c, err
}

// onlyHospital returns one that has all of the file's vocabularies, or "" if it matters which is meant.
func onlyHospital(tables *settings.Tables) string {
	named := []string{intake.AnyHospital}
	for i, v := range tables.Vocabularies {
		if i > 0 && !slices.Equal(named, v.Hospitals) {
			return ""
		}
		named = v.Hospitals
	}
	if named[0] == intake.AnyHospital {
		return anyHospital
	}
	return named[0]
}

// readFile returns the previews of each message.
func (c checker) readFile(name string) (read [][]pharmacy.Preview, _ error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	if len(text) > 1 && (text[0] == 0 || text[1] == 0 || text[0] >= 0xFE) {
		return nil, fmt.Errorf("%s is encoded as UTF-16 or UTF-32, which no door takes: save it as UTF-8", name)
	}
	if text = bytes.TrimSpace(markAtStart.ReplaceAll(text, []byte("\n$1"))); len(text) == 0 {
		return nil, fmt.Errorf("%s has no message", name)
	}
	if text[0] != '{' && text[0] != '[' {
		for _, message := range splitHL7(text) {
			read = append(read, c.hl7(message))
		}
		return read, nil
	}
	if c.hospital == "" {
		return nil, fmt.Errorf("%s is FHIR, which names no hospital, and the vocabularies differ: give --hospital", name)
	}
	for _, resource := range splitJSON(text) {
		read = append(read, []pharmacy.Preview{c.fhir(c.hospital, resource)})
	}
	return read, nil
}

// markAtStart matches a byte order mark before a message, as each of several files that were joined may have.
var markAtStart = regexp.MustCompile(`\x{FEFF}(\s*(?:MSH[^\w\s]|\v|[{[]))`)

// header matches where a line or a frame begins with an MSH.
var header = regexp.MustCompile(`[\r\n\v]MSH[^\w\s]`)

func splitHL7(text []byte) (messages [][]byte) {
	from := 0
	for _, next := range append(header.FindAllIndex(text, -1), []int{len(text)}) {
		if message := bytes.Trim(text[from:next[0]], "\r\n\v\x1c"); len(message) > 0 {
			messages = append(messages, message)
		}
		from = next[0]
	}
	return messages
}

// splitJSON takes all that follows the last whole value for one more, which the door will refuse.
func splitJSON(text []byte) (values [][]byte) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	for int(decoder.InputOffset()) < len(text) {
		rest := text[decoder.InputOffset():]
		var value json.RawMessage
		if decoder.Decode(&value) != nil {
			return append(values, rest)
		}
		values = append(values, value)
	}
	return values
}
