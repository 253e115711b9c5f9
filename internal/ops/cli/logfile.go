package cli

import "os"

// A fileState tells whether a file has been written or replaced. A rename or a change of mode does neither.
type fileState struct{ os.FileInfo }

// stateOf returns the zero value for a file that is not there.
func stateOf(path string) fileState {
	info, _ := os.Stat(path)
	return fileState{info}
}

func (s fileState) isAsIt(was fileState) bool {
	if s.FileInfo == nil || was.FileInfo == nil {
		return s == was
	}
	if !os.SameFile(s.FileInfo, was.FileInfo) {
		return false
	}
	return s.Size() == was.Size() && s.ModTime().Equal(was.ModTime())
}
