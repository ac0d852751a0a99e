# The console showed what it didn't know as nothing

| how it showed | the cause | the fix |
|---|---|---|
| "It has printed nothing", for a service whose group was paused | The empty page of its former group was taken for the whole log | Only the last page counts. After 2 s with no answer it says that the log can't be read |
| "0 B to copy", from a paused group | The forecast left a silent group out | The forecast warns of a silent source or destination, for the command line too. The dialog says "size unknown" |
| A hot group with no busy service, and a false reason from Rebalance | The token could not see tenants' services | The list and the plan say so |
| No tags on the busiest services | Only a search asked the registry | A feed of its own asks |
| A paused move counted as running | It was counted by its phase | The console counts it apart |
| Talk of a relay, after a leader was killed | The followers had answered before the election, and the leader after it | Those that answered are asked again first |
| A leader "7 behind" | Replicas answer at different moments | Lag is measured from the leader |
| An order's error behind its dialog, and a covered heading on a phone | The layout | The error stays in the dialog, and the heading wraps |

One more was found by reading: an answer that broke off was taken for an empty one, so an order seemed to have succeeded. It now counts as no answer.

**What it costs.** One more query of the registry every 1.5 s, for each open page.

**The tests.** Those of `console/unknown_test.go`, and `TestAnElectionIsNotTakenForARelay`.

**Found by** a model that tested the console in a browser, and had written none of the code.
