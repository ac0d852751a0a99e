# H13: ended tokens came back, ending them locked the operator out, and the first one outlived its revocation

**How it showed.** After `token.key` had been replaced on the gateways, no command could make a token, and `replace gateway/0` brought the old key
back. After the first token had been revoked, `up` failed and killed all nodes, while that token still opened the replicas' profiles.

**The cause.** The documented way to end all tokens left the old key in `authority/`. And the first token did three jobs: it was the operator's,
the commands' own, and the password of the replicas' ports.

**The fix.** `token end-all` draws the key in `authority/`, writes it to the gateways' folders, and signs a new `operator.token`. `replace` refuses if
the gateways have another key than the plan, whether it sees that in their folders or they refuse its token. `up`, `replace` and `add-group` sign a
token of their own, which is kept nowhere. The replicas' ports take `authority/admin.secret`, which is no token, so the strongest token never goes to plain HTTP.

**The tests.** In `internal/testing/e2e`: `TestTokensThatWereEndedDoNotComeBackWithAReplacedGateway`, `TestEndingAllTokensLeavesTheOperatorANewOne` and
`TestALocalGridStartsAfterItsFirstTokenIsRevoked`. In `internal/testing/e2e/misuse`: `TestARevokedFirstTokenOpensNoReplica`.

**What it costs.** Whatever reads a replica's `/health` or profiles needs the new secret, which is `admin_secret` in a local grid's `grid.json`.

**Attacked.** A replaced gateway has the right key, but had no list of single revocations: [H15](H15-a-new-gateway-lets-revoked-tokens-in.md).
On a provisioned grid with TLS, old tokens were refused by restarted gateways and by a replaced one, no token opened a replica's port, and a backup with the old key was refused, also with `--unchecked`. The command could end the wrong grid's tokens: [H40](H40-the-wrong-grids-tokens-ended.md).

If no gateway answered at all, `--unchecked` did write a folder with the old key. That brought ended tokens back, and so would a gateway's old disk. Now a new key carries the fingerprints of all earlier ones, and a gateway that has it has the registry revoke those. A gateway whose own key is on the list lets nobody in,
and a new one waits for the list (`TestAGatewayFromAnOldBackupLetsNoEndedTokenIn`, `TestAKeyNamesAllThatWentBeforeIt`). It costs this: once one gateway has been restarted with the new key, the others serve nobody until they have it too.
The registry must have been reached by one gateway with the new key. And a gateway that has no list yet still takes a pass that was signed with its key.

**Ended keys, attacked.** It held on a local grid whose tokens were ended twice in a row. The new token worked at once, an old one didn't, and each old key was revoked once.

**Found by** the independent reviews of `f65167d`.
