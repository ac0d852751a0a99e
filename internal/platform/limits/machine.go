package limits

// Machine limits the frame around both state machines.
type Machine struct {
	// SettlingTime is how long a forward jump of the wall time has to last before anything is forgotten for its age
	// by that time. It takes between one and two of these.
	SettlingTime Duration `default:"12h" draw:"1s.."`
	// SliceBytes is the size at which a stream's slice is closed early, so that it fits a frame and an entry.
	SliceBytes Bytes `default:"256KiB" draw:"1B.."`
	// LongStreamBytes is the length of a stream from which its senders take turns.
	LongStreamBytes Bytes `default:"2MiB" draw:"1B.."`
	// PiecesAboveBytes is the length of a stream beyond which it is written to the disk once, and not in each checkpoint.
	PiecesAboveBytes Bytes `default:"256KiB" draw:"1B.."`
	// AnswerFrameBytes is the size at which a frame of answers for a gateway is closed.
	AnswerFrameBytes Bytes `default:"1MiB" draw:"1B.."`
	// AuditEntries is the distance between the indices at which replicas compare their traces.
	AuditEntries Entries `default:"128" draw:"1.."`
}
