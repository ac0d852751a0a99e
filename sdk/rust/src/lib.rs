//! Write a Meridian service in Rust: give [`serve!`] a function, and build a `cdylib` for `wasm32-unknown-unknown`.
//!
//! A handler is atomic. If it returns an error or panics, none of its writes, calls, replies or timers happen.
//! State lives in the store: memory is put back after each message. All times are Unix nanoseconds.

mod abi;
mod context;
mod fetch;

pub use context::{Context, Error, Request, Ticket};
pub use fetch::{Fetch, Response};

/// What a handler is given. Any client can send a `Call` with the name of a timer's method, so match on both.
pub enum Message<'a> {
    Call { method: &'a str, body: &'a [u8] },
    /// How a call of this service has ended. `context` is what its [`Request`] had.
    Outcome { method: &'a str, context: &'a [u8], outcome: Outcome<'a> },
    Timer { method: &'a str, body: &'a [u8] },
    /// The time named to [`Context::defer_until`] has come. The handler's result is the reply.
    Timeout { method: &'a str, ticket: Ticket, body: &'a [u8] },
    /// `meridian upgrade --migrate` is about to give the service this code. An error refuses the upgrade.
    Migration { method: &'a str },
}

pub enum Outcome<'a> {
    Replied(&'a [u8]),
    /// The call had no effect, for this reason.
    Rejected(&'a [u8]),
    /// It ran, and its deferred reply ended without being given.
    NoReply,
    /// It may have had its effect. For a call, this follows only the loss of a whole group.
    Lost(&'a [u8]),
}

/// The reply, or the reason of a reject. A timer's or an outcome's reply is ignored.
pub type Reply = Result<Vec<u8>, Box<dyn std::error::Error>>;

/// The result for a message that the service doesn't know. A call is rejected. Anything else is kept, and tried again later.
pub fn unknown_method() -> Reply {
    Err(UnknownMethod.into())
}

#[derive(Debug)]
struct UnknownMethod;

impl std::error::Error for UnknownMethod {}

impl std::fmt::Display for UnknownMethod {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("unknown method")
    }
}

/// Prints a line. `println!` prints nothing on this target.
pub fn log(line: &str) {
    abi::write(1, &format!("{line}\n"));
}

/// Makes a `fn(&mut Context, Message) -> Reply` the module's handler.
///
/// `serve!(handle, queries = query)` adds a `fn(&mut Context, &str, &[u8]) -> Reply`, which is given each query's method and body.
/// It is rejected if it does more than read.
#[macro_export]
macro_rules! serve {
    ($handler:path) => {
        $crate::serve!(@exports $handler, None);
    };
    ($handler:path, queries = $queries:path) => {
        $crate::serve!(@exports $handler, Some($queries));
        #[no_mangle]
        pub extern "C" fn meridian1_queries() {}
    };
    (@exports $handler:path, $queries:expr) => {
        #[no_mangle]
        pub extern "C" fn meridian1_inbox() -> u64 {
            $crate::start()
        }
        #[no_mangle]
        pub unsafe extern "C" fn meridian1_handle(size: usize) -> u64 {
            $crate::handle(size, $handler, $queries)
        }
    };
}

#[doc(hidden)]
pub fn start() -> u64 {
    // The text of a trap is one line.
    std::panic::set_hook(Box::new(|panic| abi::write(2, &format!("panic: {}\n", panic.to_string().replace('\n', " ")))));
    0 // an empty inbox
}

/// # Safety
/// `size` must be that of the present message.
#[doc(hidden)]
pub unsafe fn handle(size: usize, handler: fn(&mut Context, Message) -> Reply, queries: Option<fn(&mut Context, &str, &[u8]) -> Reply>) -> u64 {
    let mut bytes = vec![0; size];
    abi::read_message(bytes.as_mut_ptr());
    let (header, mut rest) = bytes.split_at(40);
    let [method, address, caller, context, body] = [20, 24, 28, 32, 36].map(|at| {
        let part;
        (part, rest) = rest.split_at(number(&header[at..at + 4]) as usize);
        part
    });
    let [method, address, caller] = [method, address, caller].map(String::from_utf8_lossy);
    let (method, kind) = (&*method, number(&header[16..18]));
    let outcome = match number(&header[18..20]) {
        0 => Outcome::Replied(body),
        1 => Outcome::Rejected(body),
        2 => Outcome::NoReply,
        _ => Outcome::Lost(body),
    };
    let mut c = Context { now: number(&header[..8]) as i64, seed: number(&header[8..16]), address: &address, caller: &caller };
    let result = match (kind, queries) {
        (0, _) => handler(&mut c, Message::Call { method, body }),
        (1, _) => handler(&mut c, Message::Outcome { method, context, outcome }),
        (2, _) => handler(&mut c, Message::Timer { method, body }),
        (3, _) => handler(&mut c, Message::Timeout { method, ticket: Ticket(number(context)), body }),
        (4, _) => handler(&mut c, Message::Migration { method }),
        (5, Some(query)) => query(&mut c, method, body),
        _ => panic!("unknown kind of message"),
    };
    if let (3, Ok(reply)) = (kind, &result) {
        match c.reply_to(Ticket(number(context)), reply) {
            Ok(()) | Err(Error::NoTicket) => {} // the handler has answered it
            Err(error) => panic!("the reply was refused: {error}"), // so the timeout is tried again
        }
    }
    match result {
        Ok(reply) => (reply.len() as u64) << 32 | reply.leak().as_ptr() as u64,
        Err(error) => {
            let reason = match (kind, error.is::<UnknownMethod>()) {
                (0, true) => format!("{error} {method}"),
                (5, true) => format!("unknown query {method}"),
                (0 | 5, false) | (_, true) => error.to_string(),
                // It may pass on a callee's "unknown method", which the host would take for a missing handler.
                (_, false) => format!("the handler returned: {error}"),
            };
            abi::reject(reason.as_ptr(), reason.len());
            0
        }
    }
}

fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rev().fold(0, |n, &byte| n << 8 | u64::from(byte))
}
