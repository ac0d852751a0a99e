# H4: any `deploy` token exported, replaced or deleted anyone's service

**How it showed.** Mallory's token read Alice's bank accounts, replaced her code, and deleted her service.

**The cause.** Nothing recorded whose a service is.

**The fix.** The registry's record of a service has the subject that deployed it, so a move changes nothing. Its state machine refuses an upgrade or a
delete from any other subject, unless the command says that its token is an operator's. Export and import go past the registry, so the gateway first asks it the same
question through the log, as it does before it stores an upgrade's module. Methods that begin with `$` need the role `operate` as plain calls, where nothing
could ask: the creator reaches them through Import.

**The test.** `TestADeployTokenCannotTouchAnotherSubjectsService`. It now also moves the service first, tries an import and `$open`, and checks that
another token of the creator's, and an operator's, still work.

**What it costs.** One entry in the registry's log for each upgrade, export and page of an import, unless an operator asks. The registry's
`entryFormat` and `savedFormat` change. There is no way to hand a service to another subject, and a module's code is still no secret.

**Attacked.** One way round was found. An import goes on in a service that has its export's name, whoever had made that. So Mallory could prepare the address, with her own code,
and an operator's `import` filled it and reported success. Now only the same subject goes on with an import: `TestAnImportDoesNotGoOnInAnotherSubjectsService`. By reading, a
repeated key doesn't pass the check, and services can't call `$` methods. Code can still be read: [H17](H17-any-deploy-token-reads-any-code.md).

**Found by** the independent reviews of `f65167d`.
