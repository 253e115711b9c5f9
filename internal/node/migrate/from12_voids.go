package migrate

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of format 12 that say who had a call, and those that format 13 adds.
const (
	epochWhereabouts                        = 570
	placeAddress, placeAnswered             = 1, 2
	placeFormer, placeQuizzed, placeEarlier = 4, 5, 6
	placeStranger, placeChallenge           = 7, 108
	formerAddress, formerLastEpoch          = 1, 2
	recipientQuizzes, recipientInterrupted  = 1, 2
	recipientLate, recipientConverted       = 4, 200
	recipientStranger, recipientAddress     = 5, 105
)

// demandProof gives each attempt that is out its own address, and challenges each open epoch with settle.
//
// Format 12 did not keep which connection gave a reply, so an attempt's quizzes may be another controller's. It loses
// them, and waits for a person unless its reply turns up.
func demandProof(d *disk) error {
	const stateEpochs, stateTasks, taskCalls, taskCallNames, callInstance = 8, 9, 11, 17, 14
	const epochOpen, epochSettle, epochSystem, epochInstance = 4, 6, 10, 12
	epochs := map[[2]string]*message{}
	for _, epoch := range d.state.children(stateEpochs) {
		epochs[[2]string{epoch.text(epochSystem), epoch.text(epochInstance)}] = epoch
	}
	for _, task := range d.state.children(stateTasks) {
		name, rest := "", task.text(taskCallNames)
		for _, call := range task.children(taskCalls) {
			name, rest, _ = strings.Cut(rest, " ")
			system, _, _ := strings.Cut(name, ".")
			if epoch := epochs[[2]string{system, call.text(callInstance)}]; epoch != nil {
				describeRecipient(call, epoch)
			}
		}
	}
	for _, epoch := range d.state.children(stateEpochs) {
		place := epoch.child(epochWhereabouts)
		place.remove(placeFormer, placeQuizzed, placeEarlier, placeStranger)
		if epoch.uint(epochOpen) != 0 && epoch.uint(epochSettle) != 0 {
			place.setBytes(placeChallenge, []byte(place.text(placeAnswered)))
		}
	}
	return nil
}

func describeRecipient(call, epoch *message) {
	const callBinding, callEpoch, bindingRecipient = 6, 12, 840
	if !call.has(callBinding) {
		return
	}
	binding, place := call.child(callBinding), epoch.child(epochWhereabouts)
	address := place.uint(placeAddress)
	for _, former := range slices.Backward(place.children(placeFormer)) {
		if call.uint(callEpoch) <= former.uint(formerLastEpoch) {
			address = former.uint(formerAddress)
		}
	}
	if !binding.has(bindingRecipient) {
		binding.addChild(bindingRecipient)
	}
	recipient := binding.child(bindingRecipient)
	recipient.remove(recipientQuizzes, recipientLate, recipientStranger)
	recipient.setUint(recipientInterrupted, 1)
	recipient.setUint(recipientConverted, 1)
	recipient.set(&field{number: recipientAddress, kind: protowire.Fixed64Type, scalar: address})
}
