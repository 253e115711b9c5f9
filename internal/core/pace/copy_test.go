package pace

import (
	"testing"
	"time"
)

func TestACopyGoesAboutAsFastAsItsLinkAllows(t *testing.T) {
	for _, link := range []int{10 << 20, 120 << 20, 300 << 20, 10 << 30} {
		c, sent := NewCopy(2*time.Millisecond), 0
		for range 100 {
			cost := 2 * time.Millisecond
			if c.Rate() > link {
				cost *= 20
			}
			c.Adjust(cost)
			sent += c.Rate()
		}
		if want := min(max(link, minCopyRate), maxCopyRate); sent/100 < want*3/4 || sent/100 > want*5/4 {
			t.Errorf("on a link of %d MiB/s it went at %d", link>>20, sent/100>>20)
		}
	}
}
