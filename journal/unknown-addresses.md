# Letting the registry settle unknown addresses

**The problem.** A handler's call is judged at once, by its group's table. So that no service is told wrongly that an address is unknown, a deploy waited for every group
([L21](bugs/L21-deployed-address-is-unknown.md)). One dead group of 48 then stopped all deploys.

| option | |
|---|---|
| Accept the call, and reject it later | `Call` returns `ErrUnknownAddress` today, and programs rely on that. A `Send` would lose the error. |
| A lease: a group denies only while it has recent word from the registry, and a deploy waits that out | A group's steady time stands still while the group is paused or down, which is just when it matters. An idle grid would also have to keep talking. |
| Stamp each call with the version of the table that its sender knows | A client may learn of an address outside the grid, and call through a gateway that knows no more than the group does. |
| **Undo the handler, ask the registry, and run it again** | Chosen ([`host/lookups.go`](../internal/statemachine/host/lookups.go)). It needs no clock, and a call to a known address pays nothing. |

One question for each such call would hold a service to about a hundred of them a second. That would break one which sends to an optional address in every handler.
So an answer speaks for all that the service had waiting when it asked. It then pays one round trip for each batch. Timers pay one each.

**What it costs.** Without the registry the truth can't be known. The service waits for a second, once, and from then on gets `ErrNoRoom` at once.
A private service takes the same path, so the time doesn't tell it from an unknown one. Opening or closing a service still waits for every group.
