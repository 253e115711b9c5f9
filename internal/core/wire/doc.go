// Package wire holds every message that is written to a disk or sent between
// nodes. The .proto files are the documentation.
package wire

//go:generate sh -c "protoc --plugin=$(go tool -n protoc-gen-go) --plugin=$(go tool -n protoc-gen-go-vtproto) --go_out=paths=source_relative:. --go-vtproto_out=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+equal:. *.proto"

// Version numbers the formats in this package. A node refuses a peer or a disk
// with any other.
const Version = 11

// OtherFormatAdvice ends the refusal of a disk. A cell that was started on empty ones instead would repeat its calls.
const OtherFormatAdvice = `keep that folder, and see "Disks of an earlier format" in the runbook`

// Marshal encodes a message. Equal messages give equal bytes, which digests and
// votes rely on, because none of ours has a map field.
func Marshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err) // Only foreign message types can fail to encode.
	}
	return encoded
}
