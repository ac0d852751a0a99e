# L211: a drained group renewed a replaced gateway's lease

**How it showed.** On real processes, with three groups. Group 2 was cut off from the registry, and group 1 was drained and retired. A gateway was cut off with those two, and was replaced while it still ran.
A service of group 2 was deleted, and `retire 2 --dead` succeeded. Through the old gateway the deleted service went on replying.

**The cause.** Such a gateway can't be told anything, so `retire --dead` refuses if the groups that don't know could [renew its lease](L34-a-retired-group-answers.md). It left out the retired ones, since a gateway has heard of those, or has stopped.
That is true only after `--dead`. A plain retirement waits for no gateway, and its group runs on until it hears from the registry.

**The fix.** Every group that doesn't know is counted, retired or not. The command above is now refused.

**The test.** `TestARetirementIsRefusedIfAGatewayMightNeverHearOfIt`. Its case that allowed a retirement beside two retired groups now wants a refusal, and there are two new ones.

**What it costs.** Once a gateway has been replaced, `retire --dead` needs `--erased` sooner: when fewer of the first groups are left than groups are down *or retired*. No format changes.

**Attacked.** Broken, and mended. The gateway was replaced while `retire --dead` waited for it, as the command itself advised. The new machine answered, and the old one went on confirming calls to a deleted service.
The check now also comes after the wait (`TestAGatewayThatIsReplacedDuringARetirementDoesNotAnswerForTheOldOne`). The changed case of the older test was found as strict.

**Attacked again.** The script that broke it passes, twice: `retire --dead` now fails and asks for `--erased`.

**Found by** a developer, who looked for the siblings of [L210](L210-groups-deny-a-deployed-address.md).
