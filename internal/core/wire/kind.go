package wire

import "google.golang.org/protobuf/proto"

// KindOfAct returns the name of an act's kind, such as "change_settings", or "" for none.
func KindOfAct(act *Act) string { return kindOf(act) }

// KindOfCommand returns the name of a command's kind, such as "reply", or "" for none.
func KindOfCommand(command *Command) string { return kindOf(command) }

// KindOfStep returns the name of a step's kind, such as "hand_over", or "" for none.
func KindOfStep(step *MoveStep) string { return kindOf(step) }

func kindOf(m proto.Message) string {
	message := m.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); field != nil {
		return string(field.Name())
	}
	return ""
}
