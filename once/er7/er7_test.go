package er7

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPathsFindTheirValuesWhateverTheDelimiters(t *testing.T) {
	for _, text := range []string{
		"MSH|^~\\&|app|h1^1.2^ISO\rPID|1||a^^^x&y~b\\T\\c\\X41\\||\"\"\r",
		"\ufeffMSH!@*%&#!app!h1@1.2@ISO\r\n\nPID!1!!a@@@x&y*b%T%c%X41%!!\"\"",
	} {
		message, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		for spelling, want := range map[string]string{
			"MSH-3": "app", "MSH-4.2": "1.2", "MSH-20": "", "PID-3": "a", "PID-3.4.2": "y", "PID-3(2)": "b&cA", "PID-3(3)": "", "PID-5": "",
		} {
			path, err := ParsePath(spelling)
			if err != nil {
				t.Fatal(err)
			}
			if got := message.All(path.Segment)[0].At(path); got != want {
				t.Errorf("%s of %q is %q, want %q", spelling, text, got, want)
			}
		}
	}
}

func TestBrokenMessagesAreRefused(t *testing.T) {
	for _, text := range []string{"", "PID|1", "MSH|^~", "MSH|^~^&|", "MSH|a~\\&|", "MSH|^~\\&|\rMSH|^~\\&|", "MSH|^~\\&|\rRXE||1\n2"} {
		if message, err := Parse([]byte(text)); err == nil || len(message) == 0 {
			t.Errorf("%q gave %d segments and %v", text, len(message), err)
		}
	}
}

func TestTimes(t *testing.T) {
	for text, want := range map[string]string{
		"202701040830": "2027-01-04T07:30:00Z", "20270104083001.25-0500": "2027-01-04T13:30:01.25Z",
		"20270104": "", "20271304083000": "", "202701040830.5": "",
	} {
		got := ""
		if at, err := ParseTime(text, time.FixedZone("", 3600)); err == nil {
			got = at.UTC().Format(time.RFC3339Nano)
		}
		if got != want {
			t.Errorf("%s is %q, want %q", text, got, want)
		}
	}
}

// No value can break out of its field.
func FuzzWhatIsWrittenIsRead(f *testing.F) {
	f.Add("a|b^c\\", "\r\x1c\"\"~&\\X41\\")
	f.Fuzz(func(t *testing.T, a, b string) {
		message, err := Parse(Append(Header{}.Start(), "ZZZ", Text(a, b), Repeat(a, b)))
		if err != nil || len(message) != 2 {
			t.Fatalf("%d segments, %v", len(message), err)
		}
		z := message[1]
		if z.Component(1, 1) != a || z.Component(1, 2) != b || !slices.Equal(z.Repetitions(2), []string{a, b}) {
			t.Fatalf("read %q", z.text)
		}
	})
}

func TestAnACKNamesItsMessageByTheWholeControlID(t *testing.T) {
	for header, want := range map[string]string{
		`MSH|^~\&||||||||Q77^1`:      `Q77^1`,
		`MSH|^~\&||||||||A&E~\T\"`:   `A&E~\T\"`,
		"MSH|^~\\&||||||||a\x1c^b":   `a\X1C\^b`,
		`MSH#$%*@########a$b^|*S*@c`: `a^b\S\\F\$&c`,
	} {
		message, _ := Parse([]byte(header))
		if ack := string(Acknowledge(message.Header(), AA, "")); !strings.HasSuffix(ack, "MSA|AA|"+want+"|\r") {
			t.Errorf("%q got %q", header, ack)
		}
	}
}
