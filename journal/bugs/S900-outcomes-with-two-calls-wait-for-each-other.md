# S900: outcomes whose handlers make two calls kept each other waiting

**How it showed.** A service made calls until it got `ErrNoRoom`. Each outcome's handler made two further calls. All of those outcomes then failed for lack of room at every try, for ever, on an idle grid.

**The cause.** Outcomes that await a retry count like unanswered calls. Only an outcome's first call was spared that. So they filled the room that each of them needed.

**The fix** ([`host/rules.go`](../../internal/statemachine/host/rules.go)). Against an outcome's further calls they count a quarter. New work stops at the full count, so those handlers have room that nothing else can take.
Not counting them at all was tried first: a handler that leaves more failing work than it ends then grew without a bound.

**What it costs.** A service whose outcomes keep failing can hold more of its group's memory than before. One whose work multiplies without end still stops, at that bound.

**The tests.** `TestOutcomesThatMakeTwoCallsDoNotKeepEachOtherWaiting` and `TestOutcomesThatLeaveMoreWorkThanTheyEndStayWithinBounds`, in `host`.

**Found by** a model that tested the core and had written none of the code, on real processes.
