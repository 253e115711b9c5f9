package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"larchfield.example/unidose/once/onceclient"
)

// pagesAhead is how many pages of an export are asked for at once.
const pagesAhead = 8

// An exportPage is one that has been asked for.
type exportPage struct {
	after uint64
	done  chan struct{}
	onceclient.Export
	lines []byte
	err   error
}

// Export writes a line for each task that ended after that slot and before Export
// began, and returns the slot to go on after. If some had expired, it writes the
// rest and then says so: an archive must not have a gap that nobody knows of.
//
// It calls read from several goroutines, since it takes each page to be as long as the one before.
func Export(to io.Writer, after uint64, read func(after uint64) (onceclient.Export, error)) (through uint64, gap error) {
	var asked []*exportPage
	for last := uint64(math.MaxUint64); after < last; {
		if len(asked) == 0 || asked[0].after != after {
			asked = []*exportPage{askForPage(after, read)}
		}
		page := asked[0]
		if <-page.done; page.err != nil {
			return after, errors.Join(gap, page.err)
		}
		gap = cmp.Or(gapAfter(after, page.Export), gap)
		last = min(last, page.Last)
		asked = askAhead(asked[1:], page, last, read)
		if _, err := to.Write(page.lines); err != nil {
			return after, errors.Join(gap, err)
		}
		after = page.Through
	}
	return after, gap
}

func gapAfter(after uint64, page onceclient.Export) error {
	if after > 0 && page.Expired > after {
		return fmt.Errorf("slots %d to %d had passed retention, and are missing", after+1, page.Expired)
	}
	return nil
}

// askAhead asks for two more pages for each that was rightly foreseen, so that wrong guesses cost little.
func askAhead(asked []*exportPage, latest *exportPage, last uint64, read func(after uint64) (onceclient.Export, error)) []*exportPage {
	if len(asked) > 0 && asked[0].after != latest.Through {
		asked = nil
	}
	slots := latest.Through - max(latest.after, latest.Expired)
	for range min(2, pagesAhead-len(asked)) {
		next := latest.Through
		if len(asked) > 0 {
			next = asked[len(asked)-1].after + slots
		}
		if next >= last {
			break
		}
		asked = append(asked, askForPage(next, read))
	}
	return asked
}

func askForPage(after uint64, read func(after uint64) (onceclient.Export, error)) *exportPage {
	page := &exportPage{after: after, done: make(chan struct{})}
	go func() {
		defer close(page.done)
		page.Export, page.err = read(after)
		bytes := 0
		for _, record := range page.Records {
			bytes += len(record) + 1
		}
		page.lines = make([]byte, 0, bytes)
		for _, record := range page.Records {
			page.lines = append(append(page.lines, record...), '\n')
		}
	}()
	return page
}
