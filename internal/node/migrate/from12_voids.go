package migrate

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of format 12 that say who had a call, and those that format 13 adds.
const (
	epochWhereabouts                               = 570
	placeAddress, placeAnswered, placeAnsweredTick = 1, 2, 3
	placeFormer, placeQuizzed, placeEarlier        = 4, 5, 6
	placeStranger, placeChallenge                  = 7, 108
	formerAddress, formerLastEpoch                 = 1, 2
	recipientQuizzes, recipientLate                = 1, 4
	recipientStranger, recipientAddress            = 5, 105
	recipientInterrupted, recipientConverted       = 2, 200
	recipientHearsay                               = 201
)

// demandProof gives each attempt that is out its own address, and challenges each open epoch with settle.
//
// Its quizzes may be another controller's, so they become hearsay, which the engine checks against the records. That shows
// only that two calls had one epoch. If its sockets were many, they may have led to two databases, so nothing is kept.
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
	const callBinding, callEpoch, bindingTick, bindingRecipient, epochNumber, epochWindow = 6, 12, 3, 840, 1, 130
	if !call.has(callBinding) {
		return
	}
	binding, place, number := call.child(callBinding), epoch.child(epochWhereabouts), call.uint(callEpoch)
	address, quizzes := place.uint(placeAddress), quizzesAt(place, binding.uint(bindingTick), number == epoch.uint(epochNumber))
	mayBeProven := epoch.uint(epochWindow) == 0
	for _, former := range slices.Backward(place.children(placeFormer)) {
		if number <= former.uint(formerLastEpoch) {
			address, mayBeProven = former.uint(formerAddress), false // Its protocol is not known.
		}
	}
	if !binding.has(bindingRecipient) {
		binding.addChild(bindingRecipient).addTexts(recipientQuizzes, quizzes)
	}
	recipient := binding.child(bindingRecipient)
	for _, quiz := range recipient.fields {
		if mayBeProven && quiz.number == recipientQuizzes {
			quiz.number = recipientHearsay
		}
	}
	recipient.remove(recipientQuizzes, recipientLate, recipientStranger)
	recipient.setUint(recipientInterrupted, 1)
	recipient.setUint(recipientConverted, 1)
	recipient.set(&field{number: recipientAddress, kind: protowire.Fixed64Type, scalar: address})
}

// quizzesAt returns none if every call that is known there may have been answered by a successor.
func quizzesAt(place *message, sentTick uint64, inLatestEpoch bool) (quizzes []string) {
	const earlierCall, earlierTick = 1, 2
	for _, earlier := range place.children(placeEarlier) {
		if earlier.uint(earlierTick) < sentTick {
			quizzes = []string{earlier.text(earlierCall)}
		}
	}
	answeredBefore := place.uint(placeAnsweredTick) <= sentTick
	if answeredBefore || inLatestEpoch {
		quizzes = append(quizzes, place.text(placeAnswered))
	}
	return slices.Compact(quizzes)
}

// addTexts adds those that are not empty to a repeated field.
func (m *message) addTexts(n number, texts []string) {
	for _, text := range texts {
		if text != "" {
			m.fields = append(m.fields, &field{number: n, kind: protowire.BytesType, bytes: []byte(text)})
		}
	}
}
