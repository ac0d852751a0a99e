package control

// These begin the Health.WaitingFor of a replica whose state no majority is known to share.
const (
	// Disputed says that no majority can confirm the state, or outvote it.
	Disputed = "a dispute to be settled"
	// Uncompared says that the state is from before a rollout, and that no majority has had it since.
	Uncompared = "a majority to confirm the state that it has kept from the last build"
)
