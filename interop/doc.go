// Package interop checks unidose against software that we did not write. Its
// tests have the build tag interop, and scripts/interop runs them once it has
// installed what the files in needs/ list.
//
// The tag gains checks by other people's clients and validators, which is no measured gain. It is off
// because they need more than Go. Turn it on, through that script, after a change to a door or the
// console. No journal entry is about the tag, but journal/fhir.md and journal/hl7.md name such checks.
package interop
