package parity

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawFile(random *rand.Rand, length int) (file, parity []byte) {
	file = make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(file)
	var w Writer
	for piece := range slices.Chunk(file, 1+random.IntN(3*pageBytes)) {
		_, _ = w.Write(piece)
	}
	return file, w.Parity()
}

func TestAnyShortRunOfDamageIsMended(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		file, parity := drawFile(random, 1+random.IntN(1<<random.IntN(20)))
		start := random.IntN(len(file))
		end := min(len(file), start+random.IntN(stripeBytes-pageBytes+1))
		zeroed := slices.Clone(file)
		clear(zeroed[start:end])
		for how, damaged := range map[string][]byte{"zeroed": zeroed, "cut": file[:len(file)-(end-start)], "longer": append(slices.Clip(file), 1)} {
			if mended, err := Mend(damaged, parity); err != nil || !bytes.Equal(mended, file) {
				t.Fatalf("%d bytes, %s from %d to %d: %v", len(file), how, start, end, err)
			}
		}
	}
}

func TestWhatCannotBeMendedIsRefused(t *testing.T) {
	file, parity := drawFile(rand.New(rand.NewPCG(1, 2)), 3*stripeBytes)
	twice, flipped := slices.Clone(file), slices.Clone(parity)
	twice[5]++
	twice[stripeBytes+9]++
	flipped[len(flipped)-checksumBytes-1]++
	for name, given := range map[string][2][]byte{"two pages of a column": {twice, parity}, "no file": {nil, parity}, "no parity": {file, nil}, "a bad parity": {file, flipped}} {
		if _, err := Mend(given[0], given[1]); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
