# S11: a resend after its deadline was never answered by a busy service

**How it showed.** A call ran, its reply was lost, and each resend was refused as `overloaded`. The client may not drop such a call, so its session was stuck.

**The cause.** The router refused whatever would wait for over half of the time to its deadline, and that was 0.

**The fix.** A call that comes after its deadline is judged without it, and is not dropped from the queue for it. It goes to the group without its body, for its saved outcome or a reject.

**The test.** `TestACallThatHasRunIsAnsweredWhenItIsResentAfterItsDeadlineToABusyService`.

**What it costs.** A new call that is already late waits its turn for a reject, where it used to be refused at once. No format changes.

**Attacked.** By reading only: a late call is never dropped from the queue, and one that is sent without its body can't run. Nothing was found.
Then it held on real processes. While 200 clients kept a service refusing four calls in five, 20 calls that had run were resent after their deadline through two gateways, again after a move, and again after the whole group
had been killed. Each got its saved reply by the second try, none ran twice, and a new late call was rejected.

**Found by** the independent reviews of `f65167d`.
