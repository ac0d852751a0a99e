package limits

// Clock limits how a node reads the wall time.
type Clock struct {
	// StepDelay is how long a step of its wall clock has to last before the node follows it. A clock that has been
	// put right is followed just as late, so this must leave most of a minute.
	StepDelay Duration `default:"20s" draw:"1ms.."`
	// MaxDrift is the largest change of a wall clock that is not taken for a step. A step gets an entry of its own.
	// Below the jitter of the network, an idle group would never stop making entries.
	MaxDrift Duration `default:"1s" draw:"200ms.."`
	// MaxCorrection is the largest jump that a group's wall time takes though most replicas and most gateways disagree.
	// It covers an ordinary restart, and is far below Client.MaxStampLead.
	MaxCorrection Duration `default:"10s" draw:"200ms.."`
	// WallPrecision is how far the wall time in the log may be from the leader's before the next entry corrects it.
	WallPrecision Duration `default:"1ms" draw:"1us..100ms"`
	// ReadingTTL is how long a leader counts another node's reading of its clock, since a dead node can't correct
	// one. It must outlast Replica.StatusInterval, and should outlast Router.SurveyEvery.
	ReadingTTL Duration `default:"3s" draw:"1500ms.."`
}
