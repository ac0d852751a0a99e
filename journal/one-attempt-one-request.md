# One attempt, one request

Go's `http.Transport` acted behind the sender's back in three ways. It resent requests ([H4206](bugs/H4206-a-request-was-resent-after-a-denial.md)), dropped early answers ([P4305](bugs/P4305-an-early-answer-was-dropped.md)),
and logged what servers sent unasked ([H4205](bugs/H4205-a-secret-was-logged.md)). It also hid how a connection had ended ([L4017](bugs/L4017-a-cut-response-was-called-whole.md)).

| option | |
|---|---|
| a patch for each | Cancel at the trace's second `GetConn`, hold back a write's error for 200 ms, filter the process's log, and find the socket under each response. Each rests on how the transport works today. Not built. |
| a new connection for every request | It ends the resends and the log, and costs a handshake each time. Not built. |
| **our own pool** | About 150 lines. `Request.Write` and `ReadResponse` still do all encoding and decoding. |

The transport's resends had hidden dead idle connections. Each now costs an attempt and a pause, which doubles. So when one fails, the pool drops all that are idle for that host.

## An answer that never left

We expected that reading on after a write's error would end P4305. It changed nothing for the tester's server, on Python's sockets. With `TCP_NODELAY` there, it lost none, and the last release lost 22 of 80.
So that server must have held its answer behind its session tickets, by Nagle's algorithm, and dropped it as it closed with the body unread.

| beside reading on | of 80 requests, lost or sent again |
|---|---|
| nothing | 49, in one run |
| `TCP_QUICKACK` after each write | 1 to 7, in five runs |
| and after each read | 0 to 12, in five runs |
| **a pause between the head and a large body** | 0, in three runs with 20 ms. It is 50 ms, to outlast a delayed acknowledgement |

The pause is only on a new connection of TLS, so every large request with `AtMostOnce` has it. `Expect: 100-continue` would do the same, but some servers refuse that. It was not tried.

## A response that ends with its connection

RFC 9112 takes such a response for whole without TLS, and under TLS only after `close_notify`. But a server that dies closes its sockets just as one that has finished does. `Replied` can be false there, and `NoReply` never is: it says that the server has answered, and gives the code and the headers.
So both are `NoReply`. The price is the body of every response from a server that sends neither a length nor chunks, such as a small script on Python's `http.server`.

## One check

Package `sdk/webrules` checks a request, makes its final URL and headers, and strikes secrets. It began under `internal`, and so was missing from the copy of the SDK that `meridian new` makes.
