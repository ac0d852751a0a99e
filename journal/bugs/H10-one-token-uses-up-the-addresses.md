# H10: one deploy token used up the grid's addresses

**How it showed.** With 46 requests a `deploy` token made 1,048,576 services. Nobody could ever deploy again, and their group's replicas took 2.5 GiB each.

**The cause.** The limit was the grid's alone, and an address is never used twice.

**The fix.** A subject that is no operator may have a sixteenth of the addresses that the others have left, deleted ones included (`registry/shares.go`). It may have a quarter of their room for the modules
that its living services use, which S10's fix alone would have let it pin. A group also takes only so many services (S18).

**The tests.** `TestOneSubjectGetsAShareOfTheAddressesAndModulesThatOthersLeave` (`registry`), and `TestOneTokenCannotUseUpTheGridsAddresses` (`e2e/misuse`).

**What it costs.** Such a subject has at most 65,536 addresses, and 256 MiB of different modules in use, which is about 120 of Go. Each of its deploys and upgrades looks at every service. It changes
what the registry's entries do (`entryFormat`).

**Attacked.** By reading only: deploys that race are checked again when they are carried out, and a repeated import adds no address. Nothing was found.
Then it held on real processes. Eight deploys of 15,000 at once, by two tokens of one subject through two gateways, made 60,000 services, and deleting some gave none back. Of 20 modules of 15 MiB, two at a time, 17 were taken.
An upgrade could swap one and not add one, and another subject could still deploy.

**Found by** the independent reviews of `f65167d`.
