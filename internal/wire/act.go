package wire

// KindOfAct returns the name of an act's kind, such as "change_settings", or "" for none.
func KindOfAct(act *Act) string {
	message := act.ProtoReflect()
	if field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); field != nil {
		return string(field.Name())
	}
	return ""
}
