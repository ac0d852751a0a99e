//! What a handler can do.

use crate::abi;

pub struct Context<'a> {
    /// The message's time, which is the same on every replica.
    pub now: i64,
    /// This service's own address.
    pub address: &'a str,
    /// The calling service, or "" for a client. In an outcome it is the callee.
    pub caller: &'a str,
    pub(crate) seed: u64,
}

/// Names a call whose reply has been deferred. Keep its number in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(pub u64);

/// A call to another service.
#[derive(Default)]
pub struct Request<'a> {
    pub address: &'a str,
    pub method: &'a str,
    pub body: &'a [u8],
    /// The method of the `Message::Outcome` that follows. Without one the outcome is ignored.
    pub on_outcome: &'a str,
    pub context: &'a [u8],
    /// The call is rejected if it has not begun by this time. 0 is no deadline.
    pub deadline: i64,
}

/// Why nothing was sent. The handler may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    UnknownAddress,
    NoRoom,
    TooLarge,
    NoTicket,
}

impl std::error::Error for Error {}

impl std::fmt::Display for Error {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Error::UnknownAddress => "unknown address",
            Error::NoRoom => "no room for another unanswered call, or no word from the registry on a new address",
            Error::TooLarge => "too large",
            Error::NoTicket => "the call is already answered, or has expired",
        })
    }
}

pub(crate) fn sent(code: u32) -> Result<(), Error> {
    match code {
        0 => Ok(()),
        1 => Err(Error::UnknownAddress),
        2 => Err(Error::NoRoom),
        3 => Err(Error::TooLarge),
        _ => Err(Error::NoTicket),
    }
}

impl<'a> Context<'a> {
    /// The key of this instance of a class: `alice`, for `cart@alice`. It is "" in a plain service.
    pub fn key(&self) -> &'a str {
        self.address.split_once('@').map_or("", |(_, key)| key)
    }

    /// Erases this instance of a class: its keys, topics and timers, and the handlers of its calls' outcomes. Replies that it has
    /// deferred so far end with no reply. What the handler does afterwards begins a new instance. In a plain service it is a trap.
    pub fn destroy(&self) {
        unsafe { abi::destroy() }
    }

    /// The caller's tenant and subject. Either may be empty, and nobody can forge them.
    pub fn caller_identity(&self) -> (String, String) {
        let bytes = abi::fetch(|to, room| unsafe { abi::caller(to, room) }).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let (tenant, subject) = text.split_once(':').unwrap_or_default();
        (tenant.into(), subject.into())
    }

    /// A number that every replica draws alike. It is not secret.
    pub fn random(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(0x9e3779b97f4a7c15); // SplitMix64
        let n = (self.seed ^ self.seed >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let n = (n ^ n >> 27).wrapping_mul(0x94d049bb133111eb);
        n ^ n >> 31
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<Vec<u8>> {
        let key = key.as_ref();
        abi::fetch(|to, room| unsafe { abi::get(key.as_ptr(), key.len(), to, room) })
    }

    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let (key, value) = (key.as_ref(), value.as_ref());
        unsafe { abi::put(key.as_ptr(), key.len(), value.as_ptr(), value.len()) }
    }

    pub fn delete(&self, key: impl AsRef<[u8]>) {
        let key = key.as_ref();
        unsafe { abi::delete(key.as_ptr(), key.len()) }
    }

    /// The keys and values in [from, end), in order. An empty `end` is no end.
    pub fn scan(&self, from: impl AsRef<[u8]>, end: impl AsRef<[u8]>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let (mut from, end) = (from.as_ref().to_vec(), end.as_ref().to_vec());
        std::iter::from_fn(move || {
            let mut pair = abi::fetch(|to, room| unsafe { abi::next(from.as_ptr(), from.len(), end.as_ptr(), end.len(), to, room) })?;
            let key = pair[4..][..crate::number(&pair[..4]) as usize].to_vec();
            from.clone_from(&key); // an allocation costs much fuel
            from.push(0);
            pair.drain(..4 + key.len());
            Some((key, pair))
        })
    }

    /// Sends a call, which runs at most once, after this service's earlier calls to the same address.
    pub fn call(&self, r: Request) -> Result<(), Error> {
        sent(unsafe {
            abi::call_by(
                r.address.as_ptr(), r.address.len(), r.method.as_ptr(), r.method.len(), r.body.as_ptr(), r.body.len(),
                r.on_outcome.as_ptr(), r.on_outcome.len(), r.context.as_ptr(), r.context.len(), r.deadline,
            )
        })
    }

    /// Leaves the present call unanswered, with no time limit: `defer_until` sets one. The handler's own reply is ignored.
    /// If no handler replies, the caller waits until the owner runs `meridian abandon` or deletes the service, or until a client gives up.
    pub fn defer(&self) -> Ticket {
        Ticket(unsafe { abi::defer() })
    }

    /// Is `defer` with a `Message::Timeout` at a time up to an hour ahead, if the call is unanswered then.
    pub fn defer_until(&self, at: i64, method: &str, body: &[u8]) -> Ticket {
        Ticket(unsafe { abi::defer_until(at, method.as_ptr(), method.len(), body.as_ptr(), body.len()) })
    }

    pub fn reply_to(&self, ticket: Ticket, body: &[u8]) -> Result<(), Error> {
        sent(unsafe { abi::reply_to(ticket.0, body.as_ptr(), body.len()) })
    }

    /// Adds an event of up to 64 KiB to one of the service's topics. Its listeners get it once this handler has succeeded.
    pub fn publish(&self, topic: &str, body: impl AsRef<[u8]>) -> Result<(), Error> {
        let body = body.as_ref();
        sent(unsafe { abi::publish(topic.as_ptr(), topic.len(), body.as_ptr(), body.len()) })
    }

    /// Replaces any timer of that name.
    pub fn set_timer(&self, name: &str, at: i64, method: &str, body: &[u8]) {
        unsafe { abi::set_timer(name.as_ptr(), name.len(), at, method.as_ptr(), method.len(), body.as_ptr(), body.len()) }
    }

    pub fn cancel_timer(&self, name: &str) {
        unsafe { abi::cancel_timer(name.as_ptr(), name.len()) }
    }
}
