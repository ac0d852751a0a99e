package limits

// Queries holds the limits of read-only handlers, at a replica and at a gateway.
type Queries struct {
	// Stint is how long a replica runs queries before it lets entries and other services have a turn.
	Stint Duration `default:"100us" draw:"1us..10ms"`
	// LongRun is the work of one query beyond which its service's queries rest, for three times the excess.
	LongRun Duration `default:"2ms" draw:"1us..20ms"`
	// MaxWait is how long a query may wait for its turn at a replica. It must allow for a few turns, or none ever runs.
	MaxWait Duration `default:"250ms" draw:"50ms.."`
	// MaxLag is how long a query waits for a replica that is behind, before another is tried. It must allow for a commit.
	MaxLag Duration `default:"50ms" draw:"20ms.."`
	// WaitingBytes is shared among the services whose queries wait at a replica. One alone may have a fifth.
	WaitingBytes Bytes `default:"64MiB" draw:"1B.."`
	// ViewBytes bounds the old values that are kept for a query which runs while its service is written. With more, it runs again.
	ViewBytes Bytes `default:"16MiB" draw:"1B.."`
	// ProgramBytes bounds the instances of modules that a replica keeps for queries, beside the last that it has used.
	ProgramBytes Bytes `default:"256MiB" draw:"1B.."`
	// Nudge is how long a follower waits for its leader's next entry to bring what queries need, before it asks for that.
	Nudge Duration `default:"1ms" draw:"500us..20ms"`
	// Silence is how long a replica may leave a gateway's round unanswered, beyond a round trip, before its queries go to others.
	Silence Duration `default:"50ms" draw:"10ms.."`
}
