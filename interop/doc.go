// Package interop checks unidose against software that we did not write. Its
// tests have the build tag interop, and scripts/interop runs them once it has
// installed what the files in needs/ list.
package interop
