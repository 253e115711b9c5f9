package keys

import (
	"errors"
	"slices"
)

// An authority is replaced in three steps, and every machine must have the files of
// one step before the next is taken. Add has everyone trust a second authority. Switch
// has that one issue. Drop ends the trust in the first. At no time does a node show
// a certificate that another does not accept, so no connection fails.

var errNoRotation = errors.New("there is only one authority: run the command `authority add` first")

// Add makes a second authority, which is trusted but does not yet issue.
func (a *Authority) Add() error {
	if len(a.signers) > 1 {
		return errors.New("there are two authorities already: finish that rotation with `switch` and `drop`")
	}
	trusted, err := readRoots(a.dir)
	if err != nil {
		return err
	}
	next, err := newSigner()
	if err != nil {
		return err
	}
	a.signers = append(a.signers, next)
	if err := a.writeKeys(); err != nil {
		return err
	}
	return writeRoots(a.dir, append(trusted, next.Leaf)...)
}

// Newer returns the id of the authority that Add made, and whether it issues yet.
func (a *Authority) Newer() (id string, issues bool, err error) {
	trusted, err := readRoots(a.dir)
	if err != nil {
		return "", false, err
	}
	newer := trusted[len(trusted)-1]
	issues = newer.Equal(a.signers[0].Leaf)
	if hasItsKey := issues || len(a.signers) > 1; len(trusted) == 1 || !hasItsKey {
		return "", false, errNoRotation
	}
	return authorityID(newer), issues, nil
}

// Switch makes the newer authority the one that issues. It may be repeated.
func (a *Authority) Switch() error {
	if _, issues, err := a.Newer(); err != nil || issues {
		return err
	}
	slices.Reverse(a.signers)
	return a.writeKeys()
}

// Drop ends the trust in the older authority, and so in every key that it issued, and
// erases its key. The trust goes last, since that is what shows a rotation to be unfinished.
func (a *Authority) Drop() error {
	if _, issues, err := a.Newer(); err != nil {
		return err
	} else if !issues {
		return errors.New("the older authority still issues: run the command `authority switch` first")
	}
	a.signers = a.signers[:1]
	if err := a.writeKeys(); err != nil {
		return err
	}
	return writeRoots(a.dir, a.signers[0].Leaf)
}
