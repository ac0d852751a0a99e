package limits

// Topics limits what a service keeps of the events that it has published.
type Topics struct {
	// KeptEvents is how many of a topic's latest events are always kept.
	KeptEvents Count `default:"1024" draw:"1.."`
	// KeptBytes is how much of them is, if that is more.
	KeptBytes Bytes `default:"1MiB" draw:"1B.."`
	// PageBytes is how much of small events is stored under one key. Each new event rewrites the last page.
	PageBytes Bytes `default:"1KiB" draw:"1B.."`
}

// Fanout limits how a gateway follows topics for its listeners.
type Fanout struct {
	// Headlines is how many of the latest a replica remembers. A gateway that has missed more reads all of the group's topics again.
	Headlines Count `default:"65536" draw:"1.."`
	// Hold is how long a leader keeps a question for headlines while it has none. Beyond Router.Silence, its group would be probed.
	Hold Duration `default:"70ms" draw:"20ms..500ms"`
	// Patience is how long a gateway waits for that answer. It must outlast Hold.
	Patience Duration `default:"2s" draw:"600ms.."`
	// ReadBytes is how much of a topic is read at once, or one event more.
	ReadBytes Bytes `default:"64KiB" draw:"1B.."`
	// ReadTimeout is that of such a query.
	ReadTimeout Duration `default:"5s" draw:"1s.."`
	// Rest is the least time before a topic is read again after a refusal.
	Rest Duration `default:"100ms" draw:"20ms.."`
	// RecentTime is for how long a gateway keeps what it has read, for listeners that are a little behind. It may be twice that.
	RecentTime Duration `default:"1s" draw:"1ms.."`
	// RecentBytes is the pool of that memory, which tenants share.
	RecentBytes Bytes `default:"256MiB" draw:"1B.."`
	// RecentReads is how many reads of one topic are kept.
	RecentReads Count `default:"64" draw:"1.."`
}
