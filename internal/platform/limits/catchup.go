package limits

// CatchUp holds the limits of a follower that fetches a peer's changes, in place of running the log.
type CatchUp struct {
	// Lag is how far a follower may be behind a peer before it does so. One that has just had to is soon allowed less: see catchup.Gauge.
	Lag Duration `default:"2s" draw:"1ms.."`
	// Window is the time over which a follower measures how fast it runs entries.
	Window Duration `default:"200ms" draw:"1ms.."`
	// Silence is how long a peer may take to answer, beyond its round trips, before it is asked again or another is.
	Silence Duration `default:"150ms" draw:"10ms.."`
	// Patience is how long either end waits for the other to get on. It must allow for a checkpoint, or nobody ever catches up so.
	Patience Duration `default:"3s" draw:"200ms.."`
	// Memory is how long a replica keeps the tables of its checkpoints, and remembers that it had fallen behind.
	// Those may hold a service that has left, so with the age of a checkpoint it must be under the minute in which that is freed.
	Memory Duration `default:"35s" draw:"1s.."`
	// Absence is for how long it keeps them for a peer that is away, if its state is large and no service leaves.
	Absence Duration `default:"10m" draw:"1s.."`
	// Pages is how many are asked for at a time, at first.
	Pages Count `default:"16" draw:"1.."`
	// SmallState is the size below which a follower that can't run the log drops its state at once, and fetches a whole one.
	SmallState DiskBytes `default:"16MiB" draw:"1B.."`
	// StuckTries is how many deltas in a row such a follower fetches for a larger one, if each leaves it stuck again.
	StuckTries Count `default:"3" draw:"1.."`
	// WholeRate is how many bytes of state are worth fetching in place of a second's entries, if no peer knows what has changed.
	WholeRate Bytes `default:"64MiB" draw:"1KiB.."`
}
