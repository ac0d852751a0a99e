package grid

// The methods with which an operator revives a service from a backup. Each replies with the state of the revival.
const (
	// MethodRevive takes a page of the lost service's records, which may be empty.
	MethodRevive = "$revive"
	// MethodResume lets a service run once it has been loaded.
	MethodResume = "$resume"
)

// MaxPageBytes bounds a page of an import or a revival. The largest record is alone in its page. It is a request to the outside,
// or its response, which has a head beside a whole body.
const MaxPageBytes = MaxBodyBytes + 64<<10

// The states of a revival, in order.
const (
	RevivalLoading = "loading"
	RevivalWaiting = "waiting"
	RevivalOver    = "running"

	RevivalImporting = "importing" // in place of the last two, for an import that the backup has not seen end
)

// RevivedAgain is why a step of a revival is refused once the next has begun, perhaps with another backup.
const RevivedAgain = "the service has been revived again since, from another lost group"

// StepsRevival reports whether a method is a step of a revival. Those run no handler.
func StepsRevival(method []byte) bool {
	return string(method) == MethodRevive || string(method) == MethodResume
}
