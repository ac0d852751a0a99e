# N1: a capital letter dropped a plan's earlier moves

**Found by** a model that used release 4810e2f4 and had written none of the code.

**How it showed.** A plan had `[[moves]]` twice and then `[[Moves]]`. Only the last service moved, and the command exited with 0.

**The cause.** To TOML those are two keys, so the parser saw no repeat. The decoder matches keys to fields in any case, so it saw no unknown key, and began the list again.

**The same kind elsewhere.** Workloads had the same fault. `encoding/json` lets the last of two equal keys win, in any case, and its decoder stops after the first value. That held for `node.json`, the fault switches,
the list of revoked tokens and the other files of a node's folder. A plan in JSON could have any key beside `moves`. `grid.json` could have any key at all. Lists of hosts were sound: they refuse a second zone, an unknown word or an unknown role.

**The fix.** [`textfile`](../../internal/protocol/textfile/strict.go) has one reader for each syntax, and both hold one rule: every key takes effect, or the file is refused.
JSON is read by `go-json-experiment/json`, the source of Go's `encoding/json/v2`, which has options for this. go-toml has none, so a file is first read as plain tables, and one with a key in two cases is refused.

**Not chosen:** refusing every key that isn't in lower case. A `node.json` with `"Listen"` works today, and would have stopped its node at the next rollout.

**The tests.** `TestEveryKeyTakesEffectOrIsRefused`, in `internal/protocol/textfile`, and `TestAPlanThatWouldLoseAMoveIsRefused`, in `internal/cli`.
